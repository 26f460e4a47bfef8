package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Against a stand-in for Kubernetes, whose pods are numbered from 3. `testing/pods/run` has the real one.
class PodRollTest {
    private final List<String> evicted = new CopyOnWriteArrayList<>();

    /// A pod is `o`ld or `n`ew, and a capital is one that is not ready. `x` is being deleted, and `-` is gone.
    @ParameterizedTest
    @CsvSource({
        "ooooo, 5, uid-7",
        "ooonn, 5, uid-5",
        "ooonn, 4, ''",
        "ooooN, 5, ''",
        "NNooo, 3, ''",
        "oooox, 5, ''",
        "oooo-, 5, ''",
        "oOooo, 4, uid-4",
        "nnnnO, 4, uid-7"
    })
    void aReadyPodIsEvictedOnlyOnceAllHaveSettled(String pods, int available, String expected) throws Exception {
        assertThat(step(pods, available, 2, 201).isLast()).isFalse();
        assertThat(String.join(",", evicted)).isEqualTo(expected);
    }

    @Test
    void itEndsOnlyWhenKubernetesHasSeenTheChangeAndNoPodIsOutdated() throws Exception {
        assertThat(step("nnnnn", 5, 1, 201).isLast()).isFalse();
        assertThat(step("nnnnn", 5, 2, 201).isLast()).isTrue();
        assertThat(evicted).isEmpty();
    }

    @Test
    void itWaitsForTheBudgetAndFailsOnAnyOtherRefusal() throws Exception {
        assertThat(step("OOooo", 3, 2, 429).words()).endsWith("not ready: db-3, db-4.");
        assertThat(evicted).containsExactly("uid-3", "uid-4");
        assertThatThrownBy(() -> step("ooooo", 5, 2, 403)).hasMessageContaining("403", "/pods/db-7/eviction");
    }

    private PodRoll.Step step(String pods, int available, int observed, int evictionCode) throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext(
                "/apis/apps/v1/namespaces/shop/statefulsets/db",
                exchange -> answer(exchange, 200, """
                {"metadata": {"generation": 2}, "spec": {"replicas": 5, "ordinals": {"start": 3}},
                 "status": {"observedGeneration": %d, "updateRevision": "n", "availableReplicas": %d}}
                """.formatted(observed, available)));
        for (int i = 0; i < pods.length(); i++) {
            String path = "/api/v1/namespaces/shop/pods/db-" + (i + 3);
            char state = pods.charAt(i);
            String pod = """
                    {"metadata": {%s "uid": "uid-%d", "labels": {"controller-revision-hash": "%s"}},
                     "status": {"conditions": [{"type": "PodScheduled", "status": "True"}, {"type": "Ready", "status": "%s"}]}}
                    """.formatted(
                            state == 'x' ? "\"deletionTimestamp\": \"now\"," : "",
                            i + 3,
                            Character.toLowerCase(state),
                            Character.isUpperCase(state) ? "False" : "True");
            server.createContext(path, exchange -> answer(exchange, state == '-' ? 404 : 200, pod));
            server.createContext(path + "/eviction", exchange -> {
                evicted.add(new ObjectMapper()
                        .readTree(exchange.getRequestBody())
                        .at("/deleteOptions/preconditions/uid")
                        .asText());
                answer(exchange, evictionCode, "{}");
            });
        }
        server.start();
        try (HttpClient http = HttpClient.newHttpClient()) {
            URI at = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            return new PodRoll(http, at, "token", "shop", "db").step();
        } finally {
            server.stop(0);
        }
    }

    private static void answer(HttpExchange exchange, int code, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(code, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
