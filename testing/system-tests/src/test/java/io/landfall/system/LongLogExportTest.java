package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Outcome;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LongLogExportTest {
    private static final int WRITES = 300;

    /// With this heap no checkpoint falls due, and the kept log makes its segments small.
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster(5, settings -> settings.withJvmOptions("-Xmx2g").withNodeOptions("--kept-log", "64"));

    @Test
    void aLogThatIsLongerThanTheHeapIsExportedWhole() {
        String orders = cluster.newCollection("orders");
        String document = "x".repeat(250_000);
        for (int write = 1; write <= WRITES; write++) {
            String text = write + document;
            Outcome outcome = cluster.client().transact("write-" + write, tx -> {
                tx.put(orders, "document", text);
                tx.add(orders, "count", 1);
            });
            assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        }
        String data = cluster.nodes().data(cluster.leaderOf(orders)).toString();
        CaughtUp.awaitInEveryFolder(cluster.nodes(), cluster.client());
        cluster.nodes().killAll();

        Command.Result export = Command.run(
                Map.of("LANDFALL_JAVA_OPTS", "-Xmx64m -XX:+UseSerialGC"),
                Command.LANDFALL,
                "export",
                data,
                orders,
                "--json");

        assertThat(export.succeeded().out().replace(document, "x"))
                .hasLineCount(2)
                .containsPattern("count.*\"int\":\"?" + WRITES + "\\b")
                .contains("\"" + WRITES + "x\"");
    }
}
