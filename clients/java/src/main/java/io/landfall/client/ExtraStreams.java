package io.landfall.client;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Further streams beside one {@link Link}, for when it has more calls than one thread at either end can carry. That
 * happens when one node leads everything. See {@code journal/convoy-ceiling.md}.
 *
 * <p>A stream that is no longer needed stays open and idle, so no call is ever moved for this. Any thread may pick one.
 * All else belongs to the first link's loop.
 */
final class ExtraStreams {
    /** Calls that are made within about 130 µs take the same stream, so they share a message. */
    private static final int SPELL_SHIFT = 17;

    /** How much of the rate is remembered at each review, so that a pause does not take streams away. */
    private static final double RATE_KEPT = 0.95;

    private final Link first;
    private final int most;
    private final int callsPerStream;
    private final IntFunction<Link> open;
    private volatile List<Link> extras = List.of();
    private volatile int inUse;
    private long callsBefore;
    private long reviewedNanos = System.nanoTime();
    private volatile double rate;

    /**
     * @param most how many it may open
     * @param open starts a link to the same address, on the thread that is so many after the first link's
     */
    ExtraStreams(Link first, int most, int callsPerStream, IntFunction<Link> open) {
        this.first = first;
        this.most = most;
        this.callsPerStream = callsPerStream;
        this.open = open;
    }

    /** Behind a load balancer the same address may lead to another node, and that stream is not used. */
    Link pick(long nowNanos) {
        int count = inUse;
        int turn = count == 0 ? 0 : Math.floorMod(nowNanos >> SPELL_SHIFT, count + 1);
        Link extra = turn == 0 ? first : extras.get(turn - 1);
        return extra.isFit() && !extra.isSlow() && extra.node() == first.node() ? extra : first;
    }

    void review(long nowNanos) {
        long calls = first.callsSent();
        for (Link extra : extras) {
            calls += extra.callsSent();
        }
        rate = Math.max(RATE_KEPT * rate, 1e9 * (calls - callsBefore) / Math.max(1, nowNanos - reviewedNanos));
        callsBefore = calls;
        reviewedNanos = nowNanos;
        int wanted = Math.min(most, (int) (rate / callsPerStream));
        while (extras.size() < wanted) {
            extras = Stream.concat(extras.stream(), Stream.of(open.apply(extras.size() + 1)))
                    .toList();
        }
        inUse = wanted;
    }

    double rate() {
        return rate;
    }

    /** What the node has given the streams that are in use. */
    long share() {
        int count = inUse;
        return extras.stream().limit(count).mapToLong(Link::share).sum();
    }

    void close() {
        inUse = 0;
        extras.forEach(Link::close);
    }
}
