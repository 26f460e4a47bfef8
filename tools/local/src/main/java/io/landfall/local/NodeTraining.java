package io.landfall.local;

import io.grpc.StatusRuntimeException;
import io.landfall.api.PreferLeadersRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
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

    /// In the cluster's folder.
    private static final String CLASS_LOG = "classes.txt";

    /// It leaves out hidden classes, whose names end with an address.
    private static final Pattern INITIALIZED = Pattern.compile("Initializing '([\\w/$]+)'");

    private static final int RECORDED = 0;

    /// It and the recorded node take turns as the convoy's leader and its deputy.
    private static final int PARTNER = 1;

    private final LocalCluster cluster;
    private final LocalSettings settings;

    private NodeTraining(Path dir) {
        // A node with one loop leads no convoy.
        settings = LocalSettings.of(5, FreePorts.base())
                .withLedgerShards(10)
                .withZones(5)
                .withNodeOptions("--share-cores", "--loops=2", "--convoys");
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
        launchWith(Stream.of(
                        RECORDED_JVM,
                        AotCache.recordingTo(recording),
                        List.of("-Xlog:class+init:file=" + CLASS_LOG + ":none:filecount=0"))
                .flatMap(List::stream)
                .toList());
        cluster.launch(RECORDED);
        launchWith(List.of("-Xmx320m", "-XX:TieredStopAtLevel=1"));
        cluster.up();

        prefer(RECORDED);
        Process load = startLoad(recording);
        pass(12);
        failAsAConvoy();
        failAsASpreadCell();
        if (!load.isAlive()) {
            throw new ClusterException("the load ended early");
        }

        listClasses(NodeCache.classesBeside(recording));
        ProcessHandle.of(cluster.node(RECORDED).pid()).ifPresent(ProcessHandle::destroy);
        pass(1);
        load.destroyForcibly();
        cluster.members().stream().filter(node -> node != RECORDED).forEach(cluster::kill);
        AotCache.awaitRecording(recording, () -> cluster.isRunning(RECORDED));
    }

    /// The recorded node hands over, follows, takes over from a dead leader and from a silent one, and is frozen.
    private void failAsAConvoy() throws InterruptedException {
        handToThePartner();
        cluster.kill(PARTNER);
        pass(2);
        cluster.start(PARTNER);
        pass(5);
        handToThePartner();
        freeze(PARTNER);
        freeze(RECORDED);
    }

    private void listClasses(Path list) throws IOException {
        Files.write(
                list,
                INITIALIZED
                        .matcher(Files.readString(cluster.dir().resolve(CLASS_LOG)))
                        .results()
                        .map(found -> found.group(1).replace('/', '.'))
                        .toList());
    }

    private void handToThePartner() throws InterruptedException {
        prefer(PARTNER);
        pass(3);
        prefer(PARTNER, RECORDED);
        pass(1);
    }

    /// No convoy runs on three nodes, and the cell is not gathered again for some time.
    private void failAsASpreadCell() throws InterruptedException {
        prefer();
        cluster.kill(PARTNER);
        cluster.kill(2);
        pass(5);
        cluster.start(PARTNER);
        cluster.start(2);
        pass(4);
        freeze(3, 4);
        freeze(RECORDED, 3);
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
