import io.landfall.client.AsyncLandfall;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.api.*;
import io.landfall.client.*;
import io.landfall.client.Outcome;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;

/// Reads of each kind, as fast as a cluster gives them, beside 1,000 small transactions a second from another client.
///
///     ./landfall java journal/experiments/reads/ReadLoad.java NODES CLUSTER_FOLDER [RECORDS [SECONDS_EACH]]
///
/// It prints each kind's rate, and the small transactions' p50 and p99. Every value that is read is checked. The cluster
/// must be local, because cold reads have its tables dropped from the page cache all the while.
public class ReadLoad {
    static final int COLLECTIONS = 40, LARGE = 2_000, LARGE_BYTES = 100_000, BYTES = 1_000, BATCH = 100;
    static final String run = Long.toString(System.nanoTime(), 36);
    static final AtomicLong ids = new AtomicLong(), wrong = new AtomicLong();
    static Landfall small;
    static AsyncLandfall[] readers;
    static int records, seconds;

    public static void main(String[] args) throws Exception {
        records = args.length > 2 ? Integer.parseInt(args[2]) : 1_000_000;
        seconds = args.length > 3 ? Integer.parseInt(args[3]) : 4;
        small = Landfall.connect(args[0]);
        Landfall streams = Landfall.connect(args[0]);
        readers = new AsyncLandfall[] {Landfall.connect(args[0]).async(), Landfall.connect(args[0]).async(), streams.async()};
        for (int i = 0; i < COLLECTIONS; i++) small.createCollection("c" + i);
        List<Integer> order = new ArrayList<>();
        for (int i = 0; i < records; i++) order.add(i);
        Collections.shuffle(order, new Random(1));
        order.sort(Comparator.comparingInt(i -> i % COLLECTIONS));
        int batches = records / BATCH;
        write(batches, n -> {
            int batch = n % COLLECTIONS * (batches / COLLECTIONS) + n / COLLECTIONS;
            Draft draft = new Draft();
            order.subList(batch * BATCH, (batch + 1) * BATCH).forEach(i -> draft.put(of(i), key("r", i), value(i, BYTES)));
            return draft;
        });
        write(LARGE, i -> new Draft().put(of(i), key("l", i), value(i, LARGE_BYTES)));

        IntFunction<CompletableFuture<Integer>> cached = n -> read("r", n % 20_000, BYTES), any = n -> read("r", n % records, BYTES);
        phase("warm-up", 256, cached);
        phase("none", 0, cached);
        phase("cached", 256, cached);
        phase("uniform", 256, any);
        phase("large", 32, n -> read("l", n % LARGE, LARGE_BYTES));
        phase("scan", 16, n -> reader().scan(ScanRequest.newBuilder().setCollection(of(n)).setPrefix("r")
                .setStart(key("r", n % records)).setLimit(500).build()).thenApply(page -> {
            page.getEntriesList().forEach(entry -> check(entry.getKey(), entry.getBytes(), BYTES));
            return page.getEntriesCount();
        }));
        IntFunction<CompletableFuture<Integer>> history = n -> reader().changes(ChangesRequest.newBuilder().setCollection(of(n))
                .setAfter(n / COLLECTIONS % (batches / COLLECTIONS - 5)).setLimit(5).build()).thenApply(page -> {
            page.getChangesList().forEach(change -> change.getWritesList().forEach(w -> check(w.getKey(), w.getBytes(), BYTES)));
            return page.getChangesList().stream().mapToInt(Change::getWritesCount).sum();
        });
        phase("history", 16, history);
        Process evicting = new ProcessBuilder("python3", "-c", """
                import glob, os, sys, time
                while True:
                    for name in glob.glob(sys.argv[1] + '/*/state/*.sst') + glob.glob(sys.argv[1] + '/*/state/*.blob'):
                        try: f = os.open(name, os.O_RDONLY); os.posix_fadvise(f, 0, 0, os.POSIX_FADV_DONTNEED); os.close(f)
                        except OSError: pass
                    time.sleep(0.2)""", args[1]).inheritIO().start();
        phase("cold", 256, any);
        phase("cold history", 16, history);
        evicting.destroy();
        phase("overwrite", 256, n -> {
            int i = order.get((int) (ids.incrementAndGet() * 7919 % records));
            return reader().submit(new Draft().put(of(i), key("r", i), value(i, BYTES)).build(id())).thenApply(_ -> 1);
        });
        LongAdder heard = new LongAdder();
        for (int i = 0; i < 10 * COLLECTIONS; i++) {
            String collection = of(i);
            long from = streams.read(collection, List.of("none")).getRevision();
            Thread.startVirtualThread(() -> streams.followChanges(collection, from).forEach(_ -> heard.increment()));
        }
        phase("400 streams", 0, cached);
        System.out.printf("The streams heard %d changes a second. %d answers were wrong.%n", heard.sum() / seconds, wrong.get());
        Runtime.getRuntime().halt(wrong.get() == 0 ? 0 : 1);
    }

