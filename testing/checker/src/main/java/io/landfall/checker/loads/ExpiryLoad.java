package io.landfall.checker.loads;

import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.Entry;
import io.landfall.api.ExpiryAdd;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// Takes pallets from a lane under keys that expire, and races releases, renewals and cancellations against the lapses.
///
/// Each reservation also takes 1 from a counter of its own, and gives it back as it does its pallets. Some writes
/// do not say that they cancel that, and must be refused.
final class ExpiryLoad extends SideLoad {
    private static final int LONGEST_TTL_MILLIS = 2_000;
    private static final int RECENT = 25;
    private static final String KEPT = "kept";
    private static final String EXPIRING = "expiring";

    private static final class Reservation {
        final String home;
        final String source;
        final String key;
        final int pallets;

        boolean committed;
        boolean mayBeReleased;
        boolean kept;
        long earliestLapseNanos;

        Reservation(String home, String source, int number, int pallets) {
            this.home = home;
            this.source = source;
            this.pallets = pallets;
            key = "hold/" + number;
        }
    }

    private final double fastestClock;
    private final List<Reservation> reservations = new ArrayList<>();
    /// Whether the cluster's version had the guard from the start. Null until a node has said.
    private @Nullable Boolean isGuarded;

    ExpiryLoad(String name, Sender sender, RandomGenerator random, double fastestClock) {
        super(
                name,
                sender,
                random,
                new Findings(
                        "keys-expire",
                        "A key expires unless it is written again, never early, and its adds apply exactly once."));
        this.fastestClock = fastestClock;
    }

    @Override
    void act() {
        if (isGuarded == null) {
            askForTheVersion();
        }
        if (reservations.isEmpty() || random.nextInt(3) == 0) {
            reserve();
        } else {
            visit(pick(reservations.subList(Math.max(0, reservations.size() - RECENT), reservations.size())));
        }
    }

    /// Ranges came with the same version.
    private void askForTheVersion() {
        Transaction.Builder transaction = Transaction.newBuilder().setId(nextId());
        part(transaction, collections.getFirst()).addDeleteRangesBuilder().setPrefix("none/");
        send(Call.newBuilder().setSubmit(transaction), result -> {
            if (result.failedWith(Status.Code.FAILED_PRECONDITION)
                    && !result.heard().getFailure().getDiskFull()) {
                isGuarded = false;
            } else if (isGuarded == null && result.heard().hasOutcome()) {
                isGuarded = true;
            }
        });
    }

    private void reserve() {
        Reservation held =
                new Reservation(pick(collections), pick(collections), reservations.size(), random.nextInt(1, 9));
        reservations.add(held);
        Transaction.Builder transaction = Transaction.newBuilder();
        give(transaction, held, -1);
        submitExpiring(transaction, held, pick(List.of(1, 300, 1_000, LONGEST_TTL_MILLIS)));
    }

    private void visit(Reservation held) {
        boolean wasCommitted = held.committed;
        send(
                Call.newBuilder()
                        .setRead(ReadRequest.newBuilder()
                                .setCollection(held.home)
                                .addKeys(held.key)),
                read -> {
                    if (!read.heard().hasRead()) {
                        return;
                    }
                    Entry entry = read.heard().getRead().getEntries(0);
                    findings.require(
                            entry.getExpiry()
                                    .getOnExpiryList()
                                    .equals(entry.getText().equals(EXPIRING) ? addsOf(held) : List.of()),
                            "%s was shown %s",
                            read,
                            entry);
                    if (entry.getRevision() > 0 && !entry.getText().equals(KEPT) && random.nextInt(3) == 0) {
                        rewrite(held, entry.getRevision());
                    } else if (entry.getRevision() == 0 && wasCommitted && !held.mayBeReleased) {
                        findings.require(
                                read.endNanos() >= held.earliestLapseNanos,
                                "%s found that %s had expired early",
                                read,
                                held.key);
                    }
                });
    }

    private void rewrite(Reservation held, long revision) {
        Transaction.Builder transaction = Transaction.newBuilder();
        part(transaction, held.home).addChecksBuilder().setKey(held.key).setRevision(revision);
        switch (random.nextInt(Boolean.TRUE.equals(isGuarded) ? 4 : 3)) {
            case 0 -> submitExpiring(transaction, held, LONGEST_TTL_MILLIS);
            case 1 -> {
                part(transaction, held.home)
                        .addActionsBuilder()
                        .getPutBuilder()
                        .setKey(held.key)
                        .setText(KEPT)
                        .setCancelExpiry(true);
                submit(transaction, _ -> held.kept = true);
            }
            case 3 -> {
                Part.Builder part = part(transaction, held.home);
                if (random.nextBoolean()) {
                    part.addActionsBuilder().getDeleteBuilder().setKey(held.key);
                } else {
                    part.addDeleteRangesBuilder().setStart(held.key).setEnd(held.key + " ");
                }
                submit(transaction, result -> findings.require(false, "%s cancelled adds without a word", result));
            }
            default -> {
                held.mayBeReleased = true;
                part(transaction, held.home)
                        .addActionsBuilder()
                        .getDeleteBuilder()
                        .setKey(held.key)
                        .setCancelExpiry(true);
                give(transaction, held, 1);
                submit(transaction, _ -> {});
            }
        }
    }

    private void submitExpiring(Transaction.Builder transaction, Reservation held, int ttlMillis) {
        Put.Builder put = part(transaction, held.home).addActionsBuilder().getPutBuilder();
        put.setKey(held.key).setText(EXPIRING).setTtl(Durations.fromMillis(ttlMillis));
        put.addAllOnExpiry(addsOf(held));
        submit(transaction, result -> {
            held.committed = true;
            held.earliestLapseNanos =
                    Math.max(held.earliestLapseNanos, result.startNanos() + (long) (ttlMillis * 1e6 / fastestClock));
        });
    }

    private static List<ExpiryAdd> addsOf(Reservation held) {
        ExpiryAdd.Builder add = ExpiryAdd.newBuilder().setCollection(held.source);
        return List.of(
                add.setKey("lane").setDelta(held.pallets).build(),
                add.setKey("own/" + held.key).setDelta(1).build());
    }

    private static void give(Transaction.Builder transaction, Reservation held, long times) {
        part(transaction, held.source)
                .addActionsBuilder()
                .getAddBuilder()
                .setKey("lane")
                .setDelta(times * held.pallets);
        part(transaction, held.source)
                .addActionsBuilder()
                .getAddBuilder()
                .setKey("own/" + held.key)
                .setDelta(times);
    }

    @Override
    boolean isSettled(Map<String, Entry> entries) {
        return entries.values().stream()
                .allMatch(entry -> entry.hasInt() || entry.getText().equals(KEPT));
    }

    @Override
    void judge(Map<String, Entry> entries) {
        long pallets = collections.stream()
                .mapToLong(collection -> integer(entries, collection + "/lane"))
                .sum();
        for (Reservation held : reservations) {
            boolean remains = entries.containsKey(held.home + "/" + held.key);
            long own = integer(entries, held.source + "/own/" + held.key);
            findings.require(remains || !held.kept, "%s expired although it had been written again", held.key);
            findings.require(own == (remains ? -1 : 0), "%s was given back %s times", held.key, own + 1);
            pallets += remains ? held.pallets : 0;
        }
        findings.require(pallets == 0, "the lanes are off by %s pallets", pallets);
    }

    private static long integer(Map<String, Entry> entries, String key) {
        return entries.getOrDefault(key, Entry.getDefaultInstance()).getInt();
    }
}
