package io.landfall.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.storage.Store.Lookup;
import io.landfall.storage.Store.Table;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksIterator;

class RocksStoreTest {
    @TempDir
    Path folder;

    private final CompletableFuture<StoreFailure> stopped = new CompletableFuture<>();
    private RocksStore store;

    @BeforeEach
    void open() {
        store = RocksStore.open(folder, stopped::complete);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void groupsAndTablesKeepTheirOwnRowsInUnsignedOrder() {
        for (int group : new int[] {-1, 0, 1}) {
            store.write(group, rows -> {
                        rows.put(Table.KEYS, bytes("é"), bytes("high " + group));
                        rows.put(Table.KEYS, bytes("a"), bytes(""));
                        rows.put(Table.KEYS, bytes("gone"), bytes("x"));
                        rows.delete(Table.KEYS, bytes("gone"));
                        rows.put(Table.STATE, bytes("s"), bytes("state"));
                    })
                    .join();
        }
        assertThat(rows(-1)).containsExactly("STATE s=state", "KEYS a=", "KEYS é=high -1");
        assertThat(rows(0)).containsExactly("STATE s=state", "KEYS a=", "KEYS é=high 0");
        assertThat(store.lookUp(List.of(lookup(1, "é"), lookup(2, "é"), lookup(0, "a"), lookup(0, "s")))
                        .join())
                .containsExactly(bytes("high 1"), null, bytes(""), null);
    }

    @Test
    void aGlimpseIsTheLatestRowOrUnknownWhateverIsCached() {
        store.write(
                        1,
                        rows -> Stream.of("changed", "deleted")
                                .forEach(key -> rows.put(Table.KEYS, bytes(key), bytes("old"))))
                .join();
        assertThat(store.glimpse(1, bytes("changed")).row()).isEqualTo(bytes("old"));
        assertThat(store.glimpse(2, bytes("changed"))).isEqualTo(Store.Glimpse.ABSENT);
        store.flush().join();
        // Caches the old rows. The new ones then go to a file that nobody has read.
        store.lookUp(List.of(lookup(1, "changed"), lookup(1, "deleted"))).join();
        store.write(1, rows -> {
                    rows.put(Table.KEYS, bytes("changed"), bytes("overwritten"));
                    rows.delete(Table.KEYS, bytes("deleted"));
                    rows.put(Table.KEYS, bytes("changed"), bytes("new"));
                })
                .join();
        assertNoWrongGlimpse();
        store.flush().join();
        assertNoWrongGlimpse();
        crash();
        assertThat(store.glimpse(1, bytes("changed")).known()).isFalse();
        store.lookUp(List.of(lookup(1, "changed"))).join();
        assertThat(store.glimpse(1, bytes("changed")).row()).isEqualTo(bytes("new"));
    }

    private void assertNoWrongGlimpse() {
        Store.Glimpse changed = store.glimpse(1, bytes("changed"));
        assertThat(changed.row()).isEqualTo(changed.known() ? bytes("new") : null);
        assertThat(store.glimpse(1, bytes("deleted")).row()).isNull();
    }

    @Test
    void aRewriteSeesEarlierWritesAndDeletesARangeOfItsOwnGroupOnly() {
        for (int group = 1; group <= 2; group++) {
            var _ = store.write(
                    group,
                    rows -> Stream.of("a", "b", "c", "d").forEach(key -> rows.put(Table.KEYS, bytes(key), bytes("d"))));
        }
        store.rewrite(1, (rows, writer) -> {
                    writer.deleteRange(Table.KEYS, bytes("b"), requireNonNull(rows.get(Table.KEYS, bytes("a"))));
                    return true;
                })
                .join();
        store.flush().join();
        assertThat(rows(1)).containsExactly("KEYS a=d", "KEYS d=d");
        assertThat(store.glimpse(1, bytes("b")).row()).isNull();
        assertThat(rows(2)).hasSize(4);
    }

    /// A record whose sync failed can be read until the power fails, so the store must not go on from that file.
    @Test
    void everyStartWritesANewManifest() throws IOException {
        store.write(1, rows -> rows.put(Table.KEYS, bytes("k"), bytes("v"))).join();
        store.flush().join();
        for (int start = 0; start < 3; start++) {
            String before = Files.readString(folder.resolve("CURRENT"));
            crash();
            assertThat(Files.readString(folder.resolve("CURRENT"))).isNotEqualTo(before);
        }
    }

    @Test
    @Timeout(60)
    void aTaskThatHangsStaysTheOldestWhileOthersComeAndGo() {
        CompletableFuture<Boolean> began = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        var hanging = store.write(1, _ -> {
            began.complete(true);
            released.join();
        });
        try {
            began.join();
            long oldest = store.oldestTask();
            long sinceNanos = System.nanoTime();
            store.write(2, _ -> {}).join();
            store.read(2, _ -> true).join();
            long elapsedNanos = System.nanoTime() - sinceNanos;
            assertThat(store.oldestTaskNanos()).isGreaterThanOrEqualTo(elapsedNanos);
            assertThat(store.oldestTask()).isNotZero().isEqualTo(oldest);
        } finally {
            released.complete(true);
        }
        hanging.join();
        while (store.oldestTask() != 0) {
            Thread.onSpinWait();
        }
    }

    @Test
    void aReadOfManyRowsIsOnlyAsOldAsItsLatest() {
        fill(1, "v", 3);
        while (store.oldestTask() != 0) {
            Thread.onSpinWait();
        }
        List<Long> stamps = new ArrayList<>();

        store.read(1, rows -> {
                    rows.scan(Table.KEYS, new byte[0], (_, _) -> {
                        LockSupport.parkNanos(1_000);
                        return stamps.add(store.oldestTask());
                    });
                    return true;
                })
                .join();

        assertThat(stamps).hasSize(3).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSpaceOfADroppedGroupIsGivenBackThoughItSharesEveryFile(boolean afterARestart) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 3000; i++) {
            byte[] key = bytes("row " + i);
            byte[] noise = new byte[12_000];
            random.nextBytes(noise);
            store.write(i % 3 == 0 ? 2 : 1, rows -> {
                        rows.put(Table.HISTORY, key, noise);
                        rows.put(Table.KEYS, key, noise);
                    })
                    .join();
        }
        store.flush().join();
        List<String> kept = rows(2);
        store.startImport(1).finish().join();
        if (afterARestart) {
            store.flush().join();
            crash();
        }
        store.reclaim();
        crash();
        try (Stream<Path> files = Files.list(folder)) {
            assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(27_000_000);
        }
        assertThat(rows(2).equals(kept)).isTrue();
    }

