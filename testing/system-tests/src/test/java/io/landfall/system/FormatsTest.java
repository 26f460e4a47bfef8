package io.landfall.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.LocalCluster;
import io.landfall.storage.RocksStore;
import io.landfall.storage.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// What another release wrote is refused in words and left as it is. Taken for damage, it would be thrown away.
/// `RocksStoreTest` has the state's format, and `NettyNetworkTest` the wire's.
class FormatsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private static final int NODE = 1;
    private static final int MOST_GROUPS = 100;
    private static final int OLDEST_READ = 5;
    private static final int LATER_FORMAT = 99;

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void aDataFolderOfAnotherReleaseIsRefused() throws IOException {
        nodes.kill(NODE);
        Path identity = nodes.data(NODE).resolve("identity");
        assertRefused(identity, 0, (int) Files.size(identity) - 4);
    }

    /// The earlier build would not know the events that this one logs.
    @Test
    void aFolderOfTheFormatBeforeIsTakenOnAndRenumbered() throws IOException {
        nodes.kill(NODE);
        Path identity = nodes.data(NODE).resolve("identity");
        byte[] ours = Files.readAllBytes(identity);
        assertThat(formatOf(nodes.data(NODE))).isGreaterThan(OLDEST_READ);
        Files.write(identity, withFormat(ours, OLDEST_READ, 0, ours.length - 4));

        nodes.up();

        assertThat(identity).hasBinaryContent(ours);
        assertThat(nodes.data(NODE).resolve("set-aside")).doesNotExist();
    }

    @Test
    void aLogOfAnotherReleaseIsRefused() throws IOException {
        nodes.kill(NODE);
        try (Stream<Path> files = Files.list(nodes.data(NODE).resolve("log"))) {
            assertRefused(
                    files.filter(file -> file.toString().endsWith(".log"))
                            .sorted()
                            .findFirst()
                            .orElseThrow(),
                    4,
                    32);
        }
    }

    /// Each archive is one real node's folder. This build must read it, or refuse it by its number. That of format 4
    /// has the earlier layout of the rows. `RecordedClustersTest` has the later one.
    @ParameterizedTest
    @MethodSource("recordedFolders")
    void aFolderThatAnEarlierBuildWroteIsReadOrRefusedByItsNumber(Path archive, @TempDir Path data) throws IOException {
        Command.run(Map.of(), "tar", "-xzf", archive.toString(), "-C", data.toString())
                .succeeded();
        int format = formatOf(data);
        Command.Result export = Command.landfall("export", data, "orders", "--json");
        if (format >= OLDEST_READ) {
            assertThat(export.succeeded().out())
                    .contains("in the state", "in the log")
                    .isEqualTo(Files.readString(archive.resolveSibling(format + ".keys.jsonl")));
            assertThat(export.err()).contains("'staged' is only staged");
            String saved = savedChanges(data);
            assertThat(saved).contains("state-many", "\"rival\"");
            assertThat(Files.readString(archive.resolveSibling(format + ".changes.jsonl")))
                    .startsWith(saved);
            return;
        }
        String refusal = "has format " + format + ", .* run the version that wrote it";
        assertThat(export.error()).containsPattern(refusal);
        assertThat(Command.landfall("node", "--data", data).error()).containsPattern(refusal);
        Command.run(Map.of(), "tar", "--compare", "-zf", archive.toString(), "-C", data.toString())
                .out()
                .lines()
                .forEach(difference -> assertThat(difference).containsPattern("(Uid|Gid|Mode) differs"));
        assertThat(data.resolve("set-aside")).doesNotExist();
    }

    /// Those in the state of the one collection that has a large receipt, whose row `export` has decoded.
    private static String savedChanges(Path data) {
        List<Integer> groups;
        try (RocksStore store = RocksStore.open(data.resolve("state"), _ -> {})) {
            groups = IntStream.range(0, MOST_GROUPS)
                    .filter(group -> store.readNow(group, FormatsTest::hasLargeReceipt))
                    .boxed()
                    .toList();
            assertThat(groups).as("groups with a large receipt").hasSize(1);
            store.setAside(groups.getFirst(), new byte[0]).join();
        }
        Path rows = data.resolve("set-aside/group-" + groups.getFirst() + ".1.rows");
        return Command.landfall("set-aside", rows, "--json").succeeded().out();
    }

    private static boolean hasLargeReceipt(Store.View rows) {
        AtomicBoolean found = new AtomicBoolean();
        rows.scan(Store.Table.STATE, new byte[] {'d'}, (key, row) -> {
            found.set(key[0] == 'd' && new String(row, ISO_8859_1).contains("a large receipt"));
            return false;
        });
        return found.get();
    }

    static List<Path> recordedFolders() throws IOException {
        try (Stream<Path> files = Files.list(Command.ROOT.resolve("testing/system-tests/src/test/resources/formats"))) {
            return files.filter(file -> file.toString().endsWith(".tar.gz"))
                    .sorted()
                    .toList();
        }
    }

    private static int formatOf(Path data) throws IOException {
        return ByteBuffer.wrap(Files.readAllBytes(data.resolve("identity"))).getInt();
    }

    @Test
    void anotherVersionOfTheApiIsRefused() {
        assertThat(cluster.http(NODE).post("/v2/transactions", "{}").refused(404))
                .contains("no such route");
    }

    private static byte[] withFormat(byte[] content, int format, int formatAt, int checksumAt) {
        ByteBuffer changed = ByteBuffer.wrap(content.clone()).putInt(formatAt, format);
        CRC32C checksum = new CRC32C();
        if (formatAt > 0) {
            // The log's checksums begin with a salt, which is 0 for a header.
            checksum.update(new byte[Long.BYTES]);
        }
        checksum.update(changed.array(), 0, checksumAt);
        return changed.putInt(checksumAt, (int) checksum.getValue()).array();
    }

    private void assertRefused(Path file, int formatAt, int checksumAt) throws IOException {
        byte[] ours = Files.readAllBytes(file);
        byte[] later = withFormat(ours, LATER_FORMAT, formatAt, checksumAt);
        Files.write(file, later);

        nodes.launch(NODE);
        Await.until("it stops", () -> !nodes.isRunning(NODE));

        String log = Files.readString(Path.of(nodes.node(NODE).log()));
        assertThat(log.substring(log.lastIndexOf("--- started")))
                .containsPattern("has format 99.* run the version that wrote it")
                .doesNotContain("\tat ", "permissions");
        assertThat(file).hasBinaryContent(later);
        Files.write(file, ours);
        nodes.up();
    }
}
