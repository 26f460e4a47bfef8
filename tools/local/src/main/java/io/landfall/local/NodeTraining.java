package io.landfall.local;

import io.grpc.StatusRuntimeException;
import io.landfall.api.PreferLeadersRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/// Runs five small nodes under load, and makes them fail in the common ways, while the JVM of one records what it does.
public final class NodeTraining {
    static final List<String> SMALL_JVM = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1");

    /// Only under G1 does a cache get the objects that make starts quick. The other collectors can then read it.
    private static final List<String> RECORDED_JVM = List.of("-Xmx512m", "-XX:+UseG1GC", "-XX:TieredStopAtLevel=4");

    private static final int RECORDED = 0;

    private final LocalCluster cluster;
    private final LocalSettings settings;

    private NodeTraining(Path dir) {
        // With two loops, work also crosses threads.
        settings = LocalSettings.of(5, FreePorts.base())
                .withLedgerShards(10)
                .withZones(5)
                .withNodeOptions("--share-cores", "--loops=2");
        cluster = LocalCluster.create(dir, settings);
    }

    /// The nodes of a training that was killed outright are still running.
    static void destroyLeftovers(Path recording) {
        if (LocalCluster.exists(folderOf(recording))) {
            LocalCluster.open(folderOf(recording)).destroy();
        }
    }

    private static Path folderOf(Path recording) {
        return recording.resolveSibling("training");
    }

    static List<String> recordedFlags() {
        return NodeJvm.onThisMachine(5).flags(RECORDED_JVM);
    }

    /// @param args the recording to write
    public static void main(String[] args) throws IOException, InterruptedException {
        Path recording = Path.of(args[0]);
        destroyLeftovers(recording);
        NodeTraining training = new NodeTraining(folderOf(recording));
        Runtime.getRuntime().addShutdownHook(new Thread(training::end));
        Thread.ofPlatform().daemon().start(NodeTraining::exitWithTheCaller);
        training.record(recording);
        System.exit(0);
    }

    private static void exitWithTheCaller() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // The caller is gone all the same.
        }
        System.exit(1);
    }

    private void end() {
        cluster.destroy();
        ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    }

    private void record(Path recording) throws IOException, InterruptedException {
        launchWith(Stream.concat(RECORDED_JVM.stream(), AotCache.recordingTo(recording).stream())
                .toList());
        cluster.launch(RECORDED);
        launchWith(List.of("-Xmx320m", "-XX:TieredStopAtLevel=1"));
        cluster.up();

        Process load = startLoad(recording);
        pass(12);
        handOverAndBack();
        failInPairs();
        if (!load.isAlive()) {
            throw new ClusterException("the load ended early");
        }

        ProcessHandle.of(cluster.node(RECORDED).pid()).ifPresent(ProcessHandle::destroy);
        pass(1);
        load.destroyForcibly();
        cluster.members().stream().filter(node -> node != RECORDED).forEach(cluster::kill);
        AotCache.awaitRecording(recording, () -> cluster.isRunning(RECORDED));
    }

    private void handOverAndBack() throws InterruptedException {
        prefer(1, 2, 3, 4);
        pass(3);
        prefer();
        pass(5);
    }

    /// The recorded node takes over from dead leaders and from silent ones, feeds them afterwards, and is frozen.
    private void failInPairs() throws InterruptedException {
        Stream.of(1, 2).forEach(cluster::kill);
        pass(5);
        Stream.of(1, 2).forEach(cluster::start);
        pass(8);
        freeze(3, 4);
        freeze(RECORDED, 3);
        pass(5);
    }

    private void prefer(Integer... nodes) {
        var zones = PreferLeadersRequest.newBuilder();
        Stream.of(nodes).forEach(node -> zones.addZones("zone-" + node));
        var _ = Poll.until(Duration.ofSeconds(30), () -> {
            try {
                var _ = cluster.admin(RECORDED).preferLeaders(zones.build());
                return true;
            } catch (StatusRuntimeException whileTheDirectoryElects) {
                return false;
            }
        });
    }

    private void launchWith(List<String> jvmOptions) {
        cluster.setSettings(settings.withJvmOptions(jvmOptions.toArray(String[]::new)));
    }

    /// A fixed number of callers keeps any machine busy, and overloads none.
    private Process startLoad(Path recording) throws IOException {
        return new AotCache(recording, SMALL_JVM)
                .java(List.of(
                        "io.landfall.cli.Main",
                        "bench",
                        "--cluster=" + String.join(",", cluster.addresses()),
                        "--collections=50",
                        "--clients=100",
                        "--seconds=300"))
                .redirectOutput(Redirect.INHERIT)
                .redirectError(Redirect.INHERIT)
                .start();
    }

    private void freeze(Integer... nodes) throws InterruptedException {
        Stream.of(nodes).forEach(cluster::pause);
        pass(2);
        Stream.of(nodes).forEach(cluster::resume);
        pass(3);
    }

    private static void pass(int seconds) throws InterruptedException {
        TimeUnit.SECONDS.sleep(seconds);
    }
}
