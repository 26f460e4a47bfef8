package io.landfall.torture;

import static io.landfall.torture.Requests.check;
import static io.landfall.torture.Requests.duration;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.put;
import static io.landfall.torture.Requests.read;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Entry;
import io.landfall.api.Part;
import io.landfall.api.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/// Rivals with no hold for one key in each of two collections. Each part only checks its key or blindly writes it, so
/// their own checks cannot keep them in one serial order.
final class OrderRace {
    private static final String KEY = "contested";
    private static final int RIVALS = 3;

    private OrderRace() {}

    static void run(Recorder recorder, List<String> collections, RandomGenerator random, String name) {
        List<String> pair = random.ints(0, collections.size())
                .distinct()
                .limit(2)
                .mapToObj(collections::get)
                .toList();
        List<Long> revisions = pair.stream()
                .map(collection -> recorder.ask(read(collection, KEY)).heard().getRead().getEntriesList().stream()
                        .mapToLong(Entry::getRevision)
                        .sum())
                .toList();
        try (var crowd = new Crowd()) {
            for (int rival = 0; rival < RIVALS; rival++) {
                String id = name + "-" + rival;
                var transaction = Transaction.newBuilder().setId(id).setHold(duration(Duration.ZERO));
                int checked = random.nextInt(pair.size() + 1);
                for (int i = 0; i < pair.size(); i++) {
                    Part.Builder part = part(pair.get(i));
                    transaction.addParts(
                            i == checked
                                    ? part.addChecks(check(KEY, revisions.get(i)))
                                    : part.addActions(put(KEY, id)));
                }
                crowd.start(() -> recorder.ask(submit(transaction.build())));
            }
        }
    }
}
