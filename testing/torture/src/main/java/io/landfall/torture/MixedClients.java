package io.landfall.torture;

import static io.landfall.torture.Requests.call;
import static io.landfall.torture.Requests.read;

import io.landfall.api.ChangesRequest;
import io.landfall.api.PartialsRequest;
import io.landfall.api.ScanRequest;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/// The usual traffic: mostly bookings, and every way to read.
final class MixedClients implements Traffic.Client {
    private static final int COLLECTIONS = 16;

    private final Recorder recorder;
    private final String prefix;
    private final List<String> collections;
    private final AtomicLong commits = new AtomicLong();

    MixedClients(Run run) {
        this(run, "mixed", run.name() + "-");
    }

    /// With collections and names of their own.
    MixedClients(Run run, String kind) {
        this(run, kind, run.name() + "-" + kind + "-");
    }

    private MixedClients(Run run, String kind, String prefix) {
        recorder = run.recorder();
        this.prefix = prefix;
        collections = run.createCollections(kind, COLLECTIONS);
    }

    long commits() {
        return commits.get();
    }

    @Override
    public void run(long number, RandomGenerator random) {
        String collection = collections.get(random.nextInt(collections.size()));
        int dice = random.nextInt(1000);
        if (dice < 750) {
            commits.addAndGet(new Booker(recorder, collections, random, prefix + number).book() ? 1 : 0);
        } else if (dice < 760) {
            OrderRace.run(recorder, collections, random, prefix + number);
        } else if (dice < 930) {
            recorder.ask(read(
                    collection,
                    RandomParts.counter(random),
                    RandomParts.account(random),
                    RandomParts.item(random),
                    "seats/0"));
        } else if (dice < 970) {
            scan(collection, random);
        } else if (dice < 998) {
            long revision =
                    recorder.ask(read(collection, "huge")).heard().getRead().getRevision();
            recorder.ask(call().setChanges(ChangesRequest.newBuilder()
                    .setCollection(collection)
                    .setAfter(Math.max(0, revision - 3))
                    .setLimit(8)
                    .setLocal(random.nextBoolean())));
        } else {
            recorder.ask(call().setPartials(PartialsRequest.newBuilder().setLimit(5)));
        }
    }

    private void scan(String collection, RandomGenerator random) {
        var request = ScanRequest.newBuilder()
                .setCollection(collection)
                .setPrefix(List.of("", "item/", "item/", "seats/").get(random.nextInt(4)))
                .setLimit(random.nextInt(1, 12));
        if (random.nextBoolean()) {
            request.setStart(RandomParts.item(random));
        }
        if (random.nextInt(3) == 0) {
            request.setEnd(random.nextBoolean() ? RandomParts.item(random) : "order/");
        }
        for (int page = 0; page < 3 && (page == 0 || !request.getPageToken().isEmpty()); page++) {
            request.setPageToken(
                    recorder.ask(call().setScan(request)).heard().getScan().getNextPageToken());
        }
    }
}
