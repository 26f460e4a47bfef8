package io.landfall.checker.loads;

import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.ConsumeRequest;
import io.landfall.api.ConsumeResponse;
import io.landfall.api.Entry;
import io.landfall.api.ListConsumersRequest;
import io.landfall.api.MoveConsumerRequest;
import io.landfall.api.Part;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/// Writes each key of one collection once, and has three copies of a consumer count them in the other. The copies
/// crash, fail at random, and give up every seventh key. If a retention overtakes them, an operator orders a rescan.
final class ConsumerLoad extends SideLoad {
    private static final String PREFIX = "in/";

    private final class Copy {
        final ConsumeRequest.Builder request = ConsumeRequest.newBuilder()
                .setName(consumer)
                .setCollection(collections.getFirst())
                .setPrefix(PREFIX)
                .setCopy(random.nextInt() | 1);
        boolean isBusy;
    }

    private final String consumer;
    private final List<Copy> copies = new ArrayList<>();
    private int keys;
    private boolean isFinishing;
    private boolean hasCaughtUp;

    ConsumerLoad(String name, Sender sender, RandomGenerator random) {
        super(
                name,
                sender,
                random,
                new Findings("consumers", "A consumer's writes land once for each change that it has not given up."));
        consumer = name + ".counter";
        for (int i = 0; i < 3; i++) {
            copies.add(new Copy());
        }
    }

    @Override
    void act() {
        isFinishing = false;
        int draw = random.nextInt(40);
        if (draw < 8) {
            Transaction.Builder write = Transaction.newBuilder();
            String key = (draw < 6 ? PREFIX : "other/") + keys;
            part(write, collections.getFirst())
                    .addActionsBuilder()
                    .getPutBuilder()
                    .setKey(key)
                    .setInt(keys++);
            submit(write, _ -> {});
        } else if (draw == 8) {
            copies.set(random.nextInt(copies.size()), new Copy());
        } else if (draw < 24) {
            next(pick(copies));
        }
    }

    @Override
    boolean finishWork() {
        if (!isFinishing) {
            isFinishing = true;
            hasCaughtUp = false;
            copies.set(0, new Copy());
        }
        if (hasCaughtUp) {
            hasCaughtUp = false;
            return true;
        }
        next(copies.getFirst());
        return false;
    }

    private void next(Copy copy) {
        if (copy.isBusy) {
            return;
        }
        copy.isBusy = true;
        send(Call.newBuilder().setConsume(copy.request), result -> {
            findings.require(
                    !result.failedWith(Status.Code.INVALID_ARGUMENT) && !result.failedWith(Status.Code.INTERNAL),
                    "%s: %s",
                    result,
                    result.heard());
            ConsumeResponse batch = result.heard().getConsume();
            if (result.heard().hasConsume()) {
                copy.request.setState(batch.getState()).clearFailure().clearGaveUp();
                hasCaughtUp = batch.getChangesCount() == 0;
            } else if (result.heard().getFailure().getMessage().contains("consumers rescan")) {
                rescan();
            }
            if (batch.getChangesCount() > 0) {
                handle(copy, batch);
            } else {
                copy.isBusy = false;
            }
        });
    }

    private void handle(Copy copy, ConsumeResponse batch) {
        if (!isFinishing && random.nextInt(8) == 0) {
            end(copy, "it threw");
            return;
        }
        if (batch.getChangesList().stream()
                .anyMatch(change -> isGivenUp(change.getWrites(0).getInt()))) {
            copy.request.setGaveUp(true);
            end(copy, "a seventh");
            return;
        }
        var read = ReadRequest.newBuilder()
                .setCollection(batch.getPlaceCollection())
                .addKeys(batch.getPlaceKey());
        send(Call.newBuilder().setRead(read), found -> {
            if (!found.heard().hasRead()
                    || !found.heard().getRead().getEntries(0).getBytes().equals(batch.getBefore())) {
                end(copy, "it has moved, or gave no answer");
                return;
            }
            Transaction.Builder transaction =
                    Transaction.newBuilder().setId(batch.getTransaction()).setAtomic(true);
            Part.Builder place = part(transaction, batch.getPlaceCollection());
            place.addChecksBuilder()
                    .setKey(batch.getPlaceKey())
                    .setRevision(found.heard().getRead().getEntries(0).getRevision());
            place.addActionsBuilder()
                    .getPutBuilder()
                    .setKey(batch.getPlaceKey())
                    .setBytes(batch.getAfter());
            for (Change change : batch.getChangesList()) {
                part(transaction, collections.getLast())
                        .addActionsBuilder()
                        .getAddBuilder()
                        .setKey(change.getWrites(0).getKey())
                        .setDelta(1);
            }
            send(
                    Call.newBuilder().setSubmit(transaction),
                    result -> end(copy, result.outcome().getMessage()));
        });
    }

    private void end(Copy copy, String failure) {
        copy.request.setFailure(failure);
        copy.isBusy = false;
        if (isFinishing) {
            next(copy);
        }
    }

    private void rescan() {
        send(
                Call.newBuilder().setListConsumers(ListConsumersRequest.getDefaultInstance()),
                listed -> listed.heard().getConsumers().getConsumersList().stream()
                        .filter(each -> each.getName().equals(consumer)
                                && each.getProblem().contains("consumers rescan"))
                        .forEach(each -> send(
                                Call.newBuilder()
                                        .setMoveConsumer(MoveConsumerRequest.newBuilder()
                                                .setName(consumer)
                                                .setRevision(each.getRevision())
                                                .setRescan(true)),
                                _ -> {})));
    }

    private static boolean isGivenUp(long number) {
        return number % 7 == 0;
    }

    @Override
    boolean isSettled(Map<String, Entry> entries) {
        return written(entries).stream().allMatch(key -> isGivenUp(key.getInt()) || countOf(key, entries) > 0);
    }

    @Override
    void judge(Map<String, Entry> entries) {
        List<Entry> written = written(entries);
        for (Entry key : written) {
            findings.require(
                    countOf(key, entries) == (isGivenUp(key.getInt()) ? 0 : 1),
                    "%s was counted %d times",
                    key.getKey(),
                    countOf(key, entries));
        }
        long counted = entries.keySet().stream()
                .filter(key -> key.startsWith(collections.getLast() + "/"))
                .count();
        findings.require(
                counted
                        == written.stream()
                                .filter(key -> !isGivenUp(key.getInt()))
                                .count(),
                "a key was counted that is not under the prefix");
    }

    private List<Entry> written(Map<String, Entry> entries) {
        return entries.entrySet().stream()
                .filter(each -> each.getKey().startsWith(collections.getFirst() + "/" + PREFIX))
                .map(Map.Entry::getValue)
                .toList();
    }

    private long countOf(Entry key, Map<String, Entry> entries) {
        return entries.getOrDefault(collections.getLast() + "/" + key.getKey(), Entry.getDefaultInstance())
                .getInt();
    }
}
