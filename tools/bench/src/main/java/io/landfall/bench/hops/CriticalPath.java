package io.landfall.bench.hops;

import io.landfall.api.Hop;
import io.landfall.api.Hop.Place;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// How long one booking spent on each [Leg]. Where it waited for several reads or parts, it follows the one that was
/// answered last. The legs add up to the booking's wait exactly.
final class CriticalPath {
    private static final int ANY_GROUP = -1;
    private static final Comparator<Hop> BY_TIME = Comparator.comparingLong(Hop::getNanos);

    private final long[] nanos = new long[Leg.values().length];
    private final long start;
    private final long end;
    private long reached;

    private CriticalPath(long start, long end) {
        this.start = start;
        this.end = end;
        reached = start;
    }

    /// Empty if a node has forgotten some of its hops.
    ///
    /// @param ofName the hops under the booking's name, which its reads carry
    /// @param ofAttempt those under the ID of the attempt that landed
    static Optional<CriticalPath> of(Tracer.Traced booking, List<Hop> ofName, List<Hop> ofAttempt) {
        CriticalPath path = new CriticalPath(booking.due(), booking.answered());
        path.reach(Leg.START, booking.started());
        path.reach(Leg.RETRIES, booking.id().equals(booking.name()) ? booking.started() : booking.lastAttempt());
        last(ofName, Place.READ_ANSWERED, ANY_GROUP).ifPresent(read -> {
            last(ofName, Place.READ_ARRIVED, read.getGroup())
                    .ifPresent(hop -> path.reach(Leg.READ_OUT, hop.getNanos()));
            last(ofName, Place.READ_STARTED, read.getGroup())
                    .ifPresent(hop -> path.reach(Leg.READ_TO_LOOP, hop.getNanos()));
            path.reach(Leg.READ, read.getNanos());
        });
        path.reach(Leg.READ_BACK, booking.submitted());
        boolean whole = path.reach(Leg.SUBMIT_OUT, ofAttempt, Place.SUBMIT_ARRIVED, ANY_GROUP)
                && path.reach(Leg.SUBMIT_TO_LOOP, ofAttempt, Place.SUBMIT_STARTED, ANY_GROUP)
                && path.reach(Leg.TO_COORDINATOR, ofAttempt, Place.SUBMIT_RECEIVED, ANY_GROUP)
                && (wasFused(ofAttempt)
                        ? path.reach(Leg.FUSED, ofAttempt, Place.SUBMIT_ANSWERED, ANY_GROUP)
                        : path.followTwoRounds(ofAttempt));
        path.reach(Leg.ANSWER, booking.answered());
        return whole ? Optional.of(path) : Optional.empty();
    }

    /// A loop forgets its oldest hops first, so one that still knows of the submit also knows of each PEND.
    private static boolean wasFused(List<Hop> hops) {
        return last(hops, Place.PEND_SENT, ANY_GROUP).isEmpty();
    }

    private boolean followTwoRounds(List<Hop> hops) {
        int staged =
                last(hops, Place.STAGED_RECEIVED, ANY_GROUP).map(Hop::getGroup).orElse(0);
        int committed = last(hops, Place.COMMITTED_RECEIVED, ANY_GROUP)
                .map(Hop::getGroup)
                .orElse(0);
        return reach(Leg.LOOKUP, hops, Place.PEND_SENT, staged)
                && reach(Leg.PEND, hops, Place.PEND_RECEIVED, staged)
                && reach(Leg.BEFORE_STAGING, hops, Place.STAGE_ROUND_BEGAN, staged)
                && reach(Leg.STAGING, hops, Place.STAGED_SENT, staged)
                && reach(Leg.STAGED, hops, Place.STAGED_RECEIVED, staged)
                && reach(Leg.BEGIN, hops, Place.COMMIT_SENT, committed)
                && reach(Leg.COMMIT, hops, Place.COMMIT_RECEIVED, committed)
                && reach(Leg.BEFORE_COMMITTING, hops, Place.COMMIT_ROUND_BEGAN, committed)
                && reach(Leg.COMMITTING, hops, Place.COMMITTED_SENT, committed)
                && reach(Leg.COMMITTED, hops, Place.COMMITTED_RECEIVED, committed)
                && reach(Leg.TO_GATEWAY, hops, Place.SUBMIT_ANSWERED, ANY_GROUP);
    }

    /// If a message was sent again, its first copy counts.
    private boolean reach(Leg leg, List<Hop> hops, Place place, int group) {
        Optional<Hop> first =
                hops.stream().filter(hop -> isAt(hop, place, group)).min(BY_TIME);
        first.ifPresent(hop -> reach(leg, hop.getNanos()));
        return first.isPresent();
    }

    /// Time never runs backwards here, although two machines' clocks are only nearly aligned.
    private void reach(Leg leg, long time) {
        long next = Math.clamp(time, reached, end);
        nanos[leg.ordinal()] = next - reached;
        reached = next;
    }

    private static Optional<Hop> last(List<Hop> hops, Place place, int group) {
        return hops.stream().filter(hop -> isAt(hop, place, group)).max(BY_TIME);
    }

    private static boolean isAt(Hop hop, Place place, int group) {
        return hop.getPlace() == place && (group == ANY_GROUP || hop.getGroup() == group);
    }

    long nanos(Leg leg) {
        return nanos[leg.ordinal()];
    }

    long totalNanos() {
        return end - start;
    }
}
