package io.landfall.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.storage.Store.Table;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The store is told that its disk has a size. Nothing enforces that, so each test asks how little was ever left.
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NearlyFullStoreTest {
    private static final long MB = 1_000_000;
    private static final int ROW_BYTES = 100_000;
    private static final long KEPT_BYTES = 8 * MB;

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    @SuppressWarnings("NullAway.Init")
    private RocksStore store;

    private final AtomicLong leastFree = new AtomicLong(Long.MAX_VALUE);
    private final List<Long> freeAtTheGuardsLooks = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> purgeHasBegun = new CompletableFuture<>();
    private final AtomicLong looksWithoutRoom = new AtomicLong();
    private volatile CompletableFuture<Void> purgeMayLook = CompletableFuture.completedFuture(null);
    private volatile long diskBytes = 10_000 * MB;

    @BeforeEach
    void open() {
        store = RocksStore.open(folder.resolve("state"), _ -> {}, 1 << 20, 64 << 20, this::size);
        store.keepFree(KEPT_BYTES, 1, true);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRoomForOneRewriteIsEnoughToDisplaceEveryRow(boolean byShortPuts) {
        List<Integer> groups = IntStream.range(0, 8).boxed().toList();
        groups.forEach(group -> fill(group, 100));
        leaveFree(KEPT_BYTES + 23 * MB);

        groups.stream()
                .map(group -> store.write(group, displacing(100, byShortPuts)))
                .toList()
                .forEach(CompletableFuture::join);

        store.flush().join();
        size();
        assertThat(leastFree.get()).isPositive();
        groups.forEach(group -> assertHistoryHas(group, 100));
    }

    @Test
    void aWriteThatDoesNotFitWaitsWithItsGroupAloneAndIsNoHungTask() {
        fill(1, 200);
        leaveFree(KEPT_BYTES + 5 * MB);

        CompletableFuture<Void> waiting = store.write(1, displacing(200, false));
        CompletableFuture<Void> behind = store.write(1, rows -> rows.put(Table.KEYS, key(0), key(0)));
        store.write(5, rows -> rows.put(Table.STATE, key(0), key(0))).join();

        while (store.oldestTask() != 0) {
            Thread.onSpinWait();
        }
        assertThat(List.of(waiting, behind)).noneMatch(CompletableFuture::isDone);
        assertThat(store.<byte[]>readNow(1, rows -> requireNonNull(rows.get(Table.KEYS, key(0)))))
                .isEqualTo(value(1, 0));
        diskBytes += 100 * MB;
        behind.join();
        assertThat(waiting).isDone();
        assertHistoryHas(1, 200);
        assertThat(store.<byte[]>readNow(1, rows -> requireNonNull(rows.get(Table.KEYS, key(0)))))
                .isEqualTo(key(0));
        assertThat(leastFree.get()).isPositive();
    }

    @Test
    void theCopiesThatACrashHasLeftNeedNoRoomAgain() {
        fill(1, 200);
        store.write(1, rows -> IntStream.range(0, 180).forEach(row -> rows.copyToHistory(key(row), key(row))))
                .join();
        leaveFree(KEPT_BYTES + 5 * MB);

        store.write(1, displacing(200, false)).join();

        assertHistoryHas(1, 200);
        assertThat(leastFree.get()).isPositive();
    }

    @Test
    void writesThatWaitEndOnceTheirCopiesAreNotNeeded() {
        fill(1, 100);
        fill(2, 100);
        leaveFree(KEPT_BYTES);
        CompletableFuture<Void> first = store.write(1, displacing(100, false));
        CompletableFuture<Void> second = store.write(2, displacing(50, false));
        CompletableFuture<Void> third = store.write(2, rows -> {
            rows.copyToHistory(key(99), key(99));
            rows.delete(Table.KEYS, key(99));
        });

        store.skipCopiesBelow(2, new byte[] {-1});
        CompletableFuture.allOf(second, third).join();
        store.startImport(2).finish().join();

        diskBytes += 2 * MB;
        first.join();
        assertHistoryHas(1, 100);
    }

    @Test
    void aDroppedGroupsSpaceComesBackThoughLessIsFreeThanIsKept() {
        fill(1, 200);
        fill(5, 10);
        leaveFree(KEPT_BYTES * 3 / 4);

        store.startImport(1).finish().join();
        store.reclaim();

        while (size().freeBytes() < 20 * MB) { // Files are deleted in the background.
            Thread.onSpinWait();
        }
    }

    /// A drop deletes a range and then the group, so its rows are counted as dead twice.
    @Test
    void aRewriteThatIsLargerThanItSeemedIsGivenUp() {
        store.keepFree(200 * MB, 1, true);
        fill(1, 2_000);
        fill(5, 2_000);
        leaveFree(55 * MB);
        store.write(1, rows -> rows.deleteRange(Table.KEYS, new byte[0], new byte[] {-1}))
                .join();
        store.startImport(1).finish().join();

        store.reclaim();

        assertThat(leastFree.get()).as("it began").isLessThan(50 * MB);
        assertThat(leastFree.get()).as("it did not write all that is live").isGreaterThan(-140 * MB);
        assertThat(usedBytes()).as("the dead rows are still there").isGreaterThan(390 * MB);
        // A busy machine may make the guard look late. What is written after that look must fit in the last 50 MB.
        long warned = freeAtTheGuardsLooks.stream()
                .filter(free -> free < 50 * MB)
                .findFirst()
                .orElseThrow();
        assertThat(warned - leastFree.get()).as("it stopped at once").isLessThan(50 * MB);
        diskBytes += 300 * MB;
        store.reclaim();
        while (usedBytes() > 210 * MB) {
            Thread.onSpinWait();
        }
    }

    @Test
    void aCopyIsSetAsideOnlyOnceItFits() throws IOException {
        fill(1, 200);
        leaveFree(KEPT_BYTES + 5 * MB);

        CompletableFuture<Void> written = store.setAside(1, new byte[0]);

        while (leastFree.get() > KEPT_BYTES + 3 * MB) {
            Thread.onSpinWait();
        }
        while (size().freeBytes() < KEPT_BYTES + 4 * MB && !written.isDone()) {
            Thread.onSpinWait();
        }
        assertThat(written).isNotDone();
        diskBytes += 100 * MB;
        written.join();
        List<byte[]> keys = new ArrayList<>();
        var _ = SetAsideFile.read(folder.resolve("set-aside/group-1.1.rows"), (_, key, _) -> keys.add(key));
        assertThat(keys).hasSize(200);
        assertThat(leastFree.get()).isPositive();
    }

    /// A node is not short of room while it has an eighth more than its largest family.
    @Test
    void aPurgeNeedsOnlyTheRoomThatIsKeptForARewrite() {
        store.keepFree(KEPT_BYTES, 1, false);
        fill(1, 400);
        store.purge().join();
        while (usedBytes() > 45 * MB) {
            Thread.onSpinWait();
        }
        leaveFree(KEPT_BYTES + 46 * MB);

        store.purge().join();

        assertThat(leastFree.get()).isPositive();
    }

    /// An open reader keeps the files of the first family on the disk, and the second needs their room.
    @Test
    void aPurgeWaitsForTheFilesThatItHasReplacedToGo() {
        fill(1, 200);
        fill(2, 200);
        leaveFree(KEPT_BYTES + 23 * MB);
        purgeMayLook = new CompletableFuture<>();
        CompletableFuture<Void> purged = store.purge();
        purgeHasBegun.join();

        store.readNow(1, rows -> {
            rows.scan(Table.KEYS, key(0), (_, _) -> {
                purgeMayLook.complete(null);
                while (looksWithoutRoom.get() < 10 && !purged.isDone()) {
                    Thread.onSpinWait();
                }
                return false;
            });
            return true;
        });

        purged.join();
        assertThat(leastFree.get()).isPositive();
    }

    @Test
    void aSweepWaitsForRoom() {
        fill(1, 10);
        leaveFree(KEPT_BYTES);
        while (store.space().freeBytes() > KEPT_BYTES + MB) {
            Thread.onSpinWait();
        }

        CompletableFuture<Void> room = store.roomToRewrite();

        assertThat(room).isNotDone();
        diskBytes += 10 * MB;
        room.join();
    }

    private DiskSize size() {
        long free = diskBytes - usedBytes();
        leastFree.accumulateAndGet(free, Math::min);
        if (Thread.currentThread().getName().equals("store-guard")) {
            freeAtTheGuardsLooks.add(free);
        }
        if (Thread.currentThread().getName().equals("store-purge")) {
            purgeHasBegun.complete(null);
            purgeMayLook.join();
            looksWithoutRoom.addAndGet(free < 20 * MB ? 1 : 0);
        }
        return new DiskSize(diskBytes, free);
    }

    private long usedBytes() {
        return Stream.of(requireNonNull(folder.toFile().listFiles()))
                .flatMap(part -> Stream.of(requireNonNull(part.listFiles())))
                .mapToLong(File::length)
                .sum();
    }

    private void leaveFree(long bytes) {
        store.flush().join();
        diskBytes = usedBytes() + bytes;
        while (store.space().totalBytes() != diskBytes) {
            Thread.onSpinWait();
        }
    }

    private void fill(int group, int count) {
        for (int i = 0; i < count; i++) {
            int row = i;
            store.write(group, rows -> rows.put(Table.KEYS, key(row), value(group, row)))
                    .join();
        }
    }

    private static Consumer<Store.Writer> displacing(int count, boolean byShortPuts) {
        return rows -> IntStream.range(0, count).forEach(row -> {
            rows.copyToHistory(key(row), key(row));
            if (byShortPuts) {
                rows.put(Table.KEYS, key(row), new byte[1]);
            } else {
                rows.delete(Table.KEYS, key(row));
            }
        });
    }

    private void assertHistoryHas(int group, int count) {
        for (int i = 0; i < count; i++) {
            int row = i;
            assertThat(store.<byte[]>readNow(group, rows -> requireNonNull(rows.get(Table.HISTORY, key(row)))))
                    .isEqualTo(value(group, row));
        }
    }

    private static byte[] key(int row) {
        return ("row " + row).getBytes(UTF_8);
    }

    private static byte[] value(int group, int row) {
        byte[] noise = new byte[ROW_BYTES];
        new SplittableRandom(10_000L * group + row).nextBytes(noise);
        return noise;
    }
}
