package io.landfall.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.storage.Store.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/// A read that fails for a moment is no damage. RocksDB's reads really fail here: for that moment its descriptors stand
/// for a folder.
@EnabledOnOs(OS.LINUX)
class FalteringDiskTest {
    private static final int GROUP = 1;
    private static final int ROWS = 5_000;

    @TempDir
    Path root;

    private Path state;
    private final List<StoreFailure> failures = new CopyOnWriteArrayList<>();
    private CompletableFuture<Void> recovered = CompletableFuture.completedFuture(null);

    @BeforeEach
    void fill() throws IOException {
        state = root.toRealPath().resolve("state");
        try (RocksStore store = RocksStore.open(state, failures::add)) {
            store.write(GROUP, rows -> {
                        rows.put(Table.STATE, key(0), value(0));
                        IntStream.range(0, ROWS).forEach(row -> rows.put(Table.KEYS, key(row), value(row)));
                    })
                    .join();
            store.flush().join();
        }
    }

    @AfterEach
    void awaitTheDisk() {
        recovered.join();
    }

    @Test
    void aLookupIsTriedAgain() {
        try (RocksStore store = RocksStore.open(state, failures::add)) {
            falter();
            byte[] row = store.readNow(GROUP, view -> view.get(Table.KEYS, key(ROWS / 2)));
            assertThat(row).isEqualTo(value(ROWS / 2));
            recovered.join();
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void aScanGoesOnWhereItWasAndShowsEachRowOnce() {
        List<Integer> seen = new ArrayList<>();
        try (RocksStore store = RocksStore.open(state, failures::add)) {
            store.readNow(GROUP, view -> {
                view.scan(Table.KEYS, new byte[0], (key, _) -> {
                    if (seen.size() == 10) {
                        falter();
                    }
                    return seen.add(ByteBuffer.wrap(key).getInt());
                });
                return true;
            });
            recovered.join();
        }
        assertThat(seen).isEqualTo(IntStream.range(0, ROWS).boxed().toList());
        assertThat(failures).isEmpty();
    }

    @Test
    void aSalvageGivesNoGroupUp() {
        try (RocksStore into = RocksStore.open(root.resolve("new"), failures::add)) {
            List<Integer> saved = Salvage.copy(state, into, _ -> {
                falter();
                return true;
            });
            assertThat(saved).containsExactly(GROUP);
        }
    }

    @Test
    void aStoreOpensOnceItsFilesCanBeRead() throws IOException {
        Path manifest = state.resolve(Files.readString(state.resolve("CURRENT")).strip());
        Files.move(manifest, root.resolve("manifest"));
        Path link = Files.createSymbolicLink(manifest, root);
        soon(() -> {
            try {
                Files.move(root.resolve("manifest"), link, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        RocksStore.open(state, failures::add).close();
    }

    @Test
    void aFailedCompactionIsDamageOnlyIfItsFileStaysUnreadable() throws IOException {
        try (Database database = new Database(state)) {
            database.onFailure(failures::add);
            Runnable recover = failReads();
            assertThatThrownBy(() -> database.run(rocks -> compactAll(rocks, database)))
                    .isInstanceOf(StoreFailure.class);
            recover.run();
        }
        assertThat(failures).isNotEmpty().allMatch(StoreFailure::hasPassed);

        for (Path file : list(state)) {
            if (file.toString().endsWith(".sst")) {
                Files.delete(file);
                Files.createDirectory(file);
            }
        }
        assertThat(failures.getFirst().hasPassed()).isFalse();
    }

    private static void compactAll(RocksDB rocks, Database database) throws RocksDBException {
        try (var options = new CompactRangeOptions()
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce)) {
            rocks.compactRange(database.families().of(Table.KEYS, GROUP), null, null, options);
        }
    }

    private void falter() {
        soon(failReads());
    }

    private void soon(Runnable recover) {
        recovered = CompletableFuture.runAsync(recover, CompletableFuture.delayedExecutor(300, MILLISECONDS));
    }

    /// Returns what lets them succeed again.
    private Runnable failReads() {
        Map<Integer, Integer> originals = new HashMap<>();
        for (Path descriptor : list(Path.of("/proc/self/fd"))) {
            if (isATable(descriptor)) {
                originals.put(Integer.parseInt(descriptor.getFileName().toString()), 0);
            }
        }
        assertThat(originals).isNotEmpty();
        originals.replaceAll((descriptor, _) -> libc("dup", descriptor));
        try (Arena arena = Arena.ofConfined()) {
            int folder = libc("open", arena.allocateFrom(root.toString()), 0);
            originals.keySet().forEach(descriptor -> libc("dup2", folder, descriptor));
            libc("close", folder);
        }
        return () -> originals.forEach((descriptor, original) -> {
            libc("dup2", original, descriptor);
            libc("close", original);
        });
    }

    private boolean isATable(Path descriptor) {
        try {
            Path file = Files.readSymbolicLink(descriptor);
            return file.startsWith(state) && file.toString().endsWith(".sst");
        } catch (IOException _) {
            return false;
        }
    }

    @SuppressWarnings("restricted")
    private static int libc(String function, Object... arguments) {
        MemoryLayout[] types = Arrays.stream(arguments)
                .map(argument -> argument instanceof Integer ? JAVA_INT : ADDRESS)
                .toArray(MemoryLayout[]::new);
        Linker linker = Linker.nativeLinker();
        try {
            return (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(function), FunctionDescriptor.of(JAVA_INT, types))
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new LinkageError(function, e);
        }
    }

    private static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] key(int row) {
        return ByteBuffer.allocate(4).putInt(row).array();
    }

    private static byte[] value(int row) {
        byte[] value = new byte[200];
        new Random(row).nextBytes(value);
        return value;
    }
}
