package io.landfall.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.storage.Store.Lookup;
import io.landfall.storage.Store.Table;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The buffers here are so small that they often overflow, alone and together.
class WriteBuffersTest {
    private static final long BUFFER_BYTES = 2 << 20;
    private static final int GROUPS = 100;
    private static final int KEYS = 30;
    private static final byte[] APPLIED = bytes("applied");

    @TempDir
    Path folder;

    private final SplittableRandom random = new SplittableRandom(1);
    private RocksStore store;

    /// For each group, its rows after each of its writes. A key starts with its table.
    private final List<List<NavigableMap<String, String>>> moments = new ArrayList<>();

    @BeforeEach
    void open() {
        store = RocksStore.open(folder, _ -> {}, 1 << 20, BUFFER_BYTES);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void aGroupThatFallsQuietGivesUpItsIndex() {
        store.write(1, rows -> rows.put(Table.KEYS, bytes("key"), bytes("value")))
                .join();
        assertThat(text(store.glimpse(1, bytes("key")).row())).isEqualTo("value");
        store.flush().join();
        assertThat(store.indexesBufferOf(1)).isTrue();

        store.flush().join();
        assertThat(store.indexesBufferOf(1)).isFalse();
        assertThat(text(store.lookUp(List.of(new Store.Lookup(1, bytes("key"), 100)))
                        .join()
                        .getFirst()))
                .isEqualTo("value");
    }

    @Test
    void aSharedFlushKeepsTheWriteOfEachWhoAskedForIt() {
        List<CompletableFuture<Void>> flushes = new ArrayList<>();
        for (int group = 0; group < GROUPS; group++) {
            store.write(group, rows -> rows.put(Table.STATE, APPLIED, bytes("1")))
                    .join();
            flushes.add(store.flush());
        }
        flushes.forEach(CompletableFuture::join);
        close();
        open();
        for (int group = 0; group < GROUPS; group++) {
            assertThat(store.<String>readNow(group, rows -> "" + text(rows.get(Table.STATE, APPLIED))))
                    .isEqualTo("1");
        }
    }

    @Test
    void readsSeeEveryWriteAndACrashLeavesEachGroupAsOneOfItsWritesDid() {
        for (int group = 0; group < GROUPS; group++) {
            moments.add(new ArrayList<>(List.of(new TreeMap<>())));
        }
        for (int round = 0; round < 4; round++) {
            writeAndRead(2_000);
            int[] flushed = moments.stream().mapToInt(all -> all.size() - 1).toArray();
            CompletableFuture<Void> flush = store.flush();
            writeAndRead(500);
            flush.join();
            // RocksDB also flushes by itself, and then lacks whatever is still buffered.
            writeAndRead(2_000);
            store.flushRocksDbAlone();
            close();
            open();

            int setBack = 0;
            for (int group = 0; group < GROUPS; group++) {
                List<NavigableMap<String, String>> all = moments.get(group);
                Map<String, String> found = rows(group);
                int applied = Integer.parseInt(found.getOrDefault(Table.STATE + " applied", "0"));
                assertThat(applied).isGreaterThanOrEqualTo(flushed[group]);
                assertThat(found).isEqualTo(all.get(applied));
                setBack += applied < all.size() - 1 ? 1 : 0;
                all.subList(applied + 1, all.size()).clear();
            }
            assertThat(setBack).as("groups that lost buffered writes").isPositive();
        }
    }

    private void writeAndRead(int writes) {
        for (int i = 0; i < writes; i++) {
            int group = random.nextInt(random.nextBoolean() ? 3 : GROUPS);
            write(group);
            NavigableMap<String, String> rows = moments.get(group).getLast();
            String key = anyKey();
            String expected = rows.getOrDefault(Table.KEYS + " " + key, "absent");
            Store.Glimpse glimpse = group % 2 == 0 ? store.glimpse(group, bytes(key)) : Store.Glimpse.UNKNOWN;
            if (glimpse.known()) {
                assertThat(text(glimpse.row())).isEqualTo(expected);
            }
            if (random.nextInt(10) == 0) {
                assertThat(text(lookUp(group, bytes(key)))).isEqualTo(expected);
            } else if (random.nextInt(50) == 0) {
                assertThat(rows(group)).isEqualTo(rows);
            }
        }
    }

    private void write(int group) {
        List<NavigableMap<String, String>> all = moments.get(group);
        NavigableMap<String, String> rows = new TreeMap<>(all.getLast());
        List<Consumer<Store.Writer>> changes = new ArrayList<>();
        if (random.nextInt(20) == 0) {
            Table table = anyTable();
            String start = anyKey();
            rows.subMap(table + " " + start, table + " " + start + "5").clear();
            changes.add(writer -> writer.deleteRange(table, bytes(start), bytes(start + "5")));
        } else {
            for (int left = random.nextInt(6); left > 0; left--) {
                Table table = anyTable();
                String key = anyKey();
                if (random.nextInt(4) == 0) {
                    rows.remove(table + " " + key);
                    changes.add(writer -> writer.delete(table, bytes(key)));
                } else {
                    String value = (all.size() + ",").repeat(random.nextInt(random.nextInt(30) == 0 ? 9_000 : 200));
                    rows.put(table + " " + key, value);
                    changes.add(writer -> writer.put(table, bytes(key), bytes(value)));
                }
            }
        }
        String applied = String.valueOf(all.size());
        rows.put(Table.STATE + " applied", applied);
        changes.add(writer -> writer.put(Table.STATE, APPLIED, bytes(applied)));
        all.add(rows);
        store.write(group, writer -> changes.forEach(change -> change.accept(writer)))
                .join();
    }

    /// RocksDB inserts in another way when several threads write at once. See `journal/bugs/shared-insert-hint.md`.
    @Test
    void groupsThatPruneAndAppendTheirHistoriesAtOnceLoseNoRow() {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            IntStream.range(0, 4)
                    .mapToObj(group -> CompletableFuture.runAsync(() -> pruneAndAppend(group), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void pruneAndAppend(int group) {
        for (int round = 2_000; round < 2_400; round++) {
            String prefix = round + "/";
            byte[] pruned = bytes((round - 1) + "/");
            List<String> keys =
                    IntStream.range(100, 600).mapToObj(row -> prefix + row).toList();
            store.write(group, rows -> {
                        for (String key : keys) {
                            rows.put(Table.HISTORY, bytes(key), bytes("commit"));
                            if (key.endsWith("/300")) {
                                rows.deleteRange(Table.HISTORY, pruned, bytes(prefix));
                            }
                        }
                    })
                    .join();
            assertThat(List.copyOf(rows(group).keySet()))
                    .isEqualTo(keys.stream().map(key -> "HISTORY " + key).toList());
        }
    }

    @Test
    void aLookupNeverMissesAWriteThatIsOnItsWayToRocksDb() {
        AtomicInteger written = new AtomicInteger();
        byte[] key = bytes("count");
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            for (int count = 1; count <= 20_000; count++) {
                byte[] row = ByteBuffer.allocate(1_000).putInt(count).array();
                store.write(1, rows -> rows.put(Table.KEYS, key, row)).join();
                written.set(count);
                if (count % 7 == 0) {
                    var _ = store.read(1, _ -> true);
                }
            }
        });
        for (int turn = 0; !writing.isDone(); turn++) {
            int least = written.get();
            Store.Glimpse found = turn % 8 == 0 ? new Store.Glimpse(true, lookUp(1, key)) : store.glimpse(1, key);
            if (found.known()) {
                assertThat(
                                found.row() == null
                                        ? 0
                                        : ByteBuffer.wrap(found.row()).getInt())
                        .isGreaterThanOrEqualTo(least);
            }
        }
        writing.join();
    }

    @Test
    void keysWhoseHashesCollideAreToldApart() {
        Map<Integer, String> byHash = new HashMap<>();
        List<String> twins = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "key " + number)
                .map(key -> List.of(
                        byHash.computeIfAbsent((int) KeyFilter.hash(bytes(key), 0, key.length()), _ -> key), key))
                .filter(pair -> !pair.getFirst().equals(pair.getLast()))
                .findFirst()
                .orElseThrow();
        for (String key : twins) {
            assertThat(lookUp(1, bytes(key))).isNull();
            store.write(1, rows -> rows.put(Table.KEYS, bytes(key), bytes(key))).join();
        }
        twins.forEach(key -> assertThat(text(lookUp(1, bytes(key)))).isEqualTo(key));
    }

    @Test
    void anImportReplacesWhatIsStillBuffered() {
        store.write(1, rows -> rows.put(Table.KEYS, bytes("old"), bytes("old"))).join();
        store.startImport(1).finish().join();
        assertThat(lookUp(1, bytes("old"))).isNull();
        assertThat(rows(1)).isEmpty();
    }

    private byte @Nullable [] lookUp(int group, byte[] key) {
        return store.lookUp(List.of(new Lookup(group, key))).join().getFirst();
    }

    private Map<String, String> rows(int group) {
        return store.readNow(group, view -> {
            Map<String, String> rows = new TreeMap<>();
            for (Table table : Table.values()) {
                view.scan(table, new byte[0], (key, value) -> rows.put(table + " " + text(key), text(value)) == null);
            }
            return rows;
        });
    }

    private Table anyTable() {
        return Table.values()[random.nextInt(Table.values().length)];
    }

    private String anyKey() {
        return "key " + random.nextInt(KEYS);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(ISO_8859_1);
    }

    private static String text(byte @Nullable [] bytes) {
        return bytes == null ? "absent" : new String(bytes, ISO_8859_1);
    }
}
