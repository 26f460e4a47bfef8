package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static io.landfall.system.EveryClient.play;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.landfall.api.Consumer;
import io.landfall.api.Entry;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// What `repairs`, `consume` and `name` promise in every client, and over plain HTTP. See `clients/conformance.md`.
class WorkersConformanceTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    @RegisterExtension
    static final EveryClient every = new EveryClient();

    /// Settings that differ give a client of its own, which can be closed.
    private static final AtomicLong DEADLINES = new AtomicLong(Await.LIMIT.toMillis());

    private final ClientDriver.Settings settings = ClientDriver.Settings.of(cluster.addresses());
    private final List<DrivenClient> clients = every.withPlainHttp(settings);
    private final Landfall landfall = cluster.client();
    private final String orders = cluster.newCollection("orders");
    private final String capacity = cluster.newCollection("capacity");

    private record Worker(DrivenClient client, CompletableFuture<JsonNode> running) {
        void stop() {
            assertThat(running).as("it runs until it is closed").isNotDone();
            client.call("close");
            assertThat(client.resultOf(running).asText()).isEqualTo("ended");
        }
    }

    @Test
    void twoWorkersRepairEachPartialOnceAndThoseThatKeepFailingHoldUpNoOther() {
        // By ID, which starts with the label.
        Map<String, String> plans = new LinkedHashMap<>();
        for (DrivenClient client : clients) {
            String label = label(client);
            IntStream.range(0, 10).forEach(n -> plans.put(label + "/failing-" + n, "raise"));
            plans.put(label + "/hopeless", "take " + capacity + " none 1");
            plans.put(label + "/gated", "add " + capacity + " gate -1 0;" + count(label + "/gated"));
            plans.put(label + "-other/ignored", count(label + "/ignored"));
        }
        strand(plans);
        List<Worker> workers = new ArrayList<>();
        for (DrivenClient client : clients) {
            workers.add(start(client, "repairs", label(client), "unused"));
            workers.add(start(next(client), "repairs", label(client)));
        }

        Map<String, String> later = new LinkedHashMap<>();
        clients.forEach(client -> IntStream.range(0, 5)
                .mapToObj(n -> label(client) + "/good-" + n)
                .forEach(id -> later.put(id, count(id) + ";add " + capacity + " repairs 1 0")));
        strand(later);
        cluster.nodes().kill(cluster.leaderOf(orders));
        Await.until(
                "only the good ones are closed",
                () -> openPartials().equals(plans.keySet().stream().sorted().toList()));
        landfall.transact(unique("open"), tx -> tx.put(capacity, "gate", 100));
        Await.until(
                "the gated ones are tried again", () -> openPartials().stream().noneMatch(id -> id.endsWith("/gated")));
        workers.forEach(Worker::stop);

        assertThat(openPartials()).hasSize(plans.size() - clients.size());
        assertThat(landfall.scan(orders, "count/"))
                .hasSize(later.size() + clients.size())
                .allMatch(key -> key.getInt() == 1);
        assertThat(landfall.read(capacity, "repairs").getInt()).isEqualTo(later.size());
    }

    @Test
    void twoCopiesOfAConsumerLandEachChangeOnceAndInOrderWhileNodesDieAndOneStops() {
        List<Worker> first =
                clients.stream().map(client -> consume(client, client)).toList();
        List<Worker> second =
                clients.stream().map(client -> consume(next(client), client)).toList();

        int changes = 0;
        for (Runnable event : List.<Runnable>of(
                () -> cluster.nodes().kill(cluster.leaderOf(capacity)),
                () -> cluster.nodes().kill(cluster.leaderOf(orders)),
                () -> first.forEach(Worker::stop),
                () -> {})) {
            for (int end = changes + 10; changes < end; changes++) {
                int n = changes;
                landfall.transact(
                        unique("change"),
                        tx -> clients.forEach(client -> {
                            // Its bound holds only once the change before it has been dealt with.
                            String step = "add " + orders + " count/" + label(client) + " 1 " + (n + 1);
                            tx.put(capacity, label(client) + "/" + n, step).put(capacity, "other/" + n, "raise");
                        }));
            }
            event.run();
        }

        Await.until("each has caught up", () -> clients.stream().allMatch(client -> hasCaughtUp(consumer(client))));
        second.forEach(Worker::stop);
        assertThat(landfall.scan(orders, "count/")).hasSameSizeAs(clients).allMatch(key -> key.getInt() == 40);
    }

    @Test
    void aChangeThatFailsIsShownAndWaitsForAnOperatorAndOneThatIsGivenUpIsRecorded() {
        play(clients, client -> {
            String name = label(client);
            String step = count(name);
            List<String> steps = List.of(step, step, step + ";take " + orders + " none 1", step, step + ";raise", step);
            IntStream.range(0, steps.size())
                    .forEach(n ->
                            landfall.transact(unique("change"), tx -> tx.put(capacity, name + "/" + n, steps.get(n))));
            Worker worker = consume(client, client);

            Consumer stuck = Await.present(
                    "it is stuck",
                    () -> Optional.of(consumer(client))
                            .filter(found -> found.getProblem().contains("key '" + name + "/4'")));
            assertThat(landfall.read(orders, "count/" + name).getInt()).isEqualTo(3);
            assertThat(stuck.getBehind()).isGreaterThanOrEqualTo(2);
            Await.until(
                    "the metric says so",
                    () -> cluster.http(0)
                            .get("/metrics")
                            .body()
                            .contains("landfall_consumer_stuck{consumer=\"" + name + "\"} 1"));
            awaitListed(name + " +" + capacity + ":" + name + "/ .* forever +1 +stuck: revision");

            order("skip", name);

            Await.until(
                    "it goes on", () -> landfall.read(orders, "count/" + name).getInt() == 4);
            assertThat(landfall.scan("landfall-consumers", "given-up/" + name + "/")
                            .map(Entry::getText))
                    .satisfiesExactly(
                            text -> assertThat(text).endsWith("key '" + name + "/2': sold out"),
                            text -> assertThat(text).contains("key '" + name + "/4'", "skipped by an operator"));
            assertThat(client.error("consume", name, capacity, "other/"))
                    .startsWith("FAILED_PRECONDITION")
                    .contains("another collection or prefix");
            assertThat(client.error("consume", name + "-2", "none", "")).startsWith("NOT_FOUND");
            worker.stop();
        });
    }

    /// A pause may make any call miss so short a deadline, and the consumer then tries again.
    @Test
    void aHandlerThatIsSlowerThanTheDeadlineLandsEachChangeOnce() {
        play(every.of(settings.withDeadlineMillis(3_000)), client -> {
            String name = label(client);
            String steps = "sleep 4000;read " + orders + " late;" + count(name);
            IntStream.range(0, 2)
                    .forEach(n -> landfall.transact(unique("change"), tx -> tx.put(capacity, name + "/" + n, steps)));
            List<String> source = List.of(name, capacity, name + "/");
            Worker worker = new Worker(client, client.driver().send(client.settings(), "consume", source));

            Await.until(
                    "it has caught up",
                    () -> landfall.read(orders, "count/" + name).getInt() >= 2);
            worker.stop();
            assertThat(landfall.read(orders, "count/" + name).getInt()).isEqualTo(2);
        });
    }

    @Test
    void aReaderOfTheClustersStreamIsListedUntilItIsRemoved() {
        landfall.reportPlace("warehouse.copy", "somewhere", Instant.now().minusSeconds(3 * 3_600 + 60));
        awaitListed("warehouse.copy +the cluster's stream +- +3h");
        assertThat(landfall("consumers", "rescan", "warehouse.copy", "--cluster", cluster.addresses())
                        .error())
                .contains("can only be removed");

        order("remove", "warehouse.copy");

        assertThat(cluster.http(0).get("/v1/consumers").ok().findValuesAsText("name"))
                .doesNotContain("warehouse.copy");
    }

    /// The last 18 digits are from `printf 'acme-0190B1F2-7C3A-7D4E-9F10-123456789ABC~bestätigt' | sha256sum`.
    @Test
    void everyClientMakesNamesThatCanExpireAndGivesAStepTheSameOne() {
        play(every.of(settings), client -> {
            long before = System.currentTimeMillis();
            UUID fresh = UUID.fromString(client.call("name").asText());
            assertThat(List.of(fresh.version(), fresh.variant())).containsExactly(7, 2);
            assertThat(fresh.getMostSignificantBits() >>> 16).isBetween(before, System.currentTimeMillis());
            assertThat(client.call("name").asText()).isNotEqualTo(fresh.toString());

            assertThat(client.call("name", "acme-0190B1F2-7C3A-7D4E-9F10-123456789ABC", "bestätigt")
                            .asText())
                    .isEqualTo("acme-0190b1f2-7c3a-7d34-862f-85663133a19c");
            assertThat(client.error("name", "booking-81", "confirm")).contains("ends in a UUIDv7");
        });
    }

    /// A list gives a problem in place of what a collection has not answered in time.
    private static void awaitListed(String pattern) {
        Await.until(
                "a consumer is listed as " + pattern,
                () -> Pattern.compile(pattern)
                        .matcher(landfall("consumers", "--cluster", cluster.addresses())
                                .succeeded()
                                .out())
                        .find());
    }

    /// Its lag is also 0 while that is not known.
    private static boolean hasCaughtUp(Consumer consumer) {
        return consumer.getBehind() == 0 && consumer.getProblem().isEmpty();
    }

    /// A pause can make the client resend an order that has worked. The caller checks the effect.
    private static void order(String verb, String name) {
        Command.Result result = landfall("consumers", verb, name, "--cluster", cluster.addresses());
        if (result.exit() != 0) {
            assertThat(result.error()).containsAnyOf("perhaps by a copy of this request", "there is no consumer");
        }
    }

    private String label(DrivenClient client) {
        return orders + "-" + client.language();
    }

    private String count(String key) {
        return "add " + orders + " count/" + key + " 1 0";
    }

    private DrivenClient next(DrivenClient client) {
        return clients.get((clients.indexOf(client) + 1) % clients.size());
    }

    private Worker start(DrivenClient client, String call, String... args) {
        DrivenClient own = client.with(settings.withDeadlineMillis(DEADLINES.incrementAndGet()));
        return new Worker(own, own.driver().send(own.settings(), call, List.of(args)));
    }

    private Worker consume(DrivenClient in, DrivenClient named) {
        return start(in, "consume", label(named), capacity, label(named) + "/");
    }

    private Consumer consumer(DrivenClient client) {
        return landfall.consumers().stream()
                .filter(each -> each.getName().equals(label(client)))
                .findFirst()
                .orElse(Consumer.newBuilder().setBehind(Long.MAX_VALUE).build());
    }

    private void strand(Map<String, String> plans) {
        Stranded.bookings(
                cluster,
                orders,
                capacity,
                List.copyOf(plans.keySet()),
                (draft, id) -> draft.label(id.substring(0, id.indexOf('/'))).context(plans.getOrDefault(id, "")));
    }

    private List<String> openPartials() {
        return landfall.partials()
                .map(Outcome::id)
                .filter(id -> id.startsWith(orders))
                .sorted()
                .toList();
    }
}
