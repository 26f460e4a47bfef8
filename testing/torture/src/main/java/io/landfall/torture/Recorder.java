package io.landfall.torture;

import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.checker.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// The only way from the torture to the nodes' public API. It never resends, so the history holds every call.
final class Recorder {
    private static final Duration GRACE = Duration.ofSeconds(1);
    private static final Duration RECONNECT_PAUSE = Duration.ofMillis(200);
    private static final Duration MAX_SILENCE = Duration.ofSeconds(20);

    private final long originNanos = System.nanoTime();
    private final AtomicLong tags = new AtomicLong();
    private final History.Builder history;
    private final Map<Integer, Line> lines = new ConcurrentHashMap<>();
    private volatile List<Integer> nodes = List.of();
    private volatile String clusterId = "";

    Recorder(Conditions conditions) {
        history = History.builder(conditions);
    }

    /// @param addresses by node ID
    void connectTo(Map<Integer, String> addresses) {
        addresses.forEach((node, address) -> lines.putIfAbsent(node, new Line(node, address)));
        nodes = List.copyOf(addresses.keySet());
    }

    long nowNanos() {
        return System.nanoTime() - originNanos;
    }

    History.Builder history() {
        return history;
    }

    boolean knows(int node) {
        return lines.containsKey(node);
    }

    /// Asks a random node, passing over those that refused a connection a moment ago.
    Operation ask(Call.Builder call) {
        List<Integer> open =
                nodes.stream().filter(node -> !line(node).session().ended()).toList();
        List<Integer> choice = open.isEmpty() ? nodes : open;
        return ask(choice.get(ThreadLocalRandom.current().nextInt(choice.size())), call);
    }

    /// Waits until a little after the call's deadline. An answer that comes later still reaches the history.
    Operation ask(int node, Call.Builder call) {
        if (call.hasChanges()) {
            nameCluster(call.getChangesBuilder());
        }
        Call tagged = call.setTag(tags.incrementAndGet()).build();
        var silence = new Operation(node, nowNanos(), nowNanos(), tagged, null);
        Operation result = line(node)
                .session()
                .send(tagged)
                .completeOnTimeout(silence, tagged.getDeadlineMillis() + GRACE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        String told = result.heard().getChanges().getCluster()
                + result.heard().getCollections().getCluster();
        if (!told.isEmpty()) {
            clusterId = told;
        }
        return result;
    }

    /// A revision needs its cluster's ID. Until an answer has told that, changes can only be read from the start.
    private void nameCluster(ChangesRequest.Builder request) {
        String known = clusterId;
        request.setCluster(known).setAfter(known.isEmpty() ? 0 : request.getAfter());
    }

    /// Drops every connection, which puts the calls in flight into the history. Later calls connect again.
    void disconnect() {
        lines.values().forEach(Line::disconnect);
    }

    private Line line(int node) {
        return Objects.requireNonNull(lines.get(node), () -> "no address for node " + node);
    }

    /// The current session to one node.
    private final class Line {
        private final int node;
        private final String address;
        private @Nullable TortureSession session;
        private long nextLookNanos;

        Line(int node, String address) {
            this.node = node;
            this.address = address;
        }

        synchronized TortureSession session() {
            if (session != null && nowNanos() >= nextLookNanos) {
                nextLookNanos = nowNanos() + RECONNECT_PAUSE.toNanos();
                if (session.ended() || session.silentSince(nowNanos() - MAX_SILENCE.toNanos())) {
                    disconnect();
                }
            }
            if (session == null) {
                session = TortureSession.open(Recorder.this, node, address);
            }
            return session;
        }

        synchronized void disconnect() {
            if (session != null) {
                session.end();
                session = null;
            }
        }
    }
}
