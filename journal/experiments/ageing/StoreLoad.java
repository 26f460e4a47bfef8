import io.landfall.storage.RocksStore;
import io.landfall.storage.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/// One node's share of Tidewell's traffic, straight into the store: every write, and a fifth of the lookups.
///
///     java -cp 'target/dist/lib/*' journal/experiments/ageing/StoreLoad.java FOLDER SECONDS_OF_TRAFFIC SECONDS_A_LINE
///
/// A second of traffic is 30,000 bookings. It runs as fast as it can, and prints the CPU that each booking cost.
public class StoreLoad {
    static final int GROUPS = 320;
    static final SplittableRandom random = new SplittableRandom(1);
    static final long[] clutter = new long[8 << 20];

    public static void main(String[] args) throws Exception {
        int seconds = Integer.parseInt(args[1]), line = Integer.parseInt(args[2]);
        try (RocksStore store = RocksStore.open(Path.of(args[0]), Throwable::printStackTrace)) {
            long newNanos = 0, oldNanos = 0, fresh = 0, old = 0, missed = 0;
            Map<String, Long> before = cpu();
            for (int second = 2; second <= seconds; second += 2) {
                List<CompletableFuture<?>> work = new ArrayList<>();
                for (int g = 0; g < GROUPS; g++) {
                    int group = g;
                    // 20 ledger shards, then 60 collections each of orders, capacity, invoices, tracking and holds.
                    int family = g < 20 ? -1 : (g - 20) / 60;
                    int inserts = new int[] {3000, 1000, 0, 800, 600, 400}[family + 1];
                    int updates = new int[] {0, 0, 1200, 800, 0, 0}[family + 1];
                    List<byte[]> keys = new ArrayList<>();
                    for (int i = 0; i < inserts; i++) {
                        keys.add(((family < 0 ? "" : "order/") + hex() + hex()).getBytes());
                    }
                    for (int i = 0; i < updates; i++) {
                        keys.add(("lane/" + (int) (Math.pow(random.nextDouble(), 2.5) * 27_000)).getBytes());
                    }
                    if (g % 5 == 0) {
                        List<Store.Lookup> slow = new ArrayList<>();
                        for (int i = 0; i < keys.size(); i++) {
                            // A loop does other work between lookups, which empties its processor's caches.
                            for (int k = 0; k < 64; k++) clutter[random.nextInt(clutter.length)]++;
                            long start = System.nanoTime();
                            boolean known = store.glimpse(group, keys.get(i)).known();
                            long took = System.nanoTime() - start;
                            if (i < inserts) { newNanos += took; fresh++; } else { oldNanos += took; old++; }
                            if (!known) { missed++; slow.add(new Store.Lookup(group, keys.get(i))); }
                        }
                        work.add(store.lookUp(slow));
                    }
                    byte[] noise = new byte[4096];
                    random.nextBytes(noise);
                    work.add(store.write(group, rows -> {
                        for (int i = 0; i < keys.size(); i++) {
                            int size = family < 0 ? 37 : i < inserts ? 3 : 42;
                            rows.put(Store.Table.KEYS, keys.get(i), Arrays.copyOfRange(noise, i, i + size));
                        }
                    }));
                }
                work.forEach(CompletableFuture::join);
                if (second % 8 == 0) store.flush().join(); // as often as the log is trimmed
                if (second % line == 0) {
                    Map<String, Long> now = cpu(), then = before;
                    System.out.printf("%4d s: new key %.1f us, old key %.1f us, %.1f%% off the loop; us a booking:",
                            second, newNanos / 1e3 / fresh, oldNanos / 1e3 / old, 100.0 * missed / (fresh + old));
                    System.out.printf(" glimpse %.1f", (newNanos + oldNanos) / 1e3 / (line * 30_000));
                    now.forEach((name, ticks) -> System.out.printf(
                            " %s %.1f", name, (ticks - then.getOrDefault(name, 0L)) * 1e4 / (line * 30_000)));
                    System.out.println();
                    before = now;
                    newNanos = oldNanos = fresh = old = missed = 0;
                }
            }
        }
    }

    static String hex() {
        return HexFormat.of().toHexDigits(random.nextLong());
    }

    /// Clock ticks of the store's threads, by name.
    static Map<String, Long> cpu() throws Exception {
        Map<String, Long> ticks = new TreeMap<>();
        for (var task : Path.of("/proc/self/task").toFile().listFiles()) {
            try {
                String stat = Files.readString(task.toPath().resolve("stat"));
                String name = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
                String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
                if (name.matches("store-(write|lookup)|rocksdb:(high|low)")) {
                    ticks.merge(name, Long.parseLong(fields[11]) + Long.parseLong(fields[12]), Long::sum);
                }
            } catch (java.io.IOException ended) {
            }
        }
        return ticks;
    }
}
