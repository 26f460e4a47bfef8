package io.landfall.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.grpc.Status;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.local.LocalCluster;
import io.landfall.replication.log.FileSharedLog;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Real nodes on small file systems, which an application tries to fill.
class SmallDisksTest {
    private static final int NODES = 5;
    private static final int DISK_MIB = 160;

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    private final List<Path> mounts = new ArrayList<>();
    private final List<AutoCloseable> open = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private int writes;

    @AfterEach
    void cleanUp() throws Exception {
        for (AutoCloseable each : open.reversed()) {
            each.close();
        }
        for (Path mount : mounts) {
            assertThat(succeeds("umount", mount.toString())).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesAreRefusedBeforeAnyNodeStopsAndComeBackAfterADrop(boolean shareOneDisk) throws Exception {
        if (shareOneDisk) {
            mount(folder, NODES * DISK_MIB);
        }
        LocalCluster nodes = create();
        for (int node = 0; node < NODES && !shareOneDisk; node++) {
            mount(nodes.data(node), DISK_MIB);
        }
        Landfall client = start(nodes);
        client.transact("before", tx -> tx.put("small", "kept", 1).put("small", "gone", 2));

        LandfallException refusal = catchThrowableOfType(LandfallException.class, () -> write(client, 2 * DISK_MIB));

        assertThat(refusal.code()).isEqualTo(Status.Code.FAILED_PRECONDITION);
        assertThat(refusal.isDiskFull()).isTrue();
        assertThat(writes).as("halves of a MiB that were taken").isGreaterThan(DISK_MIB / 5);
        Runnable write = () -> writeOnce(client);
        Await.until("it stays full", () -> isRefused(write) && staysRefused(write));
        Http http = new Http(nodes.addresses().getFirst());
        String put = """
                {"id": "late", "parts": [{"collection": "small", "actions": [{"put": {"key": "late", "int": "3"}}]}]}""";
        assertThat(http.submit(put).refused(507)).contains("too full");
        assertThat(http.get("/metrics").body()).contains("landfall_disk_refusing_writes 1");
        assertThat(client.read("small", "kept").getInt()).isEqualTo(1);
        client.transact("tidy", tx -> tx.delete("small", "gone"));

        assertThat(client.dropCollection("large")).isTrue();

        Await.until("writes come back", () -> http.submit(put).code() == 200);
        Await.until("that has landed", () -> client.read("small", "late").getInt() == 3);
        assertThat(IntStream.range(0, NODES)).allMatch(nodes::isRunning);
    }

    /// Four collections, so that the room for merging is a quarter of the data.
    @Test
    void deletingEverythingNearFullStopsNoNode() throws Exception {
        LocalCluster nodes = create();
        for (int node = 0; node < NODES; node++) {
            mount(nodes.data(node), DISK_MIB);
        }
        Landfall client = start(nodes);
        List<String> names = List.of("a", "b", "c", "d");
        names.forEach(client::createCollection);
        byte[] noise = new byte[100_000];
        random.nextBytes(noise);
        Runnable write = () -> {
            String name = "w" + writes++;
            client.transact(name, tx -> names.forEach(collection -> tx.put(collection, "k/" + name, noise)));
        };
        Await.until("it stays full", () -> {
            while (!isRefused(write)) {
                assertThat(writes).isLessThan(10 * DISK_MIB);
            }
            return staysRefused(write);
        });

        Http http = new Http(nodes.addresses().getFirst());
        String delete = names.stream()
                .map(name -> "{\"collection\": \"" + name + "\", \"deleteRanges\": [{\"prefix\": \"k/\"}]}")
                .collect(joining(", ", "{\"id\": \"all\", \"parts\": [", "]}"));
        Await.until("the delete is taken", () -> http.submit(delete).code() == 200);

        Await.until(
                "every node has saved it",
                () -> nodes.addresses().stream()
                        .map(Http::new)
                        .allMatch(node -> names.stream().allMatch(name -> isEmptyAt(node, name))));
        assertThat(client.erase("a", List.of("k/"))).isZero();
        assertThat(IntStream.range(0, NODES)).allMatch(nodes::isRunning);
    }

    @Test
    void oneSmallDiskStopsNeitherItsNodeNorTheWrites() throws Exception {
        LocalCluster nodes = create();
        mount(nodes.data(2), 64);
        Landfall client = start(nodes);

        write(client, 96);

        assertThat(nodes.isRunning(2)).isTrue();
        Await.until(
                "it says so",
                () -> nodes.status(2)
                        .filter(status -> status.getDisk().getNearlyFull())
                        .isPresent());
        assertThat(succeeds("mount", "-o", "remount,size=512m", nodes.data(2).toString()))
                .isTrue();
        Await.until("it has caught up", () -> nodes.health().failuresTolerated() == 2);
        assertThat(nodes.isRunning(2)).isTrue();
    }

    @Test
    void aFileSystemThatReportsNoSizeIsNotFull() throws Exception {
        mount(folder, 0);
        assertThat(folder.toFile().getTotalSpace()).isZero();
        LocalCluster nodes = create();

        write(start(nodes), 2);

        assertThat(nodes.status(0).orElseThrow().getDisk().getNearlyFull()).isFalse();
    }

    @Test
    void aLogOnASmallDiskCanBeTrimmedLongBeforeItFillsIt() throws Exception {
        mount(folder, 32);
        FileSharedLog log = FileSharedLog.openAlone(folder.resolve("log"), 1L << 30);
        open.add(log);
        log.replay((_, _) -> {});
        for (int i = 0; i < 16; i++) {
            CompletableFuture<Long> durable = new CompletableFuture<>();
            log.append(Unpooled.wrappedBuffer(new byte[512 << 10]), durable::complete);
            durable.join();
        }

        log.trim(log.end());

        assertThat(log.end() - log.start()).isLessThan(2 << 20);
    }

    private LocalCluster create() {
        LocalCluster nodes =
                LocalCluster.create(folder, TestCluster.settings(NODES).withNodeOptions("--tiny-log"));
        open.add(nodes::killAll);
        return nodes;
    }

    private Landfall start(LocalCluster nodes) {
        nodes.up();
        Landfall client = Landfall.connect(nodes.addresses()).withDeadline(Await.LIMIT);
        open.add(client);
        List.of("small", "large").forEach(client::createCollection);
        return client;
    }

    private void write(Landfall client, int mebibytes) {
        for (int i = 0; i < 2 * mebibytes; i++) {
            writeOnce(client);
        }
    }

    private void writeOnce(Landfall client) {
        byte[] noise = new byte[100_000];
        random.nextBytes(noise);
        String name = "w" + writes++;
        client.transact(name, tx -> IntStream.range(0, 5).forEach(key -> tx.put("large", name + "/" + key, noise)));
    }

    private static boolean isEmptyAt(Http node, String collection) {
        Http.Reply page = node.post("/v1/collections/" + collection + "/scan", "{\"local\": true, \"limit\": 1}");
        return page.code() == 200 && Http.json(page.body()).path("entries").isEmpty();
    }

    private static boolean isRefused(Runnable write) {
        try {
            write.run();
            return false;
        } catch (LandfallException e) {
            return e.isDiskFull();
        }
    }

    /// A flush or a trim may give a little room back after the first refusal.
    private static boolean staysRefused(Runnable write) {
        long end = System.nanoTime() + 8_000_000_000L;
        while (System.nanoTime() < end) {
            if (!isRefused(write)) {
                return false;
            }
        }
        return true;
    }

    private void mount(Path point, int mebibytes) throws IOException, InterruptedException {
        Files.createDirectories(point);
        boolean isMounted =
                succeeds("mount", "-t", "tmpfs", "-o", "size=" + mebibytes + "m,mode=700", "tmpfs", point.toString());
        boolean mustRun = System.getenv("CI") != null && "root".equals(System.getProperty("user.name"));
        assumeTrue(isMounted || mustRun, "this user may not mount a small file system");
        assertThat(isMounted).as("a tmpfs was mounted").isTrue();
        mounts.add(point);
    }

    private static boolean succeeds(String... command) throws InterruptedException {
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException e) {
            return false;
        }
    }
}
