import io.landfall.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/// Sets 10,000 reservations a second, unevenly over 20 collections, and times each lapse from a stream of changes.
class LapseLoad {
    static void main(String[] args) throws Exception {
        int seconds = 25, ttlMillis = 15_000, collections = 20, each = 50, total = 10_000 * seconds;
        long[] due = new long[total], late = new long[total];
        CountDownLatch lapsed = new CountDownLatch(total);
        Landfall landfall = Landfall.connect(args[0]);
        for (int c = 0; c < collections; c++) {
            String name = landfall.createCollection("c" + c).getName();
            landfall.transact("stock" + c, tx -> {
                for (int lane = 0; lane < 50; lane++) tx.put(name, "lane/" + lane, total);
            });
            Thread.startVirtualThread(() -> landfall.followChanges(name, 0).forEach(change -> {
                for (var write : change.getWritesList()) {
                    if (write.getDeleted()) {
                        int n = Integer.parseInt(write.getKey().substring(5));
                        late[n] = (System.nanoTime() - due[n]) / 1_000_000;
                        lapsed.countDown();
                    }
                }
            }));
        }
        Random random = new Random();
        long start = System.nanoTime();
        for (int n = 0; n < total; ) {
            TimeUnit.NANOSECONDS.sleep(start + n * 100_000L - System.nanoTime());
            String name = "c" + (int) (collections * Math.pow(random.nextDouble(), 3));
            Draft draft = new Draft();
            for (int i = 0; i < each; i++, n++) {
                String lane = "lane/" + (int) (50 * Math.pow(random.nextDouble(), 3));
                draft.reserve(name, "hold/" + n, lane, 1, Duration.ofMillis(ttlMillis));
                due[n] = System.nanoTime() + ttlMillis * 1_000_000L;
            }
            landfall.async().submit(draft.build("r" + n));
        }
        lapsed.await(30, TimeUnit.SECONDS);
        for (int from = 0; from < total; from += 50_000) {
            long[] some = Arrays.stream(late, from, from + 50_000).sorted().toArray();
            IO.println("ms late: least %d, p50 %d, p99 %d, most %d".formatted(some[0], some[25_000], some[49_500], some[49_999]));
        }
        long wrong = 0;
        for (int c = 0; c < collections; c++) wrong += landfall.scan("c" + c, "").filter(e -> e.getInt() != total).count();
        IO.println(lapsed.getCount() + " not seen, " + wrong + " wrong keys");
        System.exit(0);
    }
}
