package io.landfall.checker.loads;

import com.google.protobuf.util.Durations;
import io.landfall.api.Call;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.api.Reason;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/// Now and then sets an expiry and cancels it, and checks the whole collection at the revisions of earlier scans.
///
/// Each write also raises a counter. So two scans show the same revisions only if no key was written between
/// them.
final class WholeCheckLoad extends SideLoad {
    private final Map<String, ScanResponse> earlierScans = new HashMap<>();

    WholeCheckLoad(String name, Sender sender, RandomGenerator random) {
        super(
                name,
                sender,
                random,
                new Findings("whole-checks", "A check of a whole collection fails exactly if a key has been written."));
    }

    @Override
    public boolean survivesAnUpgrade() {
        return false;
    }

    @Override
    void act() {
        String collection = pick(collections);
        int draw = random.nextInt(20);
        if (draw == 0) {
            Put.Builder put = Put.newBuilder().setKey("k").setInt(1);
            write(
                    collection,
                    put.clone().setTtl(Durations.fromMillis(pick(List.of(100, 300, 1_000)))),
                    () -> write(collection, put, () -> {}));
        } else if (draw < 6) {
            scan(collection, present -> check(collection, present));
        }
    }

    private void write(String collection, Put.Builder put, Runnable committed) {
        Transaction.Builder transaction = Transaction.newBuilder();
        Part.Builder part = part(transaction, collection);
        part.addActionsBuilder().setPut(put);
        part.addActionsBuilder().getAddBuilder().setKey("writes").setDelta(1);
        submit(transaction, _ -> committed.run());
    }

    private void check(String collection, ScanResponse present) {
        ScanResponse earlier = earlierScans.getOrDefault(collection, present);
        if (earlier.getRevision() > present.getRevision()) {
            return; // The answers came out of order.
        }
        boolean isSame = revisions(earlier).equals(revisions(present));
        earlierScans.put(collection, isSame ? earlier : present);
        Transaction.Builder transaction = Transaction.newBuilder().setId(nextId());
        part(transaction, collection).setRevision(earlier.getRevision());
        send(Call.newBuilder().setSubmit(transaction), result -> {
            if (result.outcome().getOutcome() == Outcome.Kind.COMMITTED) {
                findings.require(isSame, "%s passed, though a key had been written", result);
            } else if (result.outcome().getReason() == Reason.STALE) {
                scan(
                        collection,
                        later -> findings.require(
                                !revisions(later).equals(revisions(earlier)),
                                "%s was stale, though no key had been written",
                                result));
            }
        });
    }

    private static List<Long> revisions(ScanResponse scan) {
        return scan.getEntriesList().stream().map(Entry::getRevision).toList();
    }

    private void scan(String collection, Consumer<ScanResponse> ifAnswered) {
        send(Call.newBuilder().setScan(ScanRequest.newBuilder().setCollection(collection)), result -> {
            if (result.heard().hasScan()) {
                ifAnswered.accept(result.heard().getScan());
            }
        });
    }

    @Override
    boolean isSettled(Map<String, Entry> entries) {
        return true;
    }

    @Override
    void judge(Map<String, Entry> entries) {}
}
