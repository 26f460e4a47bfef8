package io.landfall.system;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The ahead-of-time cache of a node, as the launcher makes and uses it.
class TrainedNodesTest {
    private static final String NOTICE = "training this build";
    private static final String SMALL_NODE = "-Xmx512m -XX:ActiveProcessorCount=2";

    @TempDir
    Path temp;

    @Test
    void nodesStartWithoutTrainingAndUseItsResultUnlessItIsDamaged() throws IOException {
        Path dir = temp.resolve("cluster");
        Path cache = temp.resolve("the cache");
        landfall(cache, "cluster", "up", "--dir", dir, "--base-port", FreePorts.base())
                .succeeded();
        LocalCluster nodes = LocalCluster.open(dir);
        try {
            landfall(cache, "cluster", "down", "--dir", dir).succeeded();
            assertThat(cache).doesNotExist();

            assertThat(landfall(cache, "train").succeeded().err()).contains(NOTICE);
            assertThat(landfall(cache, "train").succeeded().err()).doesNotContain(NOTICE);
            landfall(cache, "cluster", "up", "--dir", dir).succeeded();
            Path file = onlyLargeFileIn(cache);
            assertThat(nodes.members()).allMatch(node -> hasMapped(nodes, node, file));
            assertThat(nodes.members())
                    .as("the file has no machine code, which another processor might not run")
                    .allSatisfy(node -> assertThat(
                                    temp.resolve("code-" + nodes.node(node).pid()))
                            .content()
                            .contains("AOT Code Cache is empty"));
            assertThat(ProcessHandle.allProcesses()
                            .map(process -> process.info().commandLine()))
                    .as("what the training left running")
                    .noneMatch(line -> line.orElse("").contains(file.resolveSibling("training") + "/"));

            landfall(cache, "cluster", "down", "--dir", dir).succeeded();
            assertThat(landfall(cache, "node", "--help").succeeded().out()).contains("Usage");
            assertThat(landfall(cache, "torture", "--scenario=crashes", "--seconds=10", "--rate=100")
                            .succeeded()
                            .err())
                    .doesNotContain(NOTICE);

            try (FileChannel damaged = FileChannel.open(file, WRITE)) {
                for (long at = 1 << 20; at < damaged.size(); at += 1 << 20) {
                    damaged.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5, 6, 7, 8}), at);
                }
            }
            assertThat(landfall(cache, "cluster", "up", "--dir", dir)
                            .succeeded()
                            .err())
                    .doesNotContain(NOTICE);
            assertThat(nodes.members()).noneMatch(node -> hasMapped(nodes, node, file));
        } finally {
            NodeLogs.collectAndDestroy(nodes);
        }
    }

    @Test
    void aTrainingWhoseProcessGroupIsKilledLeavesNoNode() throws IOException {
        Path cache = temp.resolve("cache");
        ProcessBuilder builder = new ProcessBuilder("setsid", Command.LANDFALL, "train");
        builder.environment().put("LANDFALL_CACHE", cache.toString());
        Process train = builder.redirectError(Redirect.DISCARD)
                .redirectOutput(Redirect.DISCARD)
                .start();
        try {
            Await.until("the training's nodes run", () -> nodesIn(cache) == 5);
        } finally {
            Command.run(Map.of(), "sh", "-c", "kill -s KILL -- -" + train.pid()).succeeded();
        }

        Await.until("they have ended", () -> nodesIn(cache) == 0);
        Await.until("their trainer has ended", () -> commandLines().noneMatch(line -> line.contains(cache.toString())));
    }

    @Test
    void aNodeOfItsOwnListensWithoutTraining() throws IOException, InterruptedException {
        Path cache = temp.resolve("cache");
        String api = "127.0.0.1:" + FreePorts.base();
        ProcessBuilder builder = new ProcessBuilder(
                Command.LANDFALL, "node", "--data", temp.resolve("data").toString(), "--api", api, "--share-cores");
        builder.environment().put("LANDFALL_CACHE", cache.toString());
        builder.environment().put("LANDFALL_NODE_JAVA_OPTS", SMALL_NODE);
        Path output = temp.resolve("node.log");
        Process node = builder.redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            Await.until(
                    "it listens",
                    () -> Command.run(Map.of(), "curl", "-sf", api + "/livez").exit() == 0);
        } finally {
            node.destroyForcibly().waitFor();
        }

        assertThat(cache).doesNotExist();
    }

    @Test
    void trainingSaysSoIfTheCacheCannotBeWritten() throws IOException {
        Path cache = Files.createFile(temp.resolve("a-file")).resolve("cache");

        assertThat(landfall(cache, "train").error()).contains("a-file");
    }

    private static long nodesIn(Path cache) {
        return commandLines()
                .filter(line -> line.contains(cache.toString()) && line.contains("/training/"))
                .count();
    }

    private static Stream<String> commandLines() {
        return ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream());
    }

    private static Path onlyLargeFileIn(Path cache) throws IOException {
        try (Stream<Path> files = Files.walk(cache)) {
            List<Path> large =
                    files.filter(file -> file.toFile().length() > 1 << 20).toList();
            assertThat(large).hasSize(1);
            return large.getFirst();
        }
    }

    private static boolean hasMapped(LocalCluster nodes, int node, Path file) {
        return Command.run(Map.of(), "cat", "/proc/" + nodes.node(node).pid() + "/maps")
                .succeeded()
                .out()
                .contains(file.toString());
    }

    private Command.Result landfall(Path cache, Object... arguments) {
        String codeLog = " -Xlog:aot+codecache+init:file=" + temp.resolve("code-%p");
        return Command.run(
                Map.of("LANDFALL_CACHE", cache.toString(), "LANDFALL_NODE_JAVA_OPTS", SMALL_NODE + codeLog),
                Stream.concat(Stream.of(Command.LANDFALL), Stream.of(arguments).map(String::valueOf))
                        .toArray(String[]::new));
    }
}
