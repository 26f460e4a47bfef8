package io.landfall.core.collection;

import io.landfall.core.group.Rows;
import io.landfall.core.wire.Decoder;
import java.util.function.BiPredicate;

/// One short step in dropping the rows of [History] that are no longer kept.
///
/// Invariant: a key's present value is in its own row, or in a row of the history that exists. So the write that drops
/// a row also moves to their keys those of its large values that are still current. Commits that were made under a
/// retention left no value behind, and their rows go without being read.
final class Pruning implements BiPredicate<byte[], byte[]> {
    /// A step holds up the saves of other groups, and may look up a key for every hundred bytes.
    private static final int STEP_BYTES = 64 << 10;

    private final Rows.View rows;
    private final Rows.Writer writer;
    private final long through;
    private final long retainedFrom;
    private long reached;
    private int bytes;
    private int valuesMoved;

    private Pruning(Rows.View rows, Rows.Writer writer, long through, long retainedFrom) {
        this.rows = rows;
        this.writer = writer;
        this.through = through;
        this.retainedFrom = retainedFrom;
        reached = through;
    }

    /// @param reached no row is left that ends at or before this revision
    record Step(long reached, int valuesMoved) {}

    /// Drops some of the rows that end after `after`, and no later than `through`.
    static Step step(Rows.View rows, Rows.Writer writer, long after, long through, long retainedFrom) {
        Pruning pruning = new Pruning(rows, writer, through, retainedFrom);
        rows.scan(Rows.Table.HISTORY, History.key(after + 1), pruning);
        return new Step(pruning.reached, pruning.valuesMoved);
    }

    @Override
    public boolean test(byte[] key, byte[] commits) {
        long last = new Decoder(key).fixed();
        if (last > through) {
            return false;
        }
        if (new Decoder(commits).number() >= retainedFrom) {
            writer.deleteRange(Rows.Table.HISTORY, key, History.key(through + 1));
            return false;
        }
        History.forEachCommit(commits, change -> valuesMoved += Keys.bringHome(change, rows, writer));
        writer.delete(Rows.Table.HISTORY, key);
        bytes += commits.length;
        if (bytes >= STEP_BYTES) {
            reached = last;
        }
        return bytes < STEP_BYTES;
    }
}
