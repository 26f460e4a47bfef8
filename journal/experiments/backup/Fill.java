import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;

/// Fill NODES COLLECTIONS MEGABYTES VALUE_BYTES: writes random values under new keys, 200 kB to a transaction.
void main(String[] args) {
    int collections = Integer.parseInt(args[1]);
    int transactions = Integer.parseInt(args[2]) * 5;
    int valueBytes = Integer.parseInt(args[3]);
    AtomicInteger next = new AtomicInteger();
    try (Landfall landfall = Landfall.connect(args[0]).withDeadline(Duration.ofMinutes(2));
            ExecutorService pool = Executors.newCachedThreadPool()) {
        IntStream.range(0, collections).forEach(i -> landfall.createCollection("c" + i));
        for (int thread = 0; thread < 16; thread++) {
            pool.execute(() -> {
                for (int n; (n = next.getAndIncrement()) < transactions; ) {
                    Draft draft = new Draft();
                    for (int i = 0; i < 200_000 / valueBytes; i++) {
                        byte[] value = new byte[valueBytes];
                        ThreadLocalRandom.current().nextBytes(value);
                        draft.put("c" + n % collections, "key/" + (1_000_000 + n) + "/" + i, value);
                    }
                    int attempt = 0;
                    while (landfall.submit(draft.build("fill-" + n + "-" + attempt)) instanceof Outcome.Lost) {
                        attempt++;
                    }
                }
            });
        }
    }
}