    @Test
    void eachGroupsBytesAreKnownBeforeAFlushAfterItAndAfterARestart() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 400; i++) {
            byte[] key = bytes("row " + i);
            byte[] noise = new byte[10_000];
            random.nextBytes(noise);
            store.write(i % 4 == 0 ? 5 : 1, rows -> {
                        rows.put(Table.STATE, bytes("applied"), key);
                        rows.put(Table.KEYS, key, noise);
                    })
                    .join();
        }
        assertThat(store.space().unflushedBytes()).isGreaterThan(4_000_000);
        for (Runnable step : List.<Runnable>of(() -> {}, () -> store.flush().join(), this::crash)) {
            step.run();
            store.measureGroups();
            assertThat(store.bytesOf(1)).isBetween(2_700_000L, 3_300_000L);
            assertThat(store.bytesOf(5)).isBetween(900_000L, 1_100_000L);
            assertThat(store.bytesOf(2)).isZero();
        }
        assertThat(store.space().unflushedBytes()).isLessThan(100_000);
        assertThat(store.space().rewriteBytes()).as("both are in one family").isBetween(4_000_000L, 5_000_000L);
    }

    @Test
    void theSpaceOfAnAbandonedCopyIsGivenBackAfterARestart() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Store.Import copy = store.startImport(1);
        SnapshotPages pages = new SnapshotPages((table, start, rows) -> {
            for (int row = start.length == 0 ? 0 : start[0] + 1; table == Table.KEYS && row < 40; row++) {
                byte[] noise = new byte[1 << 20];
                random.nextBytes(noise);
                if (!rows.test(new byte[] {(byte) row}, noise)) {
                    return;
                }
            }
        });
        for (byte[] page = pages.next(); page.length > 0; page = pages.next()) {
            copy.add(page).join();
        }
        store.flush().join();
        assertThat(bytesOnDisk()).isGreaterThan(30_000_000);
        copy.abandon();
        store.write(1, rows -> rows.put(Table.KEYS, bytes("k"), bytes("v"))).join();
        store.flush().join();
        crash();

        store.reclaim();

        crash();
        assertThat(bytesOnDisk()).isLessThan(5_000_000);
        assertThat(rows(1)).hasSize(1);
    }

    /// The small rows that stay are many more, so counting rows would not show that most of the space is dead.
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void theSpaceOfDeletedKeysIsGivenBack(boolean asARange, boolean afterARestart) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        putKeys(1, 0, 20_000);
        store.write(
                        1,
                        rows -> IntStream.range(0, 1_000).forEach(i -> {
                            byte[] noise = new byte[12_000];
                            random.nextBytes(noise);
                            rows.put(Table.KEYS, bytes("parcel " + i), noise);
                        }))
                .join();
        store.flush().join();
        store.write(1, rows -> {
                    if (asARange) {
                        rows.deleteRange(Table.KEYS, bytes("parcel "), bytes("parcels"));
                    } else {
                        IntStream.range(0, 1_000).forEach(i -> rows.delete(Table.KEYS, bytes("parcel " + i)));
                    }
                })
                .join();
        if (afterARestart) {
            store.flush().join();
            crash();
        }
        assertThat(bytesOnDisk()).isGreaterThan(12_000_000);

        store.reclaim();

        crash();
        assertThat(bytesOnDisk()).isLessThan(2_000_000);
        assertThat(rows(1)).hasSize(20_000);
    }

    private long bytesOnDisk() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    @Test
    @Timeout(60)
    void noKeyIsTakenForAbsentWhileItsFilterIsFilledOutgrownOrReplaced() throws InterruptedException {
        store.close();
        store = RocksStore.open(folder, stopped::complete, 100_000, RocksOptions.WRITE_BUFFERS_BYTES);
        int written = putKeys(1, 0, 20_000);
        glimpseNewKeys(1);
        while (newKeysRuledOut() == 0) {
            // Ever slower, or the keys could so far outgrow the budget that no filter would rule anything out.
            Thread.sleep((written - 20_000) / 5_000);
            written = putKeys(1, written, 10);
            assertNoneAbsent(1, written - 10, written);
        }
        written = putKeys(1, written, 10);
        assertNoneAbsent(1, 0, written);

        putKeys(2, 1_000_000, 100);
        try (Store.Export export = store.export(2).join()) {
            Store.Import copy = store.startImport(1);
            pour(export, copy);
            copy.finish().join();
        }
        assertNoneAbsent(1, 1_000_000, 1_000_100);
        glimpseNewKeys(1);
        while (!store.rulesOut(1, bytes("never"))) {
            Thread.sleep(1);
        }
        assertNoneAbsent(1, 0, putKeys(1, 0, 100_000));
        assertThat(store.keyFilterBytes()).isLessThanOrEqualTo(100_000);
    }

    @Test
    @Timeout(60)
    void aCallerThatNeverSearchesIsNeverMisledAndStillGetsAFilter() throws InterruptedException {
        putKeys(1, 0, 100);
        store.flush().join();
        assertThat(store.glimpse(1, scattered(0), () -> false)).isEqualTo(Store.Glimpse.UNKNOWN);
        assertThat(store.glimpse(1, bytes("never"), () -> false)).isEqualTo(Store.Glimpse.UNKNOWN);

        for (int i = 0; i < NegativeLookupCache.WORTH_A_FILTER; i++) {
            store.glimpse(1, bytes("new " + i), () -> false);
        }
        while (!store.rulesOut(1, bytes("never"))) {
            Thread.sleep(1);
        }
        assertThat(store.glimpse(1, bytes("never"), () -> false)).isEqualTo(Store.Glimpse.ABSENT);
        assertThat(store.glimpse(1, scattered(0), () -> false)).isEqualTo(Store.Glimpse.UNKNOWN);
    }

    @Test
    @Timeout(60)
    void aGroupThatMaySoonBeLedGetsItsFilterFromWritesAlone() throws InterruptedException {
        putKeys(1, 0, 5_000);
        putKeys(2, 0, 5_000);
        store.expectLookups(1);
        putKeys(2, 5_000, NegativeLookupCache.WORTH_A_FILTER);
        int written = putKeys(1, 5_000, NegativeLookupCache.WORTH_A_FILTER);
        while (!store.rulesOut(1, bytes("never"))) {
            Thread.sleep(1);
        }
        assertNoneAbsent(1, 0, written);
        assertThat(store.rulesOut(2, bytes("never"))).isFalse();
    }

    /// The budget is ample, so the writer need never pause for the filter to be of use.
    @Test
    void noKeyIsTakenForAbsentWhileAWriterRacesItsFilterAtFullSpeed() {
        for (int group = 1; group <= 8; group++) {
            int written = putKeys(group, 0, 20_000);
            glimpseNewKeys(group);
            while (!store.rulesOut(group, bytes("never " + written))) {
                written = putKeys(group, written, 10);
                assertNoneAbsent(group, written - 10, written);
            }
            assertNoneAbsent(group, 0, putKeys(group, written, 10));
        }
    }

    @Test
    @Timeout(60)
    void aFilterStillRulesOutMostKeysAfterManyTimesItsBudgetHaveComeAndGone() throws InterruptedException {
        store.close();
        store = RocksStore.open(folder, stopped::complete, 100_000, RocksOptions.WRITE_BUFFERS_BYTES);
        glimpseNewKeys(1);
        for (int written = 0; written < 600_000 || newKeysRuledOut() < 800; ) {
            store.write(1, rows -> rows.deleteRange(Table.KEYS, bytes("key"), bytes("kez")))
                    .join();
            written = putKeys(1, written, 10_000);
            assertNoneAbsent(1, written - 10_000, written);
            // Filling gives way to writes, so it keeps up only once they slow down.
            Thread.sleep(Math.max(5, (written - 600_000) / 100));
        }
    }

    /// Of a thousand.
    private long newKeysRuledOut() {
        return IntStream.range(0, 1_000)
                .filter(i -> store.rulesOut(1, bytes("new " + i)))
                .count();
    }

    @Test
    void aWriteOfKeysThatSharePrefixesKeepsTheLastOfEach() {
        SplittableRandom random = new SplittableRandom(1);
        Map<String, String> expected = new TreeMap<>();
        store.write(1, rows -> {
                    for (int i = 0; i < 5_000; i++) {
                        StringBuilder key = new StringBuilder();
                        random.ints(random.nextInt(14), 0, 2).forEach(key::appendCodePoint);
                        rows.put(Table.KEYS, bytes(key.toString()), bytes("" + i));
                        expected.put(key.toString(), "KEYS " + key + "=" + i);
                    }
                })
                .join();
        assertThat(rows(1)).containsExactlyElementsOf(expected.values());
    }

    @Test
    void aLookupCutsARowAtNoOtherLengthThanItWasAskedFor() {
        List<Integer> sizes = List.of(10, 100, 5_000, 128 << 10, 200_000, 1 << 20, 5_000);
        store.write(1, rows -> sizes.forEach(size -> rows.put(Table.KEYS, bytes("" + size), new byte[size])))
                .join();
        for (int mostBytes : List.of(50, Integer.MAX_VALUE)) {
            var found = store.lookUp(sizes.stream()
                            .map(size -> new Lookup(1, bytes("" + size), mostBytes))
                            .toList())
                    .join();
            for (int i = 0; i < sizes.size(); i++) {
                assertThat(requireNonNull(found.get(i)).length).isIn(sizes.get(i), Math.min(sizes.get(i), mostBytes));
            }
        }
    }

    /// In no order, so that they fall on both sides of a filter's filling. Returns the next number.
    private int putKeys(int group, int from, int count) {
        store.write(
                        group,
                        rows -> IntStream.range(from, from + count)
                                .forEach(i -> rows.put(Table.KEYS, scattered(i), bytes("v"))))
                .join();
        return from + count;
    }

    private static byte[] scattered(int number) {
        return bytes("key " + Integer.reverse(number));
    }

    private void glimpseNewKeys(int group) {
        IntStream.range(0, NegativeLookupCache.WORTH_A_FILTER).forEach(i -> store.glimpse(group, bytes("new " + i)));
    }

    private void assertNoneAbsent(int group, int from, int to) {
        assertThat(IntStream.range(from, to)
                        .filter(i -> store.glimpse(group, scattered(i)).equals(Store.Glimpse.ABSENT)))
                .isEmpty();
    }

    @Test
    void aGroupsWritesApplyInOrder() {
        CompletableFuture.allOf(IntStream.range(0, 2000)
                        .mapToObj(i -> store.write(3, rows -> rows.put(Table.STATE, bytes("n"), bytes("" + i))))
                        .toArray(CompletableFuture[]::new))
                .join();
        assertThat(rows(3)).containsExactly("STATE n=1999");
    }

    @Test
    void aCrashKeepsWhatWasFlushed() {
        fill(1, "old", 10);
        List<String> flushed = rows(1);
        store.flush().join();
        fill(1, "new", 10);
        crash();
        assertThat(rows(1)).isEqualTo(flushed);
    }

    @Test
    void aTableThatFillsUpIsNeverFlushedWithoutTheOthers() {
        byte[] large = new byte[4 << 20];
        for (int i = 0; i < 40; i++) {
            byte[] count = {(byte) i};
            store.write(1, rows -> {
                        rows.put(Table.STATE, bytes("large"), large);
                        rows.put(Table.STATE, bytes("count"), count);
                        rows.put(Table.KEYS, bytes("count"), count);
                    })
                    .join();
        }
        crash();
        byte[] count = store.lookUp(List.of(lookup(1, "count"))).join().getFirst();
        assertThat(count).isNotNull();
        store.readNow(
                1, view -> assertThat(view.get(Table.STATE, bytes("count"))).isEqualTo(count));
    }

    @Test
    void noCrashKeepsAnOverwriteWithoutTheCopyThatWasMadeForIt() {
        for (int round = 0; round < 8; round++) {
            int group = round;
            fill(group, "old", 2000);
            store.flush().join();
            var written = store.write(group, rows -> {
                for (int i = 0; i < 2000; i++) {
                    rows.copyToHistory(bytes("key-" + i), bytes("was-" + i));
                    rows.put(Table.KEYS, bytes("key-" + i), bytes("new"));
                }
            });
            // The flush falls among the copies, or, in every other round, just after the first sign of the overwrite.
            Table table = round % 2 == 0 ? Table.HISTORY : Table.KEYS;
            byte[] watched = bytes(round % 2 == 0 ? "was-0" : "key-0");
            byte[] sign = bytes(round % 2 == 0 ? "old".repeat(100) : "new");
            while (!written.isDone()
                    && !store.<Boolean>readNow(group, rows -> Arrays.equals(rows.get(table, watched), sign))) {
                Thread.onSpinWait();
            }
            store.flush().join();
            crash();
            List<String> found = rows(group);
            long overwritten =
                    found.stream().filter(row -> row.endsWith("=new")).count();
            long copies =
                    found.stream().filter(row -> row.startsWith("HISTORY was-")).count();
            assertThat(overwritten == 0 || (overwritten == 2000 && copies == 2000))
                    .as("%d overwritten, and %d copies", overwritten, copies)
                    .isTrue();
        }
    }

    @Test
    void anImportReplacesTheRowsWithThoseOfTheExportsMomentDurably() {
        fill(1, "source", 2000);
        fill(2, "replaced", 3000);
        List<String> source = rows(1);
        List<String> replaced = rows(2);
        Store.Import copy = store.startImport(2);
        try (Store.Export export = store.export(1).join()) {
            fill(1, "later", 2500);
            assertThat(export.state(bytes("key-0"))).startsWith(bytes("source"));
            assertThat(pour(export, copy)).isGreaterThan(3);
        }
        assertThat(rows(2)).isEqualTo(replaced);
        copy.finish().join();
        copy.abandon();
        assertThat(rows(2)).isEqualTo(source);
        crash();
        assertThat(rows(2)).isEqualTo(source);
        assertThat(storedKeys()).isEqualTo(2500 + 2000);
    }

    @Test
    void anUnfinishedImportLeavesNothingBehind() {
        fill(1, "source", 100);
        fill(2, "kept", 5);
        List<String> kept = rows(2);
        Store.Import abandoned = store.startImport(2);
        for (Store.Import copy : List.of(abandoned, store.startImport(2))) {
            try (Store.Export export = store.export(1).join()) {
                pour(export, copy);
            }
        }
        abandoned.abandon();
        assertThatThrownBy(() -> abandoned.finish().join()).hasMessageContaining("ended");
        assertThat(storedKeys()).isEqualTo(100 + 5 + 100);
        assertThat(rows(2)).isEqualTo(kept);
        assertThat(storedKeys()).isEqualTo(100 + 5);
    }

    @Test
    void anImportWithAMalformedPageCannotFinish() {
        Store.Import copy = store.startImport(1);
        assertThatThrownBy(() ->
                        copy.add(new byte[] {1, 0, 127, 0, 0, 0, 0, 0, 0, 0}).join())
                .hasMessageContaining("malformed");
        assertThatThrownBy(() -> copy.finish().join()).hasMessageContaining("ended");
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void aFlippedBitIsFoundWithoutAnyoneReadingIt(String suffix) throws Exception {
        damageLargest(suffix);
        open();
        assertThat(stopped.get(60, TimeUnit.SECONDS).kind()).isEqualTo(StoreFailure.Kind.DAMAGED);
    }

    /// The handler ends a node. An exception that got past it would be reported as a bug of whoever looked up.
    @Test
    void whoeverMeetsAFailedStoreIsStoppedWithItsReason() {
        store.close();
        Set<Thread> stoppedThreads = ConcurrentHashMap.newKeySet();
        store = RocksStore.open(folder, _ -> stoppedThreads.add(Thread.currentThread()));
        store.write(1, rows -> rows.put(Table.KEYS, bytes("a"), bytes("1"))).join();
        assertThat(store.write(1, _ -> {
                    throw new IllegalStateException("the first failure");
                }))
                .failsWithin(60, TimeUnit.SECONDS);

        assertThatThrownBy(() -> store.glimpse(1, bytes("a"))).hasMessageContaining("the first failure");
        assertThat(stoppedThreads).contains(Thread.currentThread());
    }

    @Test
    void aFlushThatFailsIsHeardOfOnRocksDbsOwnThread() throws Exception {
        store.close();
        Path state = folder.resolve("moved away");
        store = RocksStore.open(state, failure -> {
            // RocksDB also flushes unasked, and then no thread of ours gets an error.
            if (!Thread.currentThread().getName().startsWith("store-")) {
                stopped.complete(failure);
            }
        });
        store.write(1, rows -> rows.put(Table.KEYS, bytes("a"), bytes("1"))).join();
        Files.move(state, folder.resolve("elsewhere"));
        var _ = store.flush();

        assertThat(stopped.get(10, TimeUnit.SECONDS)).hasMessageContaining(".sst");
    }

    @Test
    void aCorruptRowIsNeverTakenForAnAbsentOne() throws IOException {
        damageLargest(".sst");
        open();
        List<Lookup> all =
                IntStream.range(0, 3000).mapToObj(i -> lookup(1, "key-" + i)).toList();
        assertThatThrownBy(() -> store.lookUp(all).join()).hasMessageContaining("is damaged");
    }

    @Test
    void aCorruptRowIsNeverTakenForTheEndOfAScan() throws IOException {
        damageLargest(".sst");
        open();
        assertThatThrownBy(() -> rows(1)).hasMessageContaining("is damaged");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST", ".sst"})
    void aMissingFileIsDamage(String name) throws IOException {
        fill(1, "rows", 10);
        store.flush().join();
        store.close();
        Files.delete(largest(name));
        assertThatThrownBy(this::open)
                .isInstanceOfSatisfying(
                        StoreFailure.class, e -> assertThat(e.kind()).isEqualTo(StoreFailure.Kind.DAMAGED));
    }

    @Test
    void anUnknownFormatIsRefused() {
        store.close();
        try (Database database = new Database(folder)) {
            database.run(rocks -> rocks.put(RocksStore.FORMAT_KEY, new byte[] {99}));
            database.flush();
        }
        assertThatThrownBy(this::open).hasMessageContaining("run the version that wrote it");
    }

    @Test
    void noWriteLandsAfterOneThatFailed() {
        var _ = store.write(1, _ -> {
            throw new IllegalStateException("a bug");
        });
        assertThatThrownBy(() -> fill(1, "next", 1)).hasMessageContaining("a bug");
        assertThat(stopped).isDone();
    }

    private void crash() {
        store.close();
        open();
    }

    /// Rows of [Table#KEYS] are the largest, so the largest table file is theirs.
    private void fill(int group, String value, int count) {
        store.write(group, rows -> {
                    for (int i = 0; i < count; i++) {
                        rows.put(Table.STATE, bytes("key-" + i), bytes(value));
                        rows.put(Table.KEYS, bytes("key-" + i), bytes(value.repeat(100)));
                        rows.put(Table.HISTORY, bytes("key-" + i), bytes(value.repeat(80)));
                    }
                })
                .join();
    }

    private static int pour(Store.Export export, Store.Import copy) {
        int pages = 0;
        for (byte[] page = export.nextPage().join();
                page.length > 0;
                page = export.nextPage().join()) {
            copy.add(page).join();
            pages++;
        }
        return pages;
    }

    private List<String> rows(int group) {
        List<String> found = new ArrayList<>();
        return store.read(group, view -> {
                    for (Table table : Table.values()) {
                        view.scan(
                                table,
                                new byte[0],
                                (key, value) -> found.add(
                                        table + " " + new String(key, UTF_8) + "=" + new String(value, UTF_8)));
                    }
                    return found;
                })
                .join();
    }

    /// Flushes, counts the rows of [Table#KEYS] in every generation, and restarts.
    private int storedKeys() {
        store.flush().join();
        store.close();
        try (Database database = new Database(folder)) {
            return database.call(rocks -> {
                int count = 0;
                for (var family : database.families().of(Table.KEYS)) {
                    try (RocksIterator rows = rocks.newIterator(family)) {
                        for (rows.seekToFirst(); rows.isValid(); rows.next()) {
                            count++;
                        }
                    }
                }
                return count;
            });
        } finally {
            open();
        }
    }

    private void damageLargest(String suffix) throws IOException {
        fill(1, "value", 3000);
        store.flush().join();
        store.close();
        try (var file = new RandomAccessFile(largest(suffix).toFile(), "rw")) {
            file.seek(file.length() / 2);
            int old = file.read();
            file.seek(file.length() / 2);
            file.write(old ^ 1);
        }
    }

    private Path largest(String name) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().contains(name))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    private static Lookup lookup(int group, String key) {
        return new Lookup(group, bytes(key));
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
