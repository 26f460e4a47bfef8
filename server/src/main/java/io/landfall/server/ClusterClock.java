package io.landfall.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.api.ClockBounds;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToGateway;
import io.landfall.server.gateway.AgeDating;
import io.landfall.server.post.Post;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// The time that gives transactions their age. The oldest gets a key first, so callers that were dated by a clock that
/// is behind would starve the others. This is the median of the clocks of one group's members, which no minority can
/// move. It orders rivals and dates outcomes: [WallClocks] serves what cannot be undone.
final class ClusterClock implements AgeDating {
    private static final int INBOX = -1;
    private static final long TICK_NANOS = SECONDS.toNanos(1);
    private static final long LONGEST_ANSWER_NANOS = SECONDS.toNanos(10);

    private final Post post;
    private final Supplier<Catalog> catalog;
    private final LongSupplier wallMicros;
    private final long startNanos;

    /// These belong to the post's loop.
    private final Map<Integer, ClockBounds> readings = new HashMap<>();

    private List<Integer> asked = List.of();

    private volatile @Nullable ClockBounds median;

    ClusterClock(Post post, Supplier<Catalog> catalog, LongSupplier wallMicros) {
        this.post = post;
        this.catalog = catalog;
        this.wallMicros = wallMicros;
        startNanos = post.loop().nanoTime();
    }

    @Override
    public long nowMicros() {
        ClockBounds agreed = median;
        long own = wallMicros.getAsLong();
        return agreed == null ? own : agreed.correct(own, post.loop().nanoTime());
    }

    @Override
    public boolean isAgreed() {
        return median != null;
    }

    /// Call once, on the post's loop. A question's call number is when it was asked, and is never 0.
    void keepAsking() {
        List<Catalog.Group> groups = catalog.get().groups().stream().toList();
        asked = groups.stream()
                .filter(group -> group.members().contains(post.self()))
                .findFirst()
                .or(() -> groups.stream().findFirst())
                .map(Catalog.Group::members)
                .orElse(List.of());
        readings.keySet().retainAll(asked);
        Address from = new Address(post.self(), INBOX, post.loop().nanoTime() - startNanos + 1);
        asked.forEach(node -> post.sendTo(node, INBOX, from, new ToGateway.AskClock()));
        post.loop().schedule(TICK_NANOS, this::keepAsking);
    }

    void answered(Address from, long wallMillis) {
        post.loop().execute(() -> {
            long now = post.loop().nanoTime();
            long askedNanos = startNanos + from.call() - 1;
            if (asked.contains(from.node()) && now - askedNanos >= 0 && now - askedNanos < LONGEST_ANSWER_NANOS) {
                ClockBounds reading = ClockBounds.of(wallMillis * 1_000, askedNanos, now);
                // The answer was rounded down to a millisecond.
                readings.merge(
                        from.node(),
                        new ClockBounds(reading.least(), reading.most() + 1_000),
                        (old, newer) -> old.and(newer, now));
                agree();
            }
        });
    }

    /// A majority of the members has reached the lower bound, and a majority has not passed the upper one.
    private void agree() {
        int majority = asked.size() / 2 + 1;
        if (readings.size() >= majority) {
            median = new ClockBounds(
                    ranked(ClockBounds::least, readings.size() - majority), ranked(ClockBounds::most, majority - 1));
        }
    }

    private long ranked(ToLongFunction<ClockBounds> bound, int rank) {
        return readings.values().stream().mapToLong(bound).sorted().toArray()[rank];
    }
}
