package io.landfall.torture;

import static io.landfall.torture.Requests.add;
import static io.landfall.torture.Requests.call;
import static io.landfall.torture.Requests.lookup;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.resolve;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.AcknowledgeRequest;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Outcome;
import io.landfall.api.PartialsRequest;
import io.landfall.api.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/// The usual traffic, and what only an older cluster meets: questions about IDs from long ago, names that can expire,
/// collections that were created late, and the closing of partials.
final class LongLivedClients implements Traffic.Client, AutoCloseable {
    private static final int RUSH_RATE = 400;

    private final Run run;
    private final Recorder recorder;
    private final MixedClients usual;
    private final List<String> names = Collections.synchronizedList(new ArrayList<>());
    private final Crowd followers = new Crowd();
    private volatile boolean closed;

    LongLivedClients(Run run) {
        this.run = run;
        recorder = run.recorder();
        usual = new MixedClients(run);
        run.collections().forEach(this::follow);
    }

    void createCollections(int count) {
        run.createCollections("late" + run.collections().size(), count).forEach(this::follow);
    }

    @Override
    public void run(long number, RandomGenerator random) {
        int dice = random.nextInt(100);
        if (dice < 1) {
            closeAPartial(random);
        } else if (dice < 60) {
            usual.run(number, random);
        } else if (dice < 80 || names.isEmpty()) {
            String name = random.nextBoolean() ? timedName(random) : run.name() + "-" + number;
            var _ = new Booker(recorder, List.copyOf(run.collections()), random, name).book();
            names.add(name);
        } else {
            recorder.ask(questionAboutThePast(random));
        }
    }

    /// Clients that have waited for a node all ask it at once what became of their transactions.
    Traffic rushAt(int nodeId) {
        return Traffic.start(RUSH_RATE, run.splitRandom(), (_, random) -> {
            if (!names.isEmpty()) {
                recorder.ask(nodeId, questionAboutThePast(random));
            }
        });
    }

    private Call.Builder questionAboutThePast(RandomGenerator random) {
        String name = names.get(random.nextInt(names.size()));
        return random.nextBoolean() ? resolve(name) : lookup(name, Duration.ZERO);
    }

    /// Several clients may go for the same one, some with an acknowledgement and some with a repair.
    private void closeAPartial(RandomGenerator random) {
        for (Outcome partial : recorder.ask(
                        call().setPartials(PartialsRequest.newBuilder().setLimit(1)))
                .partials()) {
            Crowd.sleepMillis(random.nextInt(1000));
            if (random.nextBoolean()) {
                recorder.ask(call().setAcknowledge(AcknowledgeRequest.newBuilder()
                        .setId(partial.getId())
                        .setNote("seen by client " + random.nextInt(1000))));
            } else {
                String name = partial.getId().replaceFirst("~\\d+$", "");
                recorder.ask(submit(Transaction.newBuilder()
                        .setId(name + "~repair")
                        .addParts(part(partial.getParts(0).getCollection()).addActions(add("repairs", 1)))
                        .build()));
            }
        }
    }

    /// A UUIDv7, which is the only kind of name that a retention prunes.
    private static String timedName(RandomGenerator random) {
        long high = (System.currentTimeMillis() << 16) | 0x7000 | random.nextInt(1 << 12);
        return new UUID(high, Long.MIN_VALUE | (random.nextLong() >>> 2)).toString();
    }

    /// Reads every change soon after it was made. So the history has the whole commit order although a retention prunes
    /// it, and shows it if a change is later lost or replaced.
    private void follow(String collection) {
        followers.start(() -> {
            for (long after = 0; !closed; ) {
                ChangesResponse page = recorder.ask(call().setChanges(ChangesRequest.newBuilder()
                                .setCollection(collection)
                                .setAfter(after)))
                        .heard()
                        .getChanges();
                after += page.getChangesCount();
                Crowd.sleepMillis(after < page.getRevision() ? 0 : 500);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        followers.close();
    }
}
