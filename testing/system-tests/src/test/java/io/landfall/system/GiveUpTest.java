package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Every node is killed under a running convoy, and three then lack the rows of one collection.
@SuppressWarnings("NullAway.Init")
class GiveUpTest {
    private static final String EARLY = "an early write";

    /// A pause just before the kill may end the convoy, and the nodes then hold nothing.
    private static final int MOST_STOPS = 5;

    @TempDir
    Path folder;

    private final AtomicLong confirmed = new AtomicLong();
    private LocalCluster nodes;

    @BeforeEach
    void start() {
        nodes = LocalCluster.up(
                folder.resolve("nodes"),
                TestCluster.settings(5)
                        .withLedgerShards(1)
                        .withNodeOptions("--convoys", "--tiny-log", "--steady-leaders"));
    }

    @AfterEach
    void destroyThem() {
        NodeLogs.collectAndDestroy(nodes);
    }

    @Test
    void theOthersServeAgainWithAllThatWasConfirmed() throws IOException {
        int dead;
        try (Landfall client = connect()) {
            client.createCollection("alive");
            dead = client.createCollection("dead").getId();
            Await.until(
                    "it is written",
                    () -> client.submit(new Draft().put("dead", "k", EARLY).build(TestCluster.unique("early")))
                            instanceof Outcome.Committed);
        }
        assertThat(giveUp("dead").error()).contains("'dead' is not dead");
        for (int stops = 1; !stopsWhileHolding(); stops++) {
            assertThat(stops).isLessThan(MOST_STOPS);
        }
        for (int node : List.of(0, 1, 2)) {
            StoppedNodeTest.forget(nodes.data(node), dead);
            nodes.expectDamage(node);
        }
        nodes.members().forEach(nodes::launch);
        nodes.members().forEach(nodes::start);

        Await.until("status names it", () -> status().contains("Their convoy is waiting for dead."));
        assertThat(giveUp("alive").error()).contains("nothing was given up");
        assertThat(landfall("give-up", "dead", "--cluster", addresses()).error())
                .contains("--for-good");
        Await.until("the order is taken", () -> giveUp("dead").exit() == 0);

        try (Landfall client = connect()) {
            assertThat(client.read("alive", "n").getInt()).isGreaterThanOrEqualTo(confirmed.get());
            assertThat(client.transact("afterwards", tx -> tx.put("alive", "later", 1)))
                    .isInstanceOf(Outcome.Committed.class);
        }
        Await.until("status says so", () -> status().contains("Given up for good: dead."));
        giveUp("dead").succeeded();
    }

    private boolean stopsWhileHolding() throws IOException {
        nodes.up();
        try (Landfall client = connect()) {
            long before = fused();
            for (int writer = 0; writer < 8; writer++) {
                keepAdding(client);
            }
            Await.until(
                    "transactions are fused, and no log can rebuild the collection",
                    () -> fused() > before + 200
                            && nodes.members().stream()
                                    .noneMatch(node -> StoppedNodeTest.holds(
                                            nodes.data(node).resolve("log"), EARLY)));
            nodes.killAll();
        }
        for (int node : nodes.members()) {
            Path to = folder.resolve(TestCluster.unique("export"));
            landfall("export", nodes.data(node), "alive", "--to", to).succeeded();
            if (!Files.readString(to.resolve("alive.jsonl")).contains("{\"held\":")) {
                return false;
            }
        }
        return true;
    }

    private void keepAdding(Landfall client) {
        Draft draft = new Draft().add("alive", "n", 1).put("dead", TestCluster.unique("k"), "x".repeat(1_000));
        var _ = client.async().submit(draft.build(TestCluster.unique("add"))).thenAcceptAsync(outcome -> {
            confirmed.addAndGet(outcome instanceof Outcome.Committed ? 1 : 0);
            // A closed client answers so at once, for ever.
            if (!(outcome instanceof Outcome.Pending)) {
                keepAdding(client);
            }
        });
    }

    private long fused() {
        return nodes.members().stream()
                .flatMap(node -> nodes.status(node).stream())
                .mapToLong(status -> status.getCountersOrDefault("fused", 0))
                .sum();
    }

    private Command.Result giveUp(String group) {
        return landfall("give-up", group, "--for-good", "--cluster", addresses());
    }

    private String status() {
        return landfall("status", "--cluster", addresses()).out();
    }

    private Landfall connect() {
        return Landfall.connect(nodes.addresses()).withDeadline(Await.LIMIT);
    }

    private String addresses() {
        return String.join(",", nodes.addresses());
    }
}
