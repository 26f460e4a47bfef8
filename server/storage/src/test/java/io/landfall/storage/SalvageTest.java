package io.landfall.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.landfall.storage.Store.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Damage costs only the groups that it touches, and what is given up is kept.
class SalvageTest {
    private static final List<Integer> GROUPS = List.of(0, 1, 2, 300, Integer.MAX_VALUE);
    private static final int ROWS = 300;

    @TempDir
    Path root;

    private Path intact;
    private int trials;

    /// Each row is written twice, in different files, so that a file which is skipped shows as a stale row.
    @BeforeEach
    void fill() {
        intact = root.resolve("state");
        try (RocksStore store = RocksStore.open(intact, _ -> {})) {
            store.startImport(2).finish().join();
            for (String age : List.of("old", "new")) {
                for (int group : GROUPS) {
                    store.write(group, rows -> write(rows, group, age)).join();
                }
                store.flush().join();
            }
        }
    }

    @Test
    void aBadByteInOneGroupsRowsLeavesTheOthers() throws IOException {
        for (String marker : List.of("new KEYS 1 150 ", "new STATE 1 150 ")) {
            Path damaged = copyOfTheStore();
            for (Path file : files(damaged)) {
                flip(file, Files.readString(file, ISO_8859_1).indexOf(marker));
            }
            assertThat(salvage(damaged)).containsExactly(0, 2, 300, Integer.MAX_VALUE);
        }
    }

    @Test
    void noDamageToAnyFileYieldsAGroupWithMissingOrStaleRows() throws IOException {
        Random random = new Random(1);
        for (Path original : files(intact)) {
            if (!original.toString().matches(".*\\.(sst|blob)") || Files.size(original) == 0) {
                continue;
            }
            Path without = copyOfTheStore();
            Files.delete(without.resolve(original.getFileName()));
            var _ = salvage(without);
            for (long at : List.of(random.nextLong(Files.size(original)), Files.size(original) - 60)) {
                Path damaged = copyOfTheStore();
                flip(damaged.resolve(original.getFileName()), (int) at);
                var _ = salvage(damaged);
            }
        }
    }

    @Test
    void aManifestThatHasLostItsEndCostsNoFile() throws IOException {
        Path damaged = copyOfTheStore();
        Path manifest =
                damaged.resolve(Files.readString(damaged.resolve("CURRENT")).strip());
        flip(manifest, (int) Files.size(manifest) - 3);
        List<Path> before = files(damaged);
        assertThatThrownBy(() -> RocksStore.open(damaged, _ -> {}).close()).hasMessageContaining("is damaged");
        assertThat(files(damaged)).containsAll(before);
    }

    @Test
    void aCopyThatIsSetAsideHoldsEveryRowAndReplacesNoEarlierOne() throws IOException {
        try (RocksStore store = RocksStore.open(intact, _ -> {})) {
            store.setAside(1, new byte[] {7}).join();
            store.startImport(1).finish().join();
            store.setAside(1, new byte[] {8}).join();

            Path first = root.resolve("set-aside/group-1.1.rows");
            store.write(5, rows -> assertThat(read(first, rows)).containsExactly(7))
                    .join();
            assertThat(rows(store, 5)).isEqualTo(expected(1));
            assertThat(root.resolve("set-aside/group-1.2.rows")).exists();
        }
    }

    @Test
    void aCopyThatWasSetAsideShowsNoRowOnceAnyByteHasChangedOrIsMissing() throws IOException {
        Path folder = root.resolve("aside");
        SetAsideFile.write(
                folder,
                7,
                new byte[] {1, 2},
                new SnapshotPages((_, _, rows) -> {
                    var _ = rows.test(new byte[3], new byte[5]);
                }),
                _ -> true);
        Path file = folder.resolve("group-7.1.rows");
        byte[] content = Files.readAllBytes(file);
        assertThat(SetAsideFile.read(file, (_, _, _) -> {})).containsExactly(1, 2);
        for (int at = 0; at < content.length; at++) {
            byte[] damaged = content.clone();
            damaged[at] = (byte) (content[at] == 0 ? 1 : 0);
            for (byte[] spoiled : List.of(damaged, Arrays.copyOf(content, at))) {
                Files.write(file, spoiled);
                assertThatThrownBy(() -> SetAsideFile.read(file, (_, _, _) -> fail("a row was shown")))
                        .isInstanceOf(IOException.class);
            }
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
                .isEqualTo("rwx------");
    }

    /// Returns the groups that were copied, after checking that those are exact and that the others are empty.
    private List<Integer> salvage(Path damaged) {
        try (RocksStore store = RocksStore.open(root.resolve("new-" + trials++), _ -> {})) {
            List<Integer> copied = Salvage.copy(damaged, store);
            for (int group : GROUPS) {
                assertThat(rows(store, group)).isEqualTo(copied.contains(group) ? expected(group) : List.of());
            }
            return copied;
        }
    }

    private static void write(Store.Writer rows, int group, String age) {
        for (Table table : Table.values()) {
            for (int row = 0; row < ROWS; row++) {
                rows.put(
                        table,
                        "%04d".formatted(row).getBytes(ISO_8859_1),
                        value(age, table, group, row).getBytes(ISO_8859_1));
            }
        }
    }

    private static String value(String age, Table table, int group, int row) {
        return age + " " + table + " " + group + " " + row + " " + "x".repeat(300);
    }

    private static List<String> expected(int group) {
        List<String> values = new ArrayList<>();
        for (Table table : Table.values()) {
            for (int row = 0; row < ROWS; row++) {
                values.add(value("new", table, group, row));
            }
        }
        return values;
    }

    private static List<String> rows(Store store, int group) {
        return store.readNow(group, view -> {
            List<String> values = new ArrayList<>();
            for (Table table : Table.values()) {
                view.scan(table, new byte[0], (_, value) -> values.add(new String(value, ISO_8859_1)));
            }
            return values;
        });
    }

    private static byte[] read(Path file, Store.Writer rows) {
        try {
            return SetAsideFile.read(file, rows::put);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private Path copyOfTheStore() throws IOException {
        Path copy = Files.createDirectory(root.resolve("damaged-" + trials++));
        for (Path file : files(intact)) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        return copy;
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    private static void flip(Path file, int at) throws IOException {
        if (at >= 0) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[at] ^= 1;
            Files.write(file, bytes);
        }
    }
}