    static void phase(String name, int window, IntFunction<CompletableFuture<Integer>> call) throws Exception {
        long start = System.nanoTime(), end = start + seconds * 1_000_000_000L;
        LongAdder done = new LongAdder(), failed = new LongAdder();
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < window; i++) threads.add(Thread.startVirtualThread(() -> {
            while (System.nanoTime() < end) {
                try { done.add(call.apply(ThreadLocalRandom.current().nextInt(1 << 30)).join()); } catch (CompletionException e) { failed.increment(); }
            }
        }));
        List<CompletableFuture<Double>> waits = new ArrayList<>();
        for (long at = start; at < end; at += 1_000_000) {
            LockSupport.parkNanos(at - System.nanoTime());
            long due = at;
            String id = id();
            int n = waits.size();
            waits.add(small.async().submit(new Draft().insert(of(n), "o/" + id, new byte[100]).add(of(n + 7), "n/" + n, 1).build(id))
                    .handle((outcome, _) -> outcome instanceof Outcome.Committed ? (System.nanoTime() - due) / 1e6 : Double.POSITIVE_INFINITY));
        }
        for (Thread thread : threads) thread.join();
        double rate = done.sum() * 1e9 / (System.nanoTime() - start);
        double[] sorted = waits.stream().mapToDouble(CompletableFuture::join).sorted().toArray();
        System.out.printf("%-12s %,9.0f values/s, %d failed; small %.1f %.1f%n", name, rate, failed.sum(), sorted[sorted.length / 2], sorted[sorted.length * 99 / 100]);
    }

    static void write(int count, IntFunction<Draft> drafts) throws Exception {
        Semaphore window = new Semaphore(32);
        for (int i = 0; i < count; i++) {
            window.acquire();
            reader().submit(drafts.apply(i).build(id())).whenComplete((outcome, _) -> {
                if (!(outcome instanceof Outcome.Committed)) wrong.incrementAndGet();
                window.release();
            });
        }
        window.acquire(32);
    }

    static CompletableFuture<Integer> read(String kind, int i, int bytes) {
        return reader().read(of(i), List.of(key(kind, i))).thenApply(answer -> check(key(kind, i), answer.getEntries(0).getBytes(), bytes));
    }

    static int check(String key, com.google.protobuf.ByteString value, int bytes) {
        if (!Arrays.equals(value.toByteArray(), value(Integer.parseInt(key.substring(1)), bytes))) wrong.incrementAndGet();
        return 1;
    }

    static byte[] value(int i, int bytes) {
        byte[] value = new byte[bytes];
        new SplittableRandom(i).nextBytes(value);
        return value;
    }

    static AsyncLandfall reader() { return readers[ThreadLocalRandom.current().nextInt(readers.length)]; }
    static String of(int i) { return "c" + i % COLLECTIONS; }
    static String key(String kind, int i) { return kind + (100_000_000 + i + "").substring(1); }
    static String id() { return run + "-" + ids.incrementAndGet(); }
}
