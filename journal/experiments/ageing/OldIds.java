import io.landfall.bench.traffic.Arrivals;
import io.landfall.bench.traffic.Small;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.client.Settings;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/// Looks up IDs that `landfall bench --workload small --seed SEED` committed among its first 15 million, each once.
///
///     java -cp 'target/dist/lib/*' journal/experiments/ageing/OldIds.java HOST:PORT,… SEED RATE SECONDS
///
/// It is open-loop: a wait counts from when the lookup was due. Unknown IDs warm the client up first.
public class OldIds {
    public static void main(String[] args) throws Exception {
        int rate = Integer.parseInt(args[2]), count = rate * Integer.parseInt(args[3]);
        Small traffic = new Small(new Arrivals(1, Long.parseLong(args[1])));
        List<String> ids = new ArrayList<>();
        for (int i = 0; ids.size() < count; i++) {
            String id = traffic.next().id();
            if (i % (15_000_000 / count) == 0) ids.add(id);
        }
        try (Landfall landfall = Landfall.connect(List.of(args[0].split(",")), Settings.defaults())) {
            time(landfall, ids.stream().limit(5L * rate).map(id -> "unknown-" + id).toList(), rate, false);
            long[] waits = time(landfall, ids, rate, true);
            System.out.printf("%d old IDs, all committed: p50 %.1f ms, p99 %.1f, p99.9 %.1f, most %.1f%n", count,
                    waits[count / 2] / 1e6, waits[count / 100 * 99] / 1e6, waits[count / 1000 * 999] / 1e6,
                    waits[count - 1] / 1e6);
        }
    }

    static long[] time(Landfall landfall, List<String> ids, int rate, boolean committed) {
        long[] waits = new long[ids.size()];
        List<CompletableFuture<?>> calls = new ArrayList<>();
        long start = System.nanoTime();
        for (int i = 0; i < waits.length; i++) {
            int number = i;
            long due = start + i * 1_000_000_000L / rate;
            while (System.nanoTime() < due) LockSupport.parkNanos(due - System.nanoTime());
            calls.add(landfall.async().lookup(ids.get(i)).thenAccept(found -> {
                waits[number] = System.nanoTime() - due;
                if (found.orElse(null) instanceof Outcome.Committed != committed) {
                    throw new AssertionError(ids.get(number) + " is " + found);
                }
            }));
        }
        calls.forEach(CompletableFuture::join);
        Arrays.sort(waits);
        return waits;
    }
}
