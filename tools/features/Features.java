import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.SnapshotRead;
import io.landfall.api.SnapshotRequest;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/// The Java client's driver for `run.py`, which says what it reads and answers.
final class Features {
    private static final int ROWS = 20_000;
    private static final List<String> ROW_KEYS =
            IntStream.range(0, ROWS).mapToObj("k%05d"::formatted).toList();

    private final Landfall landfall;
    private final String operation;
    private final int keys;
    private final String value;
    private final String clusterId;
    private final Iterator<Change> stream;

    private Features(Landfall landfall, String operation, int keys, int size) {
        this.landfall = landfall;
        this.operation = operation;
        this.keys = keys;
        byte[] random = new byte[size / 2];
        ThreadLocalRandom.current().nextBytes(random);
        value = HexFormat.of().formatHex(random);
        stream = landfall.followChanges("a", landfall.currentCursor("a")).iterator();
        clusterId = landfall.clusterId();
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        try (Landfall landfall = Landfall.connect(args[0]);
                var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
            for (String line; (line = lines.readLine()) != null; ) {
                String[] words = line.split(" ", -1);
                new Features(landfall, words[0], Integer.parseInt(words[1]), Integer.parseInt(words[2]))
                        .repeat(Integer.parseInt(words[3]), Long.parseLong(words[4]), words[5]);
            }
        }
    }

    private void repeat(int callers, long millis, String prefix) throws InterruptedException {
        var waits = new ConcurrentLinkedQueue<Long>();
        var calls = new AtomicInteger();
        long start = System.nanoTime();
        List<Thread> threads = new ArrayList<>();
        while (threads.size() < callers) {
            threads.add(Thread.startVirtualThread(() -> {
                do {
                    long began = System.nanoTime();
                    if (!isRight(prefix + "-" + calls.incrementAndGet())) {
                        throw new IllegalStateException("A wrong answer to " + operation);
                    }
                    waits.add(System.nanoTime() - began);
                } while (System.nanoTime() - start < millis * 1_000_000);
            }));
        }
        for (Thread thread : threads) {
            thread.join();
        }
        double seconds = (System.nanoTime() - start) / 1e9;
        System.out.println(
                calls + " " + seconds + " " + waits.stream().sorted().toList().get(calls.get() / 2) / 1e6);
    }

    private boolean isRight(String id) {
        int first = ThreadLocalRandom.current().nextInt(ROWS - keys + 1);
        List<String> rows = ROW_KEYS.subList(first, first + keys);
        String prefix = keys == ROWS ? "" : rows.getFirst().substring(0, 5);
        return switch (operation) {
            case "put" -> commits(id, (draft, i) -> draft.put("a", id + "/" + i, value));
            case "insert" -> commits(id, (draft, i) -> draft.insert("a", id + "/" + i, value));
            case "delete" -> commits(id, (draft, i) -> draft.delete("a", id + "/" + i));
            case "add" -> commits(id, (draft, i) -> draft.add("b", rows.get(i), 1, 0));
            case "check" -> commits(id, (draft, i) -> draft.expect("fixed", ROW_KEYS.get((first + i) % 1000), 1));
            case "whole" -> commits(id, (draft, _) -> draft.expectCollection("fixed", 1));
            case "atomic" ->
                commits(id, (draft, i) -> draft.atomic().put("a", id + "/" + i, value).put("b", id + "/" + i, 1));
            case "transact" ->
                landfall.transact(id, tx -> {
                            var own = IntStream.range(0, keys).mapToObj(i -> id + "/" + i);
                            tx.read("a", own.toList()).forEach(entry -> tx.put("a", entry.getKey(), value));
                        })
                        instanceof Outcome.Committed;
            case "read" ->
                areWhole((value.length() > 100 ? landfall.read("blobs", List.of("k00000")) : landfall.read("rows", rows))
                        .getEntriesList());
            case "snapshot" ->
                areWhole(landfall.snapshot(SnapshotRequest.newBuilder()
                                .addReads(SnapshotRead.newBuilder().setCollection("rows").addAllKeys(rows))
                                .build())
                        .getReads(0)
                        .getEntriesList());
            case "lookup" -> landfall.lookup("rows-" + first / 10).orElseThrow() instanceof Outcome.Committed;
            case "scan" -> areWhole(landfall.scan("rows", prefix).toList());
            case "reverse" -> areWhole(landfall.scanReverse("rows", prefix).toList());
            case "changes" ->
                landfall.changes("rows", (ROWS - keys) / 10, clusterId).mapToInt(Change::getWritesCount).sum() == keys;
            case "follow" ->
                commits(id, (draft, _) -> draft.put("a", id, value))
                        && stream.next().getTransaction().equals(id);
            default -> throw new IllegalArgumentException(operation);
        };
    }

    private boolean commits(String id, BiConsumer<Draft, Integer> step) {
        Draft draft = new Draft();
        IntStream.range(0, keys).forEach(i -> step.accept(draft, i));
        return landfall.submit(draft.build(id)) instanceof Outcome.Committed;
    }

    private boolean areWhole(List<Entry> entries) {
        return entries.size() == keys
                && entries.stream().allMatch(entry -> entry.getText().length() == value.length());
    }
}
