package io.landfall.checker.loads;

import com.google.protobuf.util.Durations;
import io.landfall.api.Call;
import io.landfall.api.Entry;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/// Sets rings of counters that expire, each of which then adds to the next, and races cancellations against those adds.
///
/// Each also takes 1 from a key of its own, and gives that back when it lapses. Some have timers too long for a leader
/// to keep in memory.
final class ExpiryRingLoad extends SideLoad {
    private static final List<Integer> TTL_MILLIS = List.of(1, 300, 1_000, 2_000);
    private static final List<List<String>> PADDINGS = List.of(List.of(), List.of("p", "q", "r"));
    private static final int RECENT = 10;

    private static final class Counter {
        final String home;
        final String key;
        final String source;
        final String own;

        boolean committed;
        boolean mayBeCancelled;

        Counter(String home, String key, String source, String own) {
            this.home = home;
            this.key = key;
            this.source = source;
            this.own = own;
        }
    }

    private final List<Counter> counters = new ArrayList<>();

    ExpiryRingLoad(String name, Sender sender, RandomGenerator random) {
        super(
                name,
                sender,
                random,
                new Findings(
                        "lapses-keep-expiries", "A lapse's add neither ends its counter's expiry nor revives it."));
    }

    @Override
    public boolean survivesAnUpgrade() {
        return false;
    }

    @Override
    void act() {
        if (counters.isEmpty() || random.nextInt(4) == 0) {
            setRing();
            return;
        }
        Counter counter = pick(counters.subList(Math.max(0, counters.size() - RECENT), counters.size()));
        if (counter.committed && !counter.mayBeCancelled && random.nextInt(3) == 0) {
            cancel(counter);
        }
    }

    private void setRing() {
        List<Counter> ring = new ArrayList<>();
        for (int left = random.nextInt(2, 4); left > 0; left--) {
            String key = "ring/" + counters.size();
            counters.add(new Counter(pick(collections), key, pick(collections), "own/" + key));
            ring.add(counters.getLast());
        }
        Transaction.Builder transaction = Transaction.newBuilder();
        Counter next = ring.getLast();
        for (Counter counter : ring) {
            Put.Builder put =
                    part(transaction, counter.home).addActionsBuilder().getPutBuilder();
            put.setKey(counter.key).setInt(0).setTtl(Durations.fromMillis(pick(TTL_MILLIS)));
            put.addOnExpiryBuilder().setCollection(next.home).setKey(next.key).setDelta(1);
            put.addOnExpiryBuilder()
                    .setCollection(counter.source)
                    .setKey(counter.own)
                    .setDelta(1);
            pick(PADDINGS).forEach(key -> put.addOnExpiryBuilder().setKey(key));
            part(transaction, counter.source)
                    .addActionsBuilder()
                    .getAddBuilder()
                    .setKey(counter.own)
                    .setDelta(-1);
            next = counter;
        }
        submit(transaction, _ -> ring.forEach(counter -> counter.committed = true));
    }

    /// An add without a check shares its lock with a lapse's.
    private void cancel(Counter counter) {
        counter.mayBeCancelled = true;
        Transaction.Builder transaction = Transaction.newBuilder();
        part(transaction, counter.home)
                .addActionsBuilder()
                .getAddBuilder()
                .setKey(counter.key)
                .setDelta(1)
                .setCancelExpiry(true);
        submit(transaction, _ -> requireNoExpiry(counter));
    }

    private void requireNoExpiry(Counter counter) {
        send(
                Call.newBuilder()
                        .setRead(ReadRequest.newBuilder()
                                .setCollection(counter.home)
                                .addKeys(counter.key)),
                read -> findings.require(
                        read.heard().getRead().getEntriesList().stream().noneMatch(Entry::hasExpiry),
                        "%s found an expiry that had been cancelled",
                        read));
    }

    @Override
    boolean isSettled(Map<String, Entry> entries) {
        return entries.values().stream().noneMatch(Entry::hasExpiry);
    }

    @Override
    void judge(Map<String, Entry> entries) {
        for (Counter counter : counters) {
            long own = entries.getOrDefault(counter.source + "/" + counter.own, Entry.getDefaultInstance())
                    .getInt();
            findings.require(
                    own == 0 || (own == -1 && counter.mayBeCancelled),
                    "%s was given back %s times",
                    counter.key,
                    own + 1);
        }
    }
}
