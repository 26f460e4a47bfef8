package io.landfall.cli;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import io.landfall.api.Action;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Fate.State;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.api.Reason;
import io.landfall.api.Transaction;
import io.landfall.client.Fate;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.server.common.RequestLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/// Loads keys into collections, a batch of one collection's keys to a transaction.
///
/// It keeps no record of its own. A batch's name comes from a digest of all that is loaded into its collection, and
/// from its place in that, and a name lands at most once. So a later run skips what has landed, even if the application
/// has changed or deleted those keys since. Changing where batches end would break that.
final class Importer {
    private static final int BATCH_KEYS = 1000;
    private static final int BATCH_BYTES = 256 << 10;
    /// Beside those, and with them well within a transaction's limit.
    private static final int DEFERRED_BYTES = 2 * BATCH_BYTES;

    private static final int BATCHES_IN_FLIGHT = 32;
    private static final int DIGEST_CHARS = 16;

    private static final com.google.protobuf.Duration DEFERRED_TTL = Durations.fromDays(RequestLimits.TTL.toDays());

    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);

    private enum Landing {
        NOW,
        EARLIER
    }

    /// Makes the part for one attempt at a batch.
    private interface PartMaker {
        Part make(List<Entry> entries, Map<ByteString, Put> expiries);
    }

    private record Sent(Target target, List<Entry> batch, CompletableFuture<Landing> landing) {}

    private final Landfall landfall;
    private final Duration deadline;
    private final boolean overwrite;
    private final String label;
    private final long keys;
    private final List<Target> targets = new ArrayList<>();
    private final Queue<Sent> inFlight = new ArrayDeque<>();
    private long done;
    private long reportAtNanos = System.nanoTime();

    /// @param deadline how long to keep trying one batch
    /// @param overwrite without it, every key is checked to be absent
    /// @param label what reports of progress start with
    /// @param keys how many will be added in all
    Importer(Landfall landfall, Duration deadline, boolean overwrite, String label, long keys) {
        this.landfall = landfall;
        this.deadline = deadline;
        this.overwrite = overwrite;
        this.label = label;
        this.keys = keys;
    }

    /// One collection's share. Its counts are final after [#finish].
    final class Target {
        final String collection;

        long loaded;
        long loadedEarlier;

        private final String namePrefix;
        private final PartMaker parts;
        private List<Entry> batch = new ArrayList<>();
        private Map<ByteString, Put> expiries = new HashMap<>();
        private int batchBytes;
        private int deferredBytes;

        /// Where the batch's second and later transactions begin, if its deferred expiries do not fit in one.
        private List<Integer> splits = new ArrayList<>();

        private long batched;

        private Target(String collection, String namePrefix, PartMaker parts) {
            this.collection = collection;
            this.namePrefix = namePrefix;
            this.parts = parts;
        }

        void add(Entry entry) {
            add(entry, Put.getDefaultInstance());
        }

        /// @param expiry has the `ttl` and `on_expiry` of the key's put, if any
        void add(Entry entry, Put expiry) {
            // The key is sent twice, in its check and in its put.
            int bytes = entry.getSerializedSize() + entry.getKeyBytes().size() + expiry.getSerializedSize();
            if (batch.size() == BATCH_KEYS || batchBytes + bytes > BATCH_BYTES) {
                send();
            }
            batch.add(entry);
            if (expiry.hasTtl()) {
                expiries.put(entry.getKeyBytes(), expiry);
            }
            batchBytes += bytes;
        }

        /// Until every key is loaded, a counter has the longest `ttl`. A lapse's add keeps that, and any other write
        /// ends it or is refused. It does not move the batch's end.
        void addCounter(Entry entry, Put expiry) {
            add(entry);
            if (deferredBytes > 0 && deferredBytes + expiry.getSerializedSize() > DEFERRED_BYTES) {
                splits.add(batch.size() - 1);
                deferredBytes = 0;
            }
            deferredBytes += expiry.getSerializedSize();
            expiries.put(
                    entry.getKeyBytes(), expiry.toBuilder().setTtl(DEFERRED_TTL).build());
        }

        /// The batch's own name lands last, so it still says that all of the batch has.
        private Landing landInPieces(
                String name, List<Entry> entries, Map<ByteString, Put> expiries, List<Integer> ends) {
            int start = 0;
            if (!ends.isEmpty() && landfall.fate(name).filter(Fate::landed).isEmpty()) {
                for (int end : ends) {
                    List<Entry> piece = entries.subList(start, end);
                    var _ = land(collection, name + "-" + end, () -> parts.make(piece, expiries));
                    start = end;
                }
            }
            List<Entry> rest = entries.subList(start, entries.size());
            return land(collection, name, () -> parts.make(rest, expiries));
        }

        private void send() {
            if (batch.isEmpty()) {
                return;
            }
            List<Entry> entries = batch;
            Map<ByteString, Put> ofEntries = expiries;
            List<Integer> ends = splits;
            String name = namePrefix + (batched + 1) + "-" + (batched + entries.size());
            awaitAllBut(BATCHES_IN_FLIGHT - 1);
            inFlight.add(new Sent(
                    this,
                    entries,
                    CompletableFuture.supplyAsync(
                            () -> landInPieces(name, entries, ofEntries, ends), Thread::startVirtualThread)));
            batched += entries.size();
            batch = new ArrayList<>();
            expiries = new HashMap<>();
            splits = new ArrayList<>();
            batchBytes = 0;
            deferredBytes = 0;
        }
    }

    Target into(String collection, String digest) {
        targets.add(new Target(
                collection, namePrefix(digest), (entries, expiries) -> inserts(collection, entries, expiries)));
        return targets.getLast();
    }

    /// Sets the expiries of keys that [#into] has loaded by [Target#addCounter], under the same digest.
    Target expiriesOf(String collection, String digest) {
        String loader = namePrefix(digest);
        targets.add(new Target(
                collection,
                "ttl-" + loader,
                (entries, expiries) -> putsIfUnchanged(collection, loader, entries, expiries)));
        return targets.getLast();
    }

    static String namePrefix(String digest) {
        return "import-" + digest.substring(0, DIGEST_CHARS) + "-";
    }

    void finish() {
        targets.forEach(Target::send);
        awaitAllBut(0);
    }

    /// A draft would encode it, only for it to be parsed and encoded again.
    private Part inserts(String collection, List<Entry> entries, Map<ByteString, Put> expiries) {
        Part.Builder part = Part.newBuilder().setCollection(collection);
        for (Entry entry : entries) {
            Action action = put(collection, entry, expiries);
            if (!overwrite || needsAnAbsentKey(action.getPut())) {
                part.addChecks(Check.newBuilder().setKeyBytes(entry.getKeyBytes()));
            }
            part.addActions(action);
        }
        return part.build();
    }

    private static boolean needsAnAbsentKey(Put put) {
        return put.hasTtl()
                && put.getOnExpiryCount() == 0
                && RequestLimits.RESERVATION.matcher(put.getText()).lookingAt();
    }

    /// Deletes the keys that the part needs absent, unless its batch has landed. They are read before that is asked,
    /// and deleted only at those revisions, so a deletion that comes late cannot take what the batch has put.
    private void makeWayFor(Part part, String name) {
        List<String> keys = part.getChecksList().stream().map(Check::getKey).toList();
        Part.Builder deletions = Part.newBuilder().setCollection(part.getCollection());
        for (Entry found : landfall.read(part.getCollection(), keys).getEntriesList()) {
            deletions.addChecks(Check.newBuilder().setKey(found.getKey()).setRevision(found.getRevision()));
            deletions
                    .addActionsBuilder()
                    .getDeleteBuilder()
                    .setKey(found.getKey())
                    .setCancelExpiry(true);
        }
        if (landfall.fate(name).filter(fate -> fate.state() == State.LOST).isPresent()) {
            var _ = landfall.submit(Transaction.newBuilder()
                    .setId("clear-import-" + UUID.randomUUID())
                    .addParts(deletions)
                    .build());
        }
    }

    /// Leaves out a key whose expiry a write has ended or replaced since it was loaded, since a put would undo that.
    /// One that only lapses have added to keeps their sum.
    ///
    /// @param loader how the IDs of the transactions that loaded the keys start
    private Part putsIfUnchanged(String collection, String loader, List<Entry> entries, Map<ByteString, Put> expiries) {
        List<String> wanted = entries.stream().map(Entry::getKey).toList();
        Part.Builder part = Part.newBuilder().setCollection(collection);
        for (Entry found : landfall.read(collection, wanted).getEntriesList()) {
            if (found.getTransaction().startsWith(loader)
                    || found.getExpiry().getTtl().equals(DEFERRED_TTL)) {
                part.addChecks(Check.newBuilder().setKey(found.getKey()).setRevision(found.getRevision()));
                part.addActions(put(collection, found, expiries));
            }
        }
        return part.build();
    }

    private Action put(String collection, Entry entry, Map<ByteString, Put> expiries) {
        Put.Builder put = Put.newBuilder().setKeyBytes(entry.getKeyBytes()).setCancelExpiry(overwrite);
        put.mergeFrom(expiries.getOrDefault(entry.getKeyBytes(), Put.getDefaultInstance()));
        switch (entry.getValueCase()) {
            case TEXT -> put.setTextBytes(entry.getTextBytes());
            case INT -> put.setInt(entry.getInt());
            case BYTES -> put.setBytes(entry.getBytes());
            case VALUE_NOT_SET -> throw new IllegalStateException("a key of " + collection + " has no value");
        }
        return Action.newBuilder().setPut(put).build();
    }

    private void awaitAllBut(int batches) {
        while (inFlight.size() > batches) {
            Sent oldest = inFlight.remove();
            switch (oldest.landing.join()) {
                case NOW -> oldest.target.loaded += oldest.batch.size();
                case EARLIER -> oldest.target.loadedEarlier += oldest.batch.size();
            }
            done += oldest.batch.size();
            if (System.nanoTime() - reportAtNanos >= 0) {
                reportAtNanos = System.nanoTime() + BETWEEN_REPORTS.toNanos();
                // Staged parts may add keys that an export did not count.
                long all = Math.max(done, keys);
                System.err.printf("%s: %d of %d keys (%d%%)%n", label, done, all, 100 * done / all);
            }
        }
    }

    /// Whoever knows the file, or sees one batch's name, can work out the others and use them elsewhere.
    private static void requireOwn(Fate fate, String collection) {
        if (fate.attempts().stream()
                .map(attempt -> attempt.getCollectionsList())
                .anyMatch(touched -> !touched.isEmpty() && !touched.contains(collection))) {
            throw new IllegalStateException(fate.name() + " names a batch of this import into " + collection
                    + ", and was used in another collection. To load all its rows under new names, add --again with a"
                    + " label that nobody can guess, and --overwrite");
        }
    }

    private static boolean wasUndone(Fate fate) {
        return fate.attempts().stream().anyMatch(attempt -> attempt.getReason() == Reason.UNDONE);
    }

    /// This does not use `transact`, which would decline the name for good if a key exists: the operator may delete
    /// that key, and run the import again.
    private Landing land(String collection, String name, Supplier<Part> attempt) {
        long end = System.nanoTime() + deadline.toNanos();
        String trouble = "an earlier run's attempt is still pending";
        do {
            Optional<Fate> fate = landfall.fate(name);
            fate.ifPresent(known -> requireOwn(known, collection));
            if (fate.filter(Fate::landed).isPresent()) {
                return Landing.EARLIER;
            }
            if (fate.filter(Importer::wasUndone).isPresent()) {
                throw new IllegalStateException(
                        "a restore has undone " + name + ", a batch of this import into " + collection
                                + ". To load all its rows once more, add --again with a new label, and --overwrite");
            }
            if (fate.isEmpty() || fate.get().state() != State.PENDING) {
                String id = fate.filter(known -> known.state() == State.LOST)
                        .map(known -> known.answer().getNextId())
                        .orElse(name);
                Part part = attempt.get();
                if (part.getActionsCount() == 0) {
                    return Landing.EARLIER;
                }
                Outcome outcome = landfall.submit(
                        Transaction.newBuilder().setId(id).addParts(part).build());
                if (outcome instanceof Outcome.Committed) {
                    return outcome.replay() ? Landing.EARLIER : Landing.NOW;
                }
                if (outcome instanceof Outcome.Lost lost && lost.reason() == Reason.EXISTS && overwrite) {
                    makeWayFor(part, name);
                } else if (outcome instanceof Outcome.Lost lost && lost.reason() == Reason.EXISTS) {
                    throw new IllegalStateException("%s already has the key '%s'"
                                    .formatted(
                                            collection,
                                            Words.printable(
                                                    lost.parts().getFirst().getKey()))
                            + ". Delete it and run the same command again, or add --overwrite");
                }
                trouble = outcome.message();
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        } while (System.nanoTime() - end < 0);
        throw new IllegalStateException("a batch of " + collection + " did not land in time (" + trouble
                + "). Check `landfall status`, and run the same command again");
    }
}
