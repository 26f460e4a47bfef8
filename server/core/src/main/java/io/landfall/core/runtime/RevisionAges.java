package io.landfall.core.runtime;

import io.landfall.core.model.Retention;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/// How old a collection's revisions are at least, and so which changes are no longer kept. The positions of a ledger
/// shard's feed age in the same way.
///
/// Its clock is the sum of the times that leaders have logged as passing (see [AgeClock]). It falls behind when the
/// collection has no leader and never runs ahead, so a change is never pruned early, whatever wall clocks say.
public final class RevisionAges {
    /// The revision had been reached by then.
    private record Stamp(long millis, long revision) {}

    private final Bytes name;
    private final Deque<Stamp> stamps = new ArrayDeque<>();
    private long clockMillis;
    private long prunedThrough;
    private boolean changed;

    public RevisionAges(GroupRows.View saved) {
        this(saved, Bytes.of("ages"));
    }

    /// @param name that of its row, for a group that has a second clock
    public RevisionAges(GroupRows.View saved, Bytes name) {
        this.name = name;
        byte[] row = saved.get(GroupRows.Table.STATE, name.array());
        if (row != null) {
            Decoder in = new Decoder(row);
            prunedThrough = in.number();
            clockMillis = in.number();
            stamps.addAll(in.list(each -> new Stamp(each.number(), each.number())));
        }
    }

    /// Changes up to this revision are given to nobody, whether or not their rows have been dropped yet.
    public long prunedThrough() {
        return prunedThrough;
    }

    /// The last revision that is pruned, or is known to be that old.
    public long olderThan(long millis) {
        return stamps.stream()
                .filter(stamp -> clockMillis - stamp.millis >= millis)
                .mapToLong(Stamp::revision)
                .max()
                .orElse(prunedThrough);
    }

    /// Whether any time has been logged, which happens only under a retention.
    boolean hasBegun() {
        return prunedThrough > 0 || !stamps.isEmpty();
    }

    /// Jumps to a revision, before which nothing is kept.
    public void skipTo(long revision) {
        changed = true;
        stamps.clear();
        prunedThrough = revision;
    }

    public void pass(long millis, long keptMillis, long revision) {
        changed = true;
        clockMillis += millis;
        while (!stamps.isEmpty() && clockMillis - stamps.getFirst().millis >= keptMillis) {
            prunedThrough = stamps.removeFirst().revision;
        }
        Stamp last = stamps.peekLast();
        boolean isDue = last == null || clockMillis - last.millis >= keptMillis / Retention.STEPS;
        if (isDue && revision > (last == null ? prunedThrough : last.revision)) {
            stamps.add(new Stamp(clockMillis, revision));
        }
    }

    public Consumer<GroupRows.Writer> takeUnsaved() {
        if (!changed) {
            return _ -> {};
        }
        changed = false;
        byte[] row = new Encoder()
                .number(prunedThrough)
                .number(clockMillis)
                .list(stamps, (stamp, out) -> out.number(stamp.millis).number(stamp.revision))
                .toArray();
        return rows -> rows.put(GroupRows.Table.STATE, name.array(), row);
    }
}
