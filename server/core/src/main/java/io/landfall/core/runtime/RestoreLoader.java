package io.landfall.core.runtime;

import static java.util.Objects.requireNonNull;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.model.RestoreProgress;
import io.landfall.core.wire.Numbered;
import org.jspecify.annotations.Nullable;

/// A leader's part in a restore: it logs each batch once, and in order.
///
/// Invariant: from the first batch on, its [LeaderRole] serves only the restore and decides nothing else. Once the last
/// is saved, a new role starts from the rows, as after an election. So nobody sees half a restore, and nothing that the
/// leader knew before it survives.
public final class RestoreLoader {
    public static final ToGateway.Declined RESTORING = new ToGateway.Declined(ToGateway.Declined.Why.RESTORING, "");

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final Replica replica;
    private final Numbered decision;
    private @Nullable RestoreProgress progress;
    private boolean loading;
    private boolean isReplaced;

    /// @param decision what starts the entry, which the replica applies with [RestoreRow#apply]
    public RestoreLoader(
            GroupContext context, ProposalBatcher proposals, Replica replica, RestoreRow applied, Numbered decision) {
        this.context = context;
        this.proposals = proposals;
        this.replica = replica;
        this.decision = decision;
        progress = applied.progress();
        loading = progress != null && !progress.finished();
    }

    public boolean isLoading() {
        return loading;
    }

    /// Whether the message must go to [#receive], and not to the leader. That still shows a restore whether it has
    /// rows.
    public boolean takes(Message message) {
        return message instanceof ToGroup.Load
                || (loading && !(message instanceof ToGroup.CopyRows rows && !rows.needsFeed()));
    }

    /// @param isUnused whether a restore may begin
    public void receive(ReplyAddress from, Message message, boolean isUnused) {
        if (!(message instanceof ToGroup.Load load)) {
            // Another group takes the silence for a lost message.
            if (from.inbox() < 0) {
                proposals.answer(from, RESTORING);
            }
            return;
        }
        RestoreProgress next = load.next();
        if (next != null && (progress == null ? isUnused && next.batches() == 0 : follows(next, progress))) {
            if (proposals.isFull()) {
                context.reply(from, ToGateway.Declined.NO_ROOM);
                return;
            }
            next.write(proposals.decide().choice(decision)).array(load.batch());
            progress = next;
            loading = true;
        }
        ToGateway answer = new ToGateway.Loaded(progress);
        if (loading && requireNonNull(progress).finished()) {
            proposals.hold(() -> replica.save(() -> open(from, answer)));
        } else {
            proposals.answer(from, answer);
        }
    }

    private void open(ReplyAddress from, ToGateway answer) {
        if (proposals.hasEnded()) {
            return;
        }
        if (!isReplaced) {
            isReplaced = true;
            proposals.restored();
        }
        context.reply(from, answer);
    }

    private static boolean follows(RestoreProgress next, RestoreProgress last) {
        return !last.finished() && next.source().equals(last.source()) && next.batches() == last.batches() + 1;
    }
}
