package io.landfall.bench.hops;

import io.landfall.api.Hop;
import io.landfall.api.HopsRequest;
import io.landfall.api.HopsResponse;
import io.landfall.bench.traffic.Flight;
import io.landfall.bench.traffic.Line.Booking;
import io.landfall.bench.traffic.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/// Has the nodes trace a sample of the bookings, by their names, and joins what they noted with the benchmark's own
/// times. Any thread may call.
public final class Tracer {
    /// Empty if the node does not answer.
    public interface Nodes {
        Optional<HopsResponse> hops(String address, HopsRequest request);
    }

    /// A committed booking's times, on the benchmark's clock.
    ///
    /// @param id of the attempt that landed
    record Traced(String name, String id, long due, long started, long lastAttempt, long submitted, long answered) {}

    /// At `nanos` on the benchmark's clock, a node's was so far ahead.
    private record Offset(long nanos, long ahead) {}

    private static final String PREFIX = "traced-";
    private static final int MOST_KEPT = 5_000;
    private static final int CLOCK_PROBES = 50;

    private final int every;
    private final Nodes nodes;
    private final Consumer<String> warnings;
    private final Map<String, Offset> offsetsBefore = new HashMap<>();
    private final Queue<Traced> traced = new ArrayDeque<>();

    /// Call while the cluster is idle, since it compares the clocks.
    public Tracer(int every, List<String> addresses, Nodes nodes, Consumer<String> warnings) {
        this.warnings = warnings;
        this.every = every;
        this.nodes = nodes;
        addresses.forEach(address -> offset(address)
                .ifPresentOrElse(offset -> offsetsBefore.put(address, offset), () -> warnOfSilence(address)));
    }

    /// The same booking, under a traced name if it is of the sample. A resend gets the same name as its first copy.
    public Booking sample(Booking booking) {
        return Math.floorMod(Values.hash(booking.id()), every) != 0
                ? booking
                : new Booking(booking.at(), PREFIX + booking.id(), booking.parts(), booking.hot());
    }

    /// Call as soon as a booking has committed.
    public void committed(Flight flight, String id, long dueNanos, long startedNanos) {
        if (id.startsWith(PREFIX)) {
            keep(new Traced(
                    flight.booking().id(),
                    id,
                    dueNanos,
                    startedNanos,
                    flight.attemptNanos(),
                    flight.submitNanos(),
                    System.nanoTime()));
        }
    }

    private synchronized void keep(Traced booking) {
        if (traced.size() == MOST_KEPT) {
            traced.remove();
        }
        traced.add(booking);
    }

    /// Call once the cluster is idle again.
    public synchronized Breakdown finish() {
        Map<String, List<Hop>> byTransaction = new HashMap<>();
        offsetsBefore.forEach((address, before) -> {
            Offset after = offset(address).orElse(before);
            for (Hop hop : hopsOf(address)) {
                byTransaction
                        .computeIfAbsent(hop.getTransaction(), _ -> new ArrayList<>())
                        .add(hop.toBuilder()
                                .setNanos(onOwnClock(hop.getNanos(), before, after))
                                .build());
            }
        });
        return Breakdown.of(traced.stream()
                .flatMap(booking -> CriticalPath.of(
                        booking,
                        byTransaction.getOrDefault(booking.name, List.of()),
                        byTransaction.getOrDefault(booking.id, List.of()))
                        .stream())
                .toList());
    }

    private List<Hop> hopsOf(String address) {
        List<Hop> all = new ArrayList<>();
        for (int page = 0; ; page++) {
            Optional<HopsResponse> answer =
                    nodes.hops(address, HopsRequest.newBuilder().setPage(page).build());
            if (answer.isEmpty()) {
                warnOfSilence(address);
                return all;
            }
            all.addAll(answer.get().getHopsList());
            if (!answer.get().getMore()) {
                return all;
            }
        }
    }

    private void warnOfSilence(String address) {
        warnings.accept(address + " did not give its hops, so the bookings that passed through it are left out.");
    }

    /// Clocks drift apart evenly.
    private static long onOwnClock(long nanos, Offset before, Offset after) {
        double progress = (nanos - before.ahead - before.nanos) / (double) Math.max(1, after.nanos - before.nanos);
        return nanos - before.ahead - Math.round(progress * (after.ahead - before.ahead));
    }

    /// As NTP does it: the node read its clock in the middle of the quickest round trip. If the two clocks could be the
    /// same they are taken to be, which is exact on one machine.
    private Optional<Offset> offset(String address) {
        Offset best = null;
        long quickest = Long.MAX_VALUE;
        for (int probe = 0; probe < CLOCK_PROBES; probe++) {
            long sent = System.nanoTime();
            Optional<HopsResponse> answer = nodes.hops(
                    address, HopsRequest.newBuilder().setClockOnly(true).build());
            long trip = System.nanoTime() - sent;
            if (answer.isEmpty()) {
                break;
            }
            if (trip < quickest) {
                long ahead = answer.get().getClockNanos() - (sent + trip / 2);
                best = new Offset(sent, Math.abs(ahead) <= trip / 2 ? 0 : ahead);
                quickest = trip;
            }
        }
        return Optional.ofNullable(best);
    }
}
