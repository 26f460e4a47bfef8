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

    /// The retention under which time last passed behind the feeds, or 0 if it never has.
    private long lastKeptMillis;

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
            lastKeptMillis = in.hasMore() ? in.number() : 0;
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

    /// As [#pass], for a collection, whose changes must outlast the feeds' entries that name them.
    ///
    /// After a retention is shortened, stamps still lie as far apart as the old one had them, and each group has
    /// its own. A feed's next stamp can be a whole such gap after ours, so ours count as that much younger. None is
    /// due at once either, since the feeds take up the new retention only at their next step.
    public void passBehindFeeds(long millis, long keptMillis, long revision) {
        if (keptMillis < lastKeptMillis) {
            long gapMillis = lastKeptMillis / Retention.STEPS + Retention.stepMillis(lastKeptMillis);
            long nowMillis = clockMillis + millis;
            long oldestMillis = nowMillis - keptMillis + 2 * Retention.stepMillis(keptMillis);
            for (int left = stamps.size(); left > 0; left--) {
                Stamp stamp = stamps.removeFirst();
                stamps.add(new Stamp(Math.clamp(stamp.millis + gapMillis, oldestMillis, nowMillis), stamp.revision));
            }
        }
        lastKeptMillis = keptMillis;
        pass(millis, keptMillis, revision);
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
        Encoder row = new Encoder()
                .number(prunedThrough)
                .number(clockMillis)
                .list(stamps, (stamp, out) -> out.number(stamp.millis).number(stamp.revision));
        if (lastKeptMillis > 0) {
            row.number(lastKeptMillis);
        }
        return rows -> rows.put(GroupRows.Table.STATE, name.array(), row);
    }
}
