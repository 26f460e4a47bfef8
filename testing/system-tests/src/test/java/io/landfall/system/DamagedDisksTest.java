package io.landfall.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.landfall.client.Draft;
import io.landfall.local.LocalCluster;
import io.landfall.local.LocalNode;
import io.landfall.local.LocalSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Damage is found and healed from peers, never served, and afterwards the node counts again.
class DamagedDisksTest {
    /// With so little log, the state is flushed early and the log alone cannot rebuild it.
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5, settings -> settings.withNodeOptions("--tiny-log"));

    private static final int VICTIM = 2;
    private static final String BOOKED = "2 pallets";

    private final LocalCluster nodes = cluster.nodes();
    private final Path data = nodes.data(VICTIM);

    @BeforeEach
    void expectDamage() {
        nodes.expectDamage(VICTIM);
    }

    @Test
    void aTornLogTailIsRepairedWithoutHelp() throws IOException {
        try (Load load = new Load(cluster, 4)) {
            nodes.kill(VICTIM);
            Path tail = newestSegment();
            byte[] torn = new byte[300];
            Arrays.fill(torn, (byte) 0x5a);
            try (var file = new RandomAccessFile(tail.toFile(), "rw")) {
                file.seek(writtenLength(tail));
                file.write(torn);
            }

            nodes.start(VICTIM);

            assertThat(latestOutput()).doesNotContain("damaged");
            verifyThatItCounts(load);
        }
    }

    @Test
    void aFlippedBitInTheLogIsHealed() throws IOException {
        keepTheVictimsLogInOneSegment();
        String marked = cluster.newCollection("marked");
        try (Load load = new Load(cluster, 4)) {
            String value = TestCluster.unique("marked");
            var _ = cluster.client().transact(value + "-id", tx -> tx.put(marked, "key", value));
            Await.until("its log has the value", () -> read(newestSegment()).contains(value));
            load.awaitMore(500);
            nodes.kill(VICTIM);
            flipBit(newestSegment(), read(newestSegment()).indexOf(value));

            nodes.start(VICTIM);

            assertThat(latestOutput()).contains("damaged");
            verifyThatItCounts(load);
        }
    }

    @Test
    void aRunningNodeFindsAndHealsFlippedBitsInItsLogAndItsIdentity() throws IOException {
        keepTheVictimsLogInOneSegment();
        Path oldest = files("log").stream()
                .filter(file -> file.toString().endsWith(".log"))
                .findFirst()
                .orElseThrow();
        String identity = read(data.resolve("identity"));

        flipBit(oldest, 20);
        flipBit(data.resolve("identity"), 7);

        Await.until("the damaged segment is gone", () -> Files.notExists(oldest));
        assertThat(read(data.resolve("identity"))).isEqualTo(identity);
        assertThat(latestOutput()).contains("is damaged").doesNotContain("is restarting");
        nodes.kill(VICTIM);
        nodes.start(VICTIM);
        assertThat(latestOutput()).doesNotContain("damaged");
    }

    @Test
    void aFlippedBitInStoredRowsIsHealedWithoutHelp() throws IOException {
        try (Load load = new Load(cluster, 4)) {
            load.awaitMore(500);
            Await.until("bookings are flushed", () -> !tablesWithBookings().isEmpty());
            nodes.kill(VICTIM);
            // In all of them, since a kill can leave tables that are no longer in use.
            for (Path table : tablesWithBookings()) {
                flipBit(table, read(table).indexOf(BOOKED));
            }

            nodes.launch(VICTIM);
            long pid = nodes.node(VICTIM).pid();
            Await.until("it sets the damage aside", () -> latestOutput().contains("set-aside"));

            assertThat(latestOutput()).contains("is damaged");
            assertThat(data.resolve("set-aside/1/state")).isNotEmptyDirectory();
            verifyThatItCounts(load);
            assertThat(nodes.node(VICTIM).pid()).isEqualTo(pid);
        }
    }

    @Test
    void aStateThatVanishesFromBesideItsLogIsCopiedBack(@TempDir Path gone) throws IOException {
        try (Load load = new Load(cluster, 4)) {
            load.awaitMore(500);
            nodes.kill(VICTIM);
            for (Path file : files("state")) {
                Files.move(file, gone.resolve(file.getFileName()));
            }

            nodes.start(VICTIM);

            verifyThatItCounts(load);
        }
    }

    @Test
    void aDamagedIdentityIsLearnedFromPeers() throws IOException {
        try (Load load = new Load(cluster, 4)) {
            nodes.kill(VICTIM);
            flipBit(data.resolve("identity"), 7);

            nodes.start(VICTIM);

            verifyThatItCounts(load);
            assertThat(cluster.status(VICTIM).getSelf().getId()).isEqualTo(VICTIM);
        }
    }

    @Test
    void aFullDiskStopsTheNodeWithAClearMessageAndLosesNothing() throws Exception {
        nodes.kill(VICTIM);
        nodes.wipe(VICTIM);
        Files.createDirectories(data);
        assumeTrue(
                succeeds("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", data.toString()),
                "this user may not mount a small file system");
        try (Load load = new Load(cluster, 4)) {
            nodes.start(VICTIM);
            cluster.awaitFullStrength();
            Path ballast = data.resolve("ballast");

            Await.until("it stops", () -> fill(ballast) && !nodes.isRunning(VICTIM));

            assertThat(latestOutput()).containsIgnoringCase("free some space");
            load.awaitMore(200);
            Files.delete(ballast);
            nodes.start(VICTIM);
            verifyThatItCounts(load);
        } finally {
            nodes.kill(VICTIM);
            assertThat(succeeds("umount", data.toString())).isTrue();
        }
    }

    @Test
    void aSalvageWithoutRoomWaitsForItInsteadOfFillingTheDisk() throws Exception {
        nodes.kill(VICTIM);
        nodes.wipe(VICTIM);
        Files.createDirectories(data);
        assumeTrue(
                succeeds("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", data.toString()),
                "this user may not mount a small file system");
        try (Load load = new Load(cluster, 4)) {
            nodes.start(VICTIM);
            load.awaitMore(500);
            Await.until("bookings are flushed", () -> !tablesWithBookings().isEmpty());
            nodes.kill(VICTIM);
            Files.createFile(data.resolve("damaged"));
            Path ballast = data.resolve("ballast");
            assertThat(fill(ballast)).isTrue();

            nodes.launch(VICTIM);
            Await.until(
                    "it says what it needs",
                    () -> latestOutput().contains("MiB of free space") || !nodes.isRunning(VICTIM));
            Await.during("it waits", Duration.ofSeconds(2), () -> nodes.isRunning(VICTIM));

            Files.delete(ballast);
            verifyThatItCounts(load);
            assertThat(data.resolve("set-aside/1/state")).isNotEmptyDirectory();
        } finally {
            nodes.kill(VICTIM);
            assertThat(succeeds("umount", data.toString())).isTrue();
        }
    }

    /// The disk answers EIO, as a real one does, near the start of each of the state's tables or the log's segments.
    @ParameterizedTest
    @CsvSource({"state, .sst", "log, .log"})
    void aSectorThatCannotBeReadIsHealedLikeAnyDamage(String folder, String suffix, @TempDir Path temp)
            throws IOException {
        try (Load load = new Load(cluster, 4)) {
            load.awaitMore(500);
            Await.until("bookings are flushed", () -> !tablesWithBookings().isEmpty());
            nodes.kill(VICTIM);
            List<Path> bad = files(folder).stream()
                    .filter(file -> file.toString().endsWith(suffix))
                    .toList();

            try (Command node = startWithBadSectors(bad, Map.of("BAD_OFFSET", "10"), temp)) {
                Await.until(
                        "it finds the damage",
                        () -> node.errorsSoFar().contains("is damaged")
                                || !node.process().isAlive());
                assertThat(node.errorsSoFar()).contains("is damaged").doesNotContain("is stopping");
                cluster.awaitFullStrength();
                load.awaitMore(200);
                assertThat(node.process().isAlive()).isTrue();
            }
            nodes.start(VICTIM);
            verifyThatItCounts(load);
        }
    }

    /// The sector lies among rows that no start reads. When the running node checks that file, it reads well, so the
    /// error seems to have passed each time.
    @Test
    void aSectorThatFailsAgainAfterARestartIsDamage(@TempDir Path temp) throws IOException {
        String bulk = cluster.newCollection("bulk");
        Random random = new Random(1);
        // The newest may be unfinished, and a start would delete it unread.
        Await.until("there are two large tables", () -> {
            Draft rows = new Draft();
            for (int row = 0; row < 3000; row++) {
                byte[] value = new byte[200];
                random.nextBytes(value);
                rows.put(bulk, Long.toHexString(random.nextLong()), value);
            }
            cluster.client().submit(rows.build(TestCluster.unique("bulk")));
            return largeTables().size() >= 2;
        });
        nodes.kill(VICTIM);

        Map<String, String> sector = Map.of("BAD_OFFSET", "20000", "BAD_CALLER", "rocksdb");
        try (Command node = startWithBadSectors(largeTables(), sector, temp)) {
            Await.until(
                    "it sets the state aside",
                    () -> node.errorsSoFar().contains("The old state is now in")
                            || !node.process().isAlive());
            assertThat(node.errorsSoFar()).doesNotContain("is stopping");
            cluster.awaitFullStrength();
            assertThat(node.process().isAlive()).isTrue();
        }
    }

    private List<Path> largeTables() {
        return files("state").stream()
                .filter(file ->
                        file.toString().endsWith(".sst") && file.toFile().length() > 500_000)
                .toList();
    }

    /// @param sector the settings of `bad-sector.c`
    private Command startWithBadSectors(List<Path> files, Map<String, String> sector, Path temp) throws IOException {
        String shim = Shim.compile("bad-sector", temp);
        StringJoiner inodes = new StringJoiner(",", ",", ",");
        for (Path file : files) {
            // The link keeps a new file from getting this inode.
            Files.createLink(temp.resolve(file.getFileName()), file);
            inodes.add(Files.getAttribute(file, "unix:ino").toString());
        }
        Map<String, String> environment = new HashMap<>(sector);
        environment.put("LD_PRELOAD", shim);
        environment.put("BAD_INODES", inodes.toString());
        environment.put("LANDFALL_NODE_JAVA_OPTS", Command.SMALL_JVM);
        LocalNode victim = nodes.node(VICTIM);
        return new Command(
                environment,
                List.of(
                        Command.LANDFALL,
                        "node",
                        "--data",
                        victim.data(),
                        "--api",
                        victim.api(),
                        "--peer",
                        victim.peer(),
                        "--tiny-log"));
    }

    /// Leaves the victim as one of a bare majority, and checks its own copy too.
    private void verifyThatItCounts(Load load) {
        nodes.awaitServing(VICTIM);
        cluster.awaitFullStrength();
        nodes.kill(0);
        nodes.kill(4);
        load.awaitMore(200);
        load.verify();
    }

    private String latestOutput() {
        String output = read(Path.of(nodes.node(VICTIM).log()));
        return output.substring(output.lastIndexOf("--- started"));
    }

    private List<Path> tablesWithBookings() {
        return files("state").stream()
                .filter(file -> file.toString().endsWith(".sst") && read(file).contains(BOOKED))
                .toList();
    }

    private List<Path> files(String folder) {
        try (Stream<Path> files = Files.list(data.resolve(folder))) {
            return files.filter(Files::isRegularFile).sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Until its next start. A tiny log would soon trim the record that the test means to damage.
    private void keepTheVictimsLogInOneSegment() {
        LocalSettings usual = nodes.settings();
        nodes.setSettings(usual.withNodeOptions("--kept-log", "1024"));
        nodes.kill(VICTIM);
        nodes.up();
        nodes.setSettings(usual);
    }

    /// The folder also holds spare files, which are no part of the log.
    private Path newestSegment() {
        return files("log").stream()
                .filter(file -> file.toString().endsWith(".log"))
                .toList()
                .getLast();
    }

    /// Leaves out a long run of zeros at the end, which is space claimed in advance.
    private static int writtenLength(Path file) {
        String content = read(file);
        int length = content.length();
        while (length > 0 && content.charAt(length - 1) == 0) {
            length--;
        }
        return Math.min(content.length(), length + 64);
    }

    /// One character for each byte. Empty if the running node has just deleted the file.
    private static String read(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException e) {
            return "";
        }
    }

    private static void flipBit(Path path, long at) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(at);
            int old = file.read();
            file.seek(at);
            file.write(old ^ 1);
        }
    }

    /// Returns true once the disk is full.
    private static boolean fill(Path ballast) {
        try (OutputStream out = Files.newOutputStream(ballast, CREATE, APPEND)) {
            byte[] block = new byte[64 << 10];
            while (true) {
                out.write(block);
            }
        } catch (IOException e) {
            return true;
        }
    }

    private static boolean succeeds(String... command) throws InterruptedException {
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException e) {
            return false;
        }
    }
}
