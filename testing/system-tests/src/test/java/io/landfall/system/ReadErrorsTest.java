package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.LocalCluster;
import io.landfall.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Reads fail for a while under most nodes, and no byte is damaged.
class ReadErrorsTest {
    /// With so little log, the state is flushed early and the log alone cannot rebuild it.
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5, settings -> settings.withNodeOptions("--tiny-log"));

    private final LocalCluster nodes = cluster.nodes();
    private final String orders = cluster.newCollection("orders");
    private final List<Command> sick = new ArrayList<>();

    @AfterEach
    void killTheSick() {
        sick.forEach(Command::close);
        sick.clear();
    }

    @Test
    void nodesWaitForDisksThatFailEveryRead(@TempDir Path temp) throws IOException {
        writeAndKill(List.of(2, 3, 4));
        Path failing = Files.createFile(temp.resolve("failing"));

        startUntil("fails every read", List.of(2, 3, 4), failing);
        Files.delete(failing);

        assertThatItServes();
        assertThat(sick).noneMatch(node -> node.errorsSoFar().contains("set-aside"));
    }

    @Test
    void statesThatAllFiveHaveSetAsideAreExportedAndTakenUpAgain(@TempDir Path temp) throws IOException {
        write(nodes.members());
        // A listing needs every share of the last block in its own folder.
        CaughtUp.awaitInEveryFolder(nodes, cluster.client());
        kill(nodes.members());
        Path failing = Files.writeString(temp.resolve("failing"), "bad sectors");
        startUntil("This is node", nodes.members(), failing);
        assertThat(sick).allMatch(node -> node.errorsSoFar().contains("0 groups were intact"));
        killTheSick();

        assertThat(landfall("export", nodes.data(0), orders).succeeded().out()).contains("in the state");

        startUntil("This is node", nodes.members(), failing);
        Files.delete(failing);
        assertThatItServes();
    }

    @ParameterizedTest
    @CsvSource({"read, */log/0*.log", "open, */log/0*.log", "rename, */log/0*.log", "read, */identity"})
    void threeNodesKeepFilesThatAloneFail(String call, String paths, @TempDir Path temp) throws IOException {
        writeAndKill(List.of(2, 3, 4));
        Path failing = Files.createFile(temp.resolve("failing"));

        start(List.of(2, 3, 4), failingFiles(failing, call, paths));
        Await.until(
                "each has run out of quick retries",
                () -> sick.stream()
                        .map(Command::errorsSoFar)
                        .allMatch(Pattern.compile("keeps its data|damaged").asPredicate()));
        Await.during(
                "no copy is offered",
                Duration.ofSeconds(4),
                () -> sick.stream().noneMatch(node -> node.errorsSoFar().contains("damaged")));
        Files.delete(failing);

        assertThatItServes();
    }

    @Test
    void aLoneNodeWhoseIdentityNeverReadsIsRestored(@TempDir Path temp) throws IOException {
        writeAndKill(List.of(2));
        Path failing = Files.createFile(temp.resolve("failing"));

        start(List.of(2), failingFiles(failing, "read", "*/identity"));

        awaitSaying("This is node 2");
        assertThatItServes();
    }

    @Test
    void anIdentityThatCannotBeLookedForIsNotTakenToBeAbsent(@TempDir Path temp) throws IOException {
        writeAndKill(List.of(2));

        start(List.of(2), failingFiles(Files.createFile(temp.resolve("failing")), "stat", "*/identity"));

        Command node = sick.getFirst();
        Await.until(
                "it decides",
                () -> Pattern.compile("is empty|cannot use")
                        .matcher(node.errorsSoFar())
                        .find());
        assertThat(node.errorsSoFar()).contains("identity: Input/output error").doesNotContain("is empty");
    }

    private static Map<String, String> failingFiles(Path failing, String call, String paths) {
        return Map.of(
                "LD_PRELOAD",
                Shim.compile("failing-files", failing.resolveSibling(".")),
                "FAILING",
                failing.toString(),
                "FAILING_CALL",
                call,
                "FAILING_PATHS",
                paths,
                "LANDFALL_NODE_JAVA_OPTS",
                Command.SMALL_JVM);
    }

    private void writeAndKill(List<Integer> some) {
        write(some);
        kill(some);
    }

    private void write(List<Integer> some) {
        put("first", "in the state");
        for (int node : some) {
            long before = cluster.status(node).getCountersOrDefault("checkpoints", 0);
            Await.until("node " + node + " has trimmed that from its log", () -> {
                put("filler", "x".repeat(20_000));
                return cluster.status(node).getCountersOrDefault("checkpoints", 0) > before + 2;
            });
        }
        put("last", "in the log");
    }

    private void kill(List<Integer> some) {
        some.forEach(nodes::expectDamage);
        some.forEach(nodes::kill);
    }

    private void put(String key, String text) {
        var _ = cluster.client().transact(TestCluster.unique(key), tx -> tx.put(orders, key, text));
    }

    private void startUntil(String said, List<Integer> some, Path failing) {
        Map<String, String> environment = Map.of(
                "LD_PRELOAD", Shim.compile("failing-reads", failing.resolveSibling(".")),
                "FAILING", failing.toString(),
                "LANDFALL_NODE_JAVA_OPTS", Command.SMALL_JVM);
        start(some, environment);
        awaitSaying(said);
    }

    private void start(List<Integer> some, Map<String, String> environment) {
        for (int index : some) {
            LocalNode node = nodes.node(index);
            sick.add(new Command(
                    environment,
                    List.of(
                            Command.LANDFALL,
                            "node",
                            "--tiny-log",
                            "--data=" + node.data(),
                            "--api=" + node.api(),
                            "--peer=" + node.peer())));
        }
    }

    private void awaitSaying(String said) {
        sick.forEach(
                node -> Await.until("it says: " + said, () -> node.errorsSoFar().contains(said)));
    }

    private void assertThatItServes() {
        nodes.members().forEach(cluster::status);
        cluster.awaitFullStrength();
        assertThat(cluster.client().read(orders, "first").getText()).isEqualTo("in the state");
        assertThat(cluster.client().read(orders, "last").getText()).isEqualTo("in the log");
    }
}
