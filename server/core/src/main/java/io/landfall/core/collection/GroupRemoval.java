package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.message.ToLedger;
import io.landfall.core.runtime.GroupContext;

/// Has the directory remove a dropped collection's group, once nothing needs it.
///
/// Invariant: by then its changes are pruned, and each shard has shown by a round, after the drop, that it has no open
/// ticket here. So any ticket that names it later began after the drop and was never staged here, which is what
/// [RemovedCollection] answers. Both facts last, so nothing is logged, and a new leader asks again.
///
/// Nor has it a record of any convoy, since a removed group says that it knows of none.
final class GroupRemoval {
    private static final long ASK_AGAIN_NANOS = SECONDS.toNanos(1);

    private final GroupContext context;
    private final CollectionReplica replica;

    /// Each shard in turn, and then the directory.
    private int awaited = 1;

    private long askedNanos;

    GroupRemoval(GroupContext context, CollectionReplica replica) {
        this.context = context;
        this.replica = replica;
        askedNanos = context.nanoTime();
    }

    /// A group that a restore made only to keep a number is dropped at revision 0. A deposed leader of an empty
    /// collection looks the same, so the directory compares the revision.
    private boolean isDroppedAndPruned() {
        return context.isDropped(context.group())
                && (replica.droppedAt() > 0 || replica.revision() == 0)
                && replica.ages().prunedThrough() >= replica.droppedAt()
                && replica.convoys().isEmpty();
    }

    void askAgainIfDue() {
        if (isDroppedAndPruned() && context.nanoTime() - askedNanos >= ASK_AGAIN_NANOS) {
            ask();
            context.doubt(awaited);
        }
    }

    void onTicketsClosed(ToCollection.TicketsClosed answer) {
        if (answer.shard() == awaited && isDroppedAndPruned()) {
            awaited = awaited < answer.shards() ? awaited + 1 : Catalog.DIRECTORY;
            ask();
        }
    }

    private void ask() {
        askedNanos = context.nanoTime();
        Message question = awaited == Catalog.DIRECTORY
                ? new ToDirectory.RecordRemoval(context.group(), replica.droppedAt())
                : new ToLedger.AwaitsClosing(context.group());
        context.send(awaited, question);
    }
}
