package io.landfall.core.collection;

import io.landfall.core.group.PageBudget;
import io.landfall.core.group.Rows;
import io.landfall.core.group.SpareBuffers;
import io.landfall.core.group.UnsavedRecords;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Change;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A collection's commit order, and the keys that follow from it.
///
/// Commits are stored many to a row of [Rows.Table#HISTORY], under the last one's revision. Applying a commit only
/// copies its bytes; they are taken apart into keys when they are saved, off the group's thread.
final class History {
    static final Bytes REVISION_ROW = Bytes.of("revision");

    /// Counts against a page for each write, since a megabyte of tiny ones would take twenty once decoded.
    private static final int WRITE_BYTES = 48;

    /// About the most that a reader is given from memory, since that takes time on the group's thread.
    private static final int MOST_UNSAVED_BYTES = 80 << 10;

    /// As [AppliedCommits] reads them. Each buffer becomes one row.
    private final UnsavedRecords unsaved;

    private long revision;

    /// The commits after this one are all in the fresh part of [#unsaved].
    private long takenThrough;

    History(Rows.View saved, SpareBuffers spares) {
        unsaved = new UnsavedRecords(spares);
        revision = revision(saved);
        takenThrough = revision;
    }

    long revision() {
        return revision;
    }

    /// @param sums the result of each `add` in the body
    void append(long nextRevision, TransactionId id, byte[] body, byte[] sums) {
        if (nextRevision != revision + 1) {
            throw new IllegalStateException("revision " + nextRevision + " cannot follow " + revision);
        }
        revision = nextRevision;
        Bytes transaction = id.bytes();
        unsaved.add(transaction.array().length + body.length + sums.length)
                .number(revision)
                .bytes(transaction)
                .array(body)
                .array(sums);
    }

    Consumer<Rows.Writer> takeUnsaved() {
        List<Encoder> taken = unsaved.take();
        takenThrough = revision;
        byte[] revisionRow = new Encoder().number(revision).toArray();
        return rows -> {
            taken.forEach(row -> save(row, rows));
            rows.put(Rows.Table.STATE, REVISION_ROW.array(), revisionRow);
        };
    }

    void saved() {
        unsaved.saved();
    }

    static long revision(Rows.View rows) {
        byte[] row = rows.get(Rows.Table.STATE, REVISION_ROW.array());
        return row == null ? 0 : new Decoder(row).number();
    }

    static ToGateway changes(Rows.View rows, ToCollection.ListChanges request) {
        long prunedThrough = new Ages(rows).prunedThrough();
        if (request.after() < prunedThrough) {
            return new ToGateway.Pruned(prunedThrough);
        }
        List<Change> changes = new ArrayList<>();
        PageBudget budget = new PageBudget(request.limit());
        rows.scan(
                Rows.Table.HISTORY,
                key(request.after() + 1),
                (_, commits) ->
                        addChanges(new AppliedCommits(commits, commits.length), request.after(), changes, budget));
        return new ToGateway.Changes(revision(rows), changes);
    }

    /// Answers a reader who has nearly caught up, as a stream usually has, without a save and without the store. Null
    /// if the reader is further behind.
    ToGateway.@Nullable Changes unsavedChanges(ToCollection.ListChanges request) {
        if (request.after() < takenThrough) {
            return null;
        }
        List<Encoder> buffers = unsaved.fresh();
        int first = buffers.size();
        long bytes = 0;
        for (long before = revision; before > request.after(); ) {
            Encoder earlier = buffers.get(--first);
            before = new Decoder(earlier.buffer()).number() - 1;
            bytes += earlier.size();
            if (bytes > MOST_UNSAVED_BYTES) {
                return null;
            }
        }
        List<Change> changes = new ArrayList<>();
        PageBudget budget = new PageBudget(request.limit());
        for (Encoder commits : buffers.subList(first, buffers.size())) {
            addChanges(new AppliedCommits(commits.buffer(), commits.size()), request.after(), changes, budget);
        }
        return new ToGateway.Changes(revision, changes);
    }

    /// Adds the commits after the revision, and says whether the page has room for more.
    private static boolean addChanges(AppliedCommits commits, long after, List<Change> changes, PageBudget budget) {
        for (int start = 0; !budget.isSpent() && commits.next(); start = commits.position()) {
            if (commits.revision > after) {
                Change change = commits.toChange();
                changes.add(change);
                budget.spend(commits.position()
                        - start
                        + WRITE_BYTES * change.writes().size());
            }
        }
        return !budget.isSpent();
    }

    /// Deletes the rows that end after one revision, and at or before another.
    static Consumer<Rows.Writer> drop(long after, long through) {
        return rows -> rows.deleteRange(Rows.Table.HISTORY, key(after + 1), key(through + 1));
    }

    private static void save(Encoder buffer, Rows.Writer rows) {
        AppliedCommits commits = new AppliedCommits(buffer.buffer(), buffer.size());
        Encoder scratch = new Encoder(Keys.HEAD_BYTES);
        while (commits.next()) {
            while (commits.nextWrite()) {
                Keys.save(commits, scratch, rows);
            }
        }
        rows.put(Rows.Table.HISTORY, key(commits.revision), buffer);
    }

    static void forEachCommit(byte[] row, Consumer<Change> visitor) {
        for (AppliedCommits commits = new AppliedCommits(row, row.length); commits.next(); ) {
            visitor.accept(commits.toChange());
        }
    }

    static byte[] key(long revision) {
        return new Encoder(Long.BYTES).fixed(revision).toArray();
    }
}
