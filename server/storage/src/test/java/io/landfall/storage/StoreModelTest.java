package io.landfall.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.storage.Store.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Holds the real store to a plain model, while many groups write at once and the process is killed. For a longer run,
/// give `-Dkills=200`.
class StoreModelTest {
    private static final int GROUPS = 8;
    private static final String FLUSHED = "flushed ";

    @Test
    void everyReadMatchesTheModelAndAKillLeavesEachGroupAtOneOfItsWritesSinceTheLastFlush(@TempDir Path folder)
            throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        String flushed = "0,".repeat(GROUPS);
        for (int kill = 0; kill < Integer.getInteger("kills", 6); kill++) {
            // The small heap makes RocksDB's buffers small, so that it flushes by itself too.
            Process writers = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx64m",
                            "--enable-native-access=ALL-UNNAMED",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Writers.class.getName(),
                            folder.toString(),
                            flushed)
                    .redirectErrorStream(true)
                    .start();
            try {
                List<String> said = new ArrayList<>();
                int wanted = random.nextInt(3, 12);
                List<String> flushes = writers.inputReader()
                        .lines()
                        .peek(said::add)
                        .filter(line -> line.startsWith(FLUSHED))
                        .limit(wanted)
                        .toList();
                assertThat(flushes).as(() -> String.join("\n", said)).hasSize(wanted);
                flushed = flushes.getLast().substring(FLUSHED.length());
                Thread.sleep(random.nextBoolean() ? 0 : random.nextInt(300));
                assertThat(writers.isAlive())
                        .as("it has found nothing wrong since")
                        .isTrue();
            } finally {
                writers.destroyForcibly().waitFor();
            }
        }
    }

    /// Ends at the first thing that is wrong.
    static final class Writers {
        public static void main(String[] arguments) throws InterruptedException {
            Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> end(thrown));
            Store store = RocksStore.open(Path.of(arguments[0]), Writers::end, 1 << 20, 4 << 20);
            String[] flushed = arguments[1].split(",", 0);
            List<Group> groups = IntStream.range(0, GROUPS)
                    .mapToObj(id -> new Group(store, id, Integer.parseInt(flushed[id])))
                    .toList();
            groups.forEach(group -> Thread.ofPlatform().start(group::work));
            while (true) {
                Thread.sleep(150);
                String finished =
                        groups.stream().map(group -> group.applied + ",").collect(Collectors.joining());
                store.flush().join();
                System.out.println(FLUSHED + finished);
            }
        }

        /// Its output ends first, since a halt can wait for RocksDB's threads.
        private static void end(Throwable thrown) {
            thrown.printStackTrace();
            System.out.close();
            System.err.close();
            Runtime.getRuntime().halt(1);
        }
    }

    /// Each write follows from its number, so a new process can work out what the rows must be.
    private static final class Group {
        private final Store store;
        private final int id;
        /// A key starts with its table.
        private final NavigableMap<String, String> model = new TreeMap<>();

        volatile int applied;

        Group(Store store, int id, int flushed) {
            this.store = store;
            this.id = id;
            applied = Integer.parseInt(rows(false).getOrDefault(Table.STATE + "applied", "0"));
            assertThat(applied).as("the writes of group " + id).isGreaterThanOrEqualTo(flushed);
            IntStream.rangeClosed(1, applied).forEach(number -> write(number, new PendingWrite()));
            assertRows(false);
        }

        void work() {
            SplittableRandom random = new SplittableRandom(id);
            while (true) {
                int number = applied + 1;
                store.write(id, rows -> write(number, rows)).join();
                applied = number;
                for (int look = 0; look < 20; look++) {
                    assertKey(anyKey(random), look == 0);
                }
                if (random.nextInt(20) == 0) {
                    assertRows(random.nextBoolean());
                }
                // Some column families then have no rows between two flushes.
                LockSupport.parkNanos(id % 4 == 3 ? 200_000_000 : 0);
            }
        }

        private void write(int number, Store.Writer rows) {
            SplittableRandom random = new SplittableRandom((long) number * GROUPS + id);
            if (number % 50 == 0) {
                String start = anyKey(random);
                deleteRange(Table.KEYS, start, start + "9", rows);
            }
            for (int left = number % 50 == 0 ? 0 : 10; left > 0; left--) {
                String key = anyKey(random);
                if (random.nextBoolean()) {
                    model.remove(Table.KEYS + key);
                    rows.delete(Table.KEYS, bytes(key));
                } else {
                    put(Table.KEYS, key, (number + ",").repeat(random.nextInt(1, 100)), rows);
                }
            }
            for (int row = 0; row < 60; row++) {
                put(Table.HISTORY, historyKey(number) + row, (number + ",").repeat(row == 0 ? 100 : 1), rows);
                if (row == 30 && number % 4 == 0) {
                    deleteRange(Table.HISTORY, historyKey(number - 12), historyKey(number - 8), rows);
                }
            }
            put(Table.STATE, "applied", String.valueOf(number), rows);
        }

        private void put(Table table, String key, String value, Store.Writer rows) {
            model.put(table + key, value);
            rows.put(table, bytes(key), bytes(value));
        }

        private void deleteRange(Table table, String start, String end, Store.Writer rows) {
            model.subMap(table + start, table + end).clear();
            rows.deleteRange(table, bytes(start), bytes(end));
        }

        private void assertKey(String key, boolean alsoByLookup) {
            String expected = model.getOrDefault(Table.KEYS + key, "absent");
            Store.Glimpse glimpse = store.glimpse(id, bytes(key));
            if (glimpse.known()) {
                assertThat(text(glimpse.row())).isEqualTo(expected);
            }
            if (alsoByLookup) {
                assertThat(text(store.lookUp(List.of(new Store.Lookup(id, bytes(key))))
                                .join()
                                .getFirst()))
                        .isEqualTo(expected);
            }
        }

        private void assertRows(boolean backwards) {
            assertThat(rows(backwards).equals(model))
                    .as("group %d matches after write %d", id, applied)
                    .isTrue();
        }

        private Map<String, String> rows(boolean backwards) {
            return store.readNow(id, view -> {
                Map<String, String> rows = new TreeMap<>();
                for (Table table : Table.values()) {
                    BiPredicate<byte[], byte[]> visitor = (key, row) -> rows.put(table + text(key), text(row)) == null;
                    if (backwards) {
                        view.scanBack(table, new byte[0], bytes("~"), visitor);
                    } else {
                        view.scan(table, new byte[0], visitor);
                    }
                }
                return rows;
            });
        }
    }

    private static String anyKey(SplittableRandom random) {
        return "key " + random.nextInt(1_000);
    }

    private static String historyKey(int number) {
        return (200_000_000 + number) + "/";
    }

    private static byte[] bytes(String text) {
        return text.getBytes(ISO_8859_1);
    }

    private static String text(byte @Nullable [] bytes) {
        return bytes == null ? "absent" : new String(bytes, ISO_8859_1);
    }
}
