package io.landfall.torture;

import com.google.protobuf.Duration;
import io.landfall.api.NodeStatus;
import io.landfall.api.Retention;
import io.landfall.bench.hostile.HostileProcess;
import io.landfall.checker.Findings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/// Honest clients beside one that uses every route at and past every limit. There are no other faults.
final class HostileClients {
    private static final int HEALTH_MILLIS = 5_000;
    private static final int PROGRESS_SECONDS = 5;

    /// More than the torture's own connections hold, and less than one large request.
    private static final long IDLE_BYTES = 1 << 20;

    private final Run run;
    private final Nodes nodes;
    private final Findings healthy;
    private final Findings served;
    private final Findings noBugs;
    private final Findings givenBack;

    HostileClients(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
        healthy = run.promise("health-checks-get-through", "Every node answers every health check within 5 s.");
        served = run.promise("others-are-served", "Honest clients commit in every 5 s.");
        noBugs = run.promise("abuse-is-no-bug", "No abuse is answered with an internal error.");
        givenBack = run.promise("memory-comes-back", "Once the clients have gone, nothing stays charged.");
    }

    void play() {
        MixedClients honest = new MixedClients(run);
        try (var _ = Traffic.start(run.plan().rate(), run.splitRandom(), honest)) {
            var hostile =
                    new HostileProcess(nodes.cluster().addresses(), run.plan().seed(), run::note);
            try (hostile) {
                watch(honest);
            }
            judge(hostile.answers());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        run.recorder().disconnect();
        boolean idle = run.await(() -> charged().stream().allMatch(bytes -> bytes < IDLE_BYTES));
        givenBack.require(idle, "the nodes still hold %s bytes", charged());
        run.watch()
                .statuses()
                .forEach(status ->
                        run.count("memory_refusals", status.getMemory().getRefusals()));
    }

    private void watch(MixedClients honest) {
        long periods = Math.ceilDiv(run.plan().length().toSeconds(), PROGRESS_SECONDS);
        for (long period = 0; period < periods; period++) {
            if (period == periods / 2) {
                setRetention();
            }
            long commits = honest.commits();
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(PROGRESS_SECONDS);
            while (System.nanoTime() - endNanos < 0) {
                Crowd.forEach(nodes.cluster().addresses(), this::checkHealth);
                Crowd.sleepMillis(250);
            }
            served.require(honest.commits() > commits, "nothing committed in period %d", period);
            nodes.noticeExits();
        }
    }

    /// Leaders then also log the passing of time. This retention prunes nothing in a run.
    private void setRetention() {
        run.note("set a retention of a week");
        var _ = nodes.cluster()
                .admin(nodes.all().getFirst())
                .withDeadlineAfter(run.plan().patience().toSeconds(), TimeUnit.SECONDS)
                .setRetention(Retention.newBuilder()
                        .setChanges(Duration.newBuilder().setSeconds(TimeUnit.DAYS.toSeconds(7)))
                        .build());
    }

    /// On a new connection each time, as load balancers do.
    private void checkHealth(String address) {
        String problem = "";
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://" + address + "/healthz").toURL().openConnection();
            connection.setConnectTimeout(HEALTH_MILLIS);
            connection.setReadTimeout(HEALTH_MILLIS);
            connection.setRequestProperty("Connection", "close");
            run.count("health_checks_" + connection.getResponseCode(), 1);
            connection.disconnect();
        } catch (IOException e) {
            problem = e.toString();
        }
        healthy.require(problem.isEmpty(), "%s: %s", address, problem);
    }

    private void judge(Map<String, Long> answers) {
        answers.forEach((answer, count) -> run.count("hostile_" + answer, count));
        noBugs.require(!answers.isEmpty(), "the hostile client itself failed");
        for (String bug : List.of("http_500", "grpc_internal", "grpc_unknown", "grpc_malformed_answer")) {
            noBugs.require(!answers.containsKey(bug), "%s answers were %s", answers.getOrDefault(bug, 0L), bug);
        }
    }

    private List<Long> charged() {
        return run.watch().statuses().stream()
                .map(NodeStatus::getMemory)
                .map(memory -> memory.getRequestBytes() + memory.getUnsavedBytes())
                .toList();
    }
}
