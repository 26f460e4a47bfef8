package io.landfall.torture;

import static io.landfall.torture.Requests.add;
import static io.landfall.torture.Requests.committed;
import static io.landfall.torture.Requests.duration;
import static io.landfall.torture.Requests.isFinal;
import static io.landfall.torture.Requests.lookup;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.read;
import static io.landfall.torture.Requests.resolve;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Call;
import io.landfall.api.DeclineRequest;
import io.landfall.api.Declined;
import io.landfall.api.Part;
import io.landfall.api.Transaction;
import io.landfall.checker.Labels;
import io.landfall.checker.Operation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/// One client that books under one name. It does all that the API allows, including what a careful client would not.
final class Booker {
    private static final int MAX_ATTEMPTS = 3;
    private static final int MAX_QUESTIONS = 2;

    private final Recorder recorder;
    private final List<String> collections;
    private final RandomGenerator random;
    private final String name;
    private final RandomParts parts;
    private final int callId;
    private final String fingerprint;

    Booker(Recorder recorder, List<String> collections, RandomGenerator random, String name) {
        this.recorder = recorder;
        this.collections = collections;
        this.random = random;
        this.name = name;
        parts = new RandomParts(recorder, random, name);
        callId = percent(50) ? random.nextInt() : 0;
        fingerprint = percent(50) ? "request of " + name : "";
    }

    /// Returns whether it was told that it committed.
    boolean book() {
        boolean committed = false;
        for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
            Transaction transaction = transaction(attempt == 1 ? name : name + "~" + attempt);
            Operation last = followUp(transaction, submitWithRival(transaction));
            committed |= committed(last);
            if (isFinal(last) && percent(20)) {
                readBack(transaction);
            }
            // A careless client tries again without knowing the outcome, or after it has landed.
            boolean again = last.heard().getOutcome().getRetryable() ? percent(70) : percent(isFinal(last) ? 3 : 25);
            if (!again) {
                break;
            }
        }
        return committed;
    }

    private Transaction transaction(String id) {
        var transaction = Transaction.newBuilder().setId(id).setCallId(callId).setFingerprint(fingerprint);
        random.ints(0, collections.size())
                .distinct()
                .limit(random.nextInt(1, 5))
                .forEach(index -> transaction.addParts(parts.make(collections.get(index), index == 0, id)));
        if (percent(30)) {
            transaction.setSinceMicros(parts.sinceMicros()).setDatedByPing(true);
        }
        if (percent(30)) {
            transaction.setHold(
                    duration(Duration.ofMillis(List.of(0, 0, 2, 50, 500).get(random.nextInt(5)))));
        }
        Labels.say(transaction, name, callId).setAtomic(percent(25));
        if (percent(10)) {
            transaction.setTimeout(
                    duration(Duration.ofMillis(List.of(2, 20, 500).get(random.nextInt(3)))));
        }
        return transaction.build();
    }

    /// Now and then something races the submit, most likely through another node.
    private Operation submitWithRival(Transaction transaction) {
        if (!percent(21)) {
            return recorder.ask(submit(transaction));
        }
        Call.Builder rival = switch (random.nextInt(7)) {
            case 0 -> submit(transaction);
            case 1 -> resolve(transaction.getId());
            case 2 -> lookup(transaction.getId(), Duration.ZERO);
            case 3 -> submit(otherContent(transaction.getId()));
            case 4 ->
                Call.newBuilder()
                        .setDecline(DeclineRequest.newBuilder()
                                .setName(name)
                                .setWhy(Declined.newBuilder().setNote("racing " + transaction.getId())));
            case 5 ->
                submit(transaction.toBuilder()
                        .setCallId(random.nextInt())
                        .setFingerprint(percent(50) ? fingerprint : "another request")
                        .build());
            default -> submit(otherContent(name + "~" + (MAX_ATTEMPTS + 1)));
        };
        Duration delay = Duration.ofNanos(random.nextLong(-2_000_000, 8_000_000));
        try (var crowd = new Crowd()) {
            crowd.start(() -> {
                Crowd.sleep(delay);
                recorder.ask(rival);
            });
            Crowd.sleep(delay.negated());
            return recorder.ask(submit(transaction));
        }
    }

    private Transaction otherContent(String id) {
        var transaction = Transaction.newBuilder().setId(id);
        random.ints(0, collections.size())
                .distinct()
                .limit(2)
                .forEach(index -> transaction.addParts(
                        part(collections.get(index)).addActions(add(RandomParts.counter(random), 1000))));
        return transaction.build();
    }

    /// Asks again while the outcome is unknown, and sometimes when it is known. Some clients just walk away.
    private Operation followUp(Transaction transaction, Operation first) {
        Operation last = first;
        for (int i = 0; i < MAX_QUESTIONS && percent(isFinal(last) ? 10 : 85); i++) {
            if (!isFinal(last)) {
                Crowd.sleepMillis(random.nextInt(50, 1000));
            }
            last = recorder.ask(
                    switch (random.nextInt(10)) {
                        case 0, 1 -> lookup(transaction.getId(), Duration.ofSeconds(random.nextInt(2)));
                        case 2 -> resolve(transaction.getId());
                        case 3 -> submit(otherContent(transaction.getId()));
                        default -> submit(transaction);
                    });
        }
        return last;
    }

    /// The read most likely to be stale is the one that follows a commit at once.
    private void readBack(Transaction transaction) {
        Part part = transaction.getParts(random.nextInt(transaction.getPartsCount()));
        recorder.ask(read(part.getCollection(), "order/" + transaction.getId(), RandomParts.counter(random)));
    }

    private boolean percent(int chance) {
        return random.nextInt(100) < chance;
    }
}
