package io.landfall.cli;

import io.landfall.api.Entry;
import io.landfall.api.Fate.State;
import io.landfall.api.Reason;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Fate;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.server.common.RequestLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/// Loads one [ExportFile] into its collection, a batch of keys to a transaction.
///
/// It keeps no record of its own. A batch's name comes from the file's digest and the batch's place in the file, and
/// a name lands at most once. So a later run skips what has landed, even if the application has changed or deleted
/// those keys since. Every key is checked to be absent, so nothing that the cluster holds is overwritten.
final class Importer {
    private static final int BATCH_KEYS = 1000;
    private static final int BATCH_BYTES = 256 << 10;
    private static final int BATCHES_IN_FLIGHT = 4;
    private static final int DIGEST_CHARS = 16;
    /// What a later attempt's number and the client's call ID add to a transaction.
    private static final int ATTEMPT_BYTES = 24;

    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);

    /// @param tooLarge the keys that were left out, because each had nearly filled a transaction by itself
    record Result(long loaded, long loadedEarlier, List<String> tooLarge) {}

    /// @param isNew completes once the batch has landed, and says whether this run landed it
    private record Sent(int keys, CompletableFuture<Boolean> isNew) {}

    private final Landfall landfall;
    private final Duration deadline;
    private final ExportFile file;
    private final String collection;
    private final List<Entry> batch = new ArrayList<>();
    private final Queue<Sent> inFlight = new ArrayDeque<>();
    private final List<String> tooLarge = new ArrayList<>();
    private int batchBytes;
    private long batched;
    private long loaded;
    private long loadedEarlier;
    private long reportAtNanos = System.nanoTime();

    /// @param deadline how long to keep trying one batch
    Importer(Landfall landfall, Duration deadline, ExportFile file) {
        this.landfall = landfall;
        this.deadline = deadline;
        this.file = file;
        collection = file.origin().collection();
    }

    Result load() throws IOException {
        if (!ExportFile.read(file.path(), this::add).equals(file)) {
            throw new IOException(file.path() + " was changed while it was being loaded");
        }
        send();
        awaitAllBut(0);
        return new Result(loaded, loadedEarlier, tooLarge);
    }

    private void add(Entry entry) {
        // The key is sent twice, in its check and in its put.
        int bytes = entry.getSerializedSize() + entry.getKeyBytes().size();
        if (batch.size() == BATCH_KEYS || batchBytes + bytes > BATCH_BYTES) {
            send();
        }
        batch.add(entry);
        batchBytes += bytes;
    }

    private void send() {
        if (batch.isEmpty()) {
            return;
        }
        Draft draft = new Draft();
        for (Entry entry : batch) {
            switch (entry.getValueCase()) {
                case TEXT -> draft.insert(collection, entry.getKey(), entry.getText());
                case INT -> draft.insert(collection, entry.getKey(), entry.getInt());
                case BYTES ->
                    draft.insert(collection, entry.getKey(), entry.getBytes().toByteArray());
                case VALUE_NOT_SET -> throw new IllegalStateException(file.path() + " has a key without a value");
            }
        }
        String digest = file.sha256().substring(0, DIGEST_CHARS);
        Transaction inserts = draft.build("import-" + digest + "-" + (batched + 1) + "-" + (batched + batch.size()));
        if (inserts.getSerializedSize() + ATTEMPT_BYTES > RequestLimits.TRANSACTION_BYTES) {
            batch.forEach(entry -> tooLarge.add(entry.getKey()));
        } else {
            awaitAllBut(BATCHES_IN_FLIGHT - 1);
            inFlight.add(new Sent(
                    batch.size(), CompletableFuture.supplyAsync(() -> land(inserts), Thread::startVirtualThread)));
        }
        batched += batch.size();
        batch.clear();
        batchBytes = 0;
    }

    private void awaitAllBut(int batches) {
        while (inFlight.size() > batches) {
            Sent oldest = inFlight.remove();
            if (oldest.isNew.join()) {
                loaded += oldest.keys;
            } else {
                loadedEarlier += oldest.keys;
            }
            if (System.nanoTime() - reportAtNanos >= 0) {
                reportAtNanos = System.nanoTime() + BETWEEN_REPORTS.toNanos();
                long done = loaded + loadedEarlier;
                System.err.printf(
                        "%s: %d of %d keys (%d%%)%n", collection, done, file.keys(), 100 * done / file.keys());
            }
        }
    }

    /// Returns false if an earlier run landed it. This does not use `transact`, which would decline the name for good
    /// if a key exists: the operator may delete that key, and run the import again.
    private boolean land(Transaction inserts) {
        long end = System.nanoTime() + deadline.toNanos();
        String trouble = "an earlier run's attempt is still pending";
        do {
            Optional<Fate> fate = landfall.fate(inserts.getId());
            if (fate.filter(Fate::landed).isPresent()) {
                return false;
            }
            if (fate.isEmpty() || fate.get().state() != State.PENDING) {
                String id = fate.filter(known -> known.state() == State.LOST)
                        .map(known -> known.answer().getNextId())
                        .orElse(inserts.getId());
                Outcome outcome = landfall.submit(inserts.toBuilder().setId(id).build());
                if (outcome instanceof Outcome.Committed) {
                    return !outcome.replay();
                }
                if (outcome instanceof Outcome.Lost lost && lost.reason() == Reason.EXISTS) {
                    throw new IllegalStateException("%s already has the key '%s', and an import overwrites nothing"
                                    .formatted(
                                            collection,
                                            Words.printable(
                                                    lost.parts().getFirst().getKey()))
                            + ". Delete it and run the same command again, or use a new cluster");
                }
                trouble = outcome.message();
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        } while (System.nanoTime() - end < 0);
        throw new IllegalStateException("a batch of " + collection + " did not land in time (" + trouble
                + "). Check `landfall status`, and run the same command again");
    }
}
