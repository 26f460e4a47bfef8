package io.landfall.undo;

import static java.util.Objects.requireNonNull;

import io.landfall.api.Before;
import io.landfall.api.Entry;
import io.landfall.api.Fate;
import io.landfall.api.KeyRange;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.api.Transaction;
import io.landfall.api.Write;
import io.landfall.undo.OldValues.Replacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Reverses transactions that have landed, each by one atomic transaction with the name `NAME~undo`. It keeps nothing
/// of its own, so it may be killed, or run twice at once.
///
/// Invariant: an undo checks every key that it writes, at a revision up to which it has read the key's later writers.
/// So it lands only if none is in its way. That goes for counters too, which somebody may have set anew meanwhile.
/// An erasure either deletes the key, or marks the collection, all of which is checked where the key is absent.
public final class Undo {
    /// @param patience how long to keep trying one undo that loses to rivals
    public record Options(OldValues oldValues, boolean mayGoNegative, Duration patience) {}

    /// The limits of one transaction, less room for its ID.
    private static final int MOST_CHECKS_AND_ACTIONS = 10_000;

    private static final int MOST_BYTES = (1 << 20) - 1024;
    private static final String LABEL = "undo";
    private static final Duration PAUSE = Duration.ofMillis(20);

    /// To delete it leaves a change, by which later undos learn that a range without keys has been taken back.
    private static final KeyRange NO_KEYS =
            KeyRange.newBuilder().setStart("~").setEnd("~").build();

    private final ClusterCalls cluster;
    private final String clusterId;
    private final Options options;

    /// Those that need no attempt.
    private final List<Verdict> settled = new ArrayList<>();

    /// The newest first, since it may be in the way of older ones.
    private final List<Landing> landings = new ArrayList<>();

    private final Map<Replacement, Before> oldValues;
    private final LaterWrites later;

    /// @param ids any attempt stands for its name
    public Undo(ClusterCalls cluster, Collection<String> ids, Options options) {
        this.cluster = cluster;
        this.options = options;
        clusterId = cluster.clusterId();
        ids.stream().map(Names::of).distinct().map(this::lastRedo).distinct().forEachOrdered(this::load);
        landings.sort(Comparator.comparing(Landing::time).reversed());
        later = new LaterWrites(cluster, clusterId, landings);
        Set<Replacement> unknown = new HashSet<>();
        landings.forEach(landing -> landing.writes().forEach((key, written) -> {
            if (!written.write().hasBefore()) {
                unknown.add(new Replacement(key, written.revision(), written.transaction()));
            }
        }));
        oldValues = unknown.isEmpty() ? Map.of() : options.oldValues.find(unknown);
    }

    /// If a name's undo has been undone, its writes stand again, and are now that transaction's.
    private String lastRedo(String name) {
        String undo = Names.undoOf(name);
        String redo = Names.undoOf(undo);
        try {
            Set<String> redone = committedIn(cluster.lookUp(redo));
            // Otherwise that name has been used for something else.
            return !redone.isEmpty() && redone.equals(committedIn(cluster.lookUp(undo))) ? lastRedo(redo) : name;
        } catch (Refusal _) {
            // No transaction can have that name. If none can have this one either, loading it says so.
            return name;
        }
    }

    private void load(String name) {
        try {
            if (!Names.withoutRepairs(name).equals(name)) {
                throw new Refusal("a repair is undone together with its partial. Name " + Names.withoutRepairs(name));
            }
            List<Outcome> outcomes = Landing.outcomes(cluster, name);
            earlierUndo(name, Landing.collectionsOf(outcomes), cluster.lookUp(Names.undoOf(name)))
                    .ifPresentOrElse(settled::add, () -> landings.add(Landing.load(cluster, clusterId, outcomes)));
        } catch (Refusal refusal) {
            settled.add(new Verdict.Refused(name, refusal.why()));
        }
    }

    /// Says what [#apply] would do if nothing else were written meanwhile. It takes no turn, and writes nothing.
    public void plan(Consumer<Verdict> verdicts) {
        Map<Key, Entry> entries = new HashMap<>();
        Map<String, Refusal> unreadable = new HashMap<>();
        for (Landing landing : landings) {
            try {
                entries.putAll(entriesOf(read(landing, false)));
            } catch (Refusal refusal) {
                unreadable.put(landing.name(), refusal);
            }
        }
        Map<Key, KeyWriters> writers = new HashMap<>();
        Function<Key, KeyWriters> writersOf =
                key -> writers.computeIfAbsent(key, _ -> later.of(key).copy());
        long[] revision = {Long.MAX_VALUE / 2};
        inAnOrderThatWorks(verdicts, landing -> {
            if (unreadable.get(landing.name()) instanceof Refusal refusal) {
                throw refusal;
            }
            List<Reversal> reversals = reverse(landing, entries, writersOf);
            var _ = transaction(Names.undoOf(landing.name()), landing, reversals, _ -> 1L);
            revision[0]++;
            for (Reversal each : reversals) {
                entries.put(each.key(), each.after());
                writersOf
                        .apply(each.key())
                        .add(
                                revision[0],
                                Names.undoOf(landing.name()),
                                each.action().hasAdd());
            }
            later.sweptBy(landing)
                    .forEach(key -> writersOf.apply(key).add(revision[0], Names.undoOf(landing.name()), false));
            return new Verdict.Ready(landing.name(), reversals);
        });
    }

    /// Undoes each that can be. If it throws, one undo may be open, and running it again learns what became of that.
    public void apply(Consumer<Verdict> verdicts) {
        inAnOrderThatWorks(verdicts, this::land);
    }

    /// Clocks only suggest the order, so whatever was refused is tried again once another has been undone.
    private void inAnOrderThatWorks(Consumer<Verdict> verdicts, Function<Landing, Verdict> undo) {
        List<Landing> left = landings;
        List<Verdict> refused = new ArrayList<>();
        for (int before = Integer.MAX_VALUE; left.size() < before; ) {
            before = left.size();
            List<Landing> again = new ArrayList<>();
            refused.clear();
            for (Landing landing : left) {
                try {
                    verdicts.accept(undo.apply(landing));
                } catch (Refusal refusal) {
                    again.add(landing);
                    refused.add(new Verdict.Refused(landing.name(), refusal.why()));
                }
            }
            left = again;
        }
        settled.forEach(verdicts);
        refused.forEach(verdicts);
    }

    /// The first attempt takes no turn, since its changes may take long to read. Later ones keep busy keys still.
    private Verdict land(Landing landing) {
        String name = Names.undoOf(landing.name());
        long endNanos = 0;
        for (int attempt = 0; ; attempt++) {
            Optional<Outcome> known = cluster.lookUp(name);
            if (earlierUndo(landing.name(), Landing.collectionsOf(landing.outcomes()), known)
                            .orElse(null)
                    instanceof Verdict earlier) {
                return earlier;
            }
            Fate fate = known.map(Outcome::getFate).orElse(Fate.getDefaultInstance());
            String trouble = "an earlier attempt is still open";
            if (known.isEmpty() || fate.getState() == Fate.State.LOST) {
                Attempt made;
                try {
                    made = attempt(landing, known.isEmpty() ? name : fate.getNextId(), attempt > 0);
                } catch (Refusal refusal) {
                    // Another run may have just undone it, and so be the later writer, or have taken the ID.
                    if (known.map(Outcome::getFate).equals(cluster.lookUp(name).map(Outcome::getFate))) {
                        throw refusal;
                    }
                    continue;
                }
                if (made.outcome.getOutcome() == Outcome.Kind.COMMITTED && !made.outcome.getReplay()) {
                    return new Verdict.Undone(landing.name(), made.outcome.getId(), made.reversals);
                }
                trouble = made.outcome.getMessage();
            }
            endNanos = endNanos == 0 ? cluster.nanoTime() + options.patience.toNanos() : endNanos;
            if (cluster.nanoTime() - endNanos > 0) {
                throw new IllegalStateException(name + " did not land in time (" + trouble
                        + "). Check `landfall status`, and run the same command again");
            }
            cluster.sleep(PAUSE);
        }
    }

    private record Attempt(Outcome outcome, List<Reversal> reversals) {}

    private Attempt attempt(Landing landing, String id, boolean takesTurns) {
        Map<String, ReadResponse> reads = read(landing, takesTurns);
        List<Reversal> reversals = reverse(landing, entriesOf(reads), later::of);
        Transaction undo = transaction(
                id,
                landing,
                reversals,
                collection -> requireNonNull(reads.get(collection)).getRevision());
        return new Attempt(cluster.submit(undo), reversals);
    }

    private static Optional<Verdict> earlierUndo(String name, Set<String> collections, Optional<Outcome> known) {
        Fate fate = known.map(Outcome::getFate).orElse(Fate.getDefaultInstance());
        return switch (fate.getState()) {
            case COMMITTED -> {
                if (!collections.containsAll(committedIn(known))) {
                    throw nameIsTaken(fate);
                }
                yield Optional.of(new Verdict.UndoneEarlier(name, fate.getAttempt()));
            }
            case PARTIAL, DECLINED, WITHHELD -> throw nameIsTaken(fate);
            case PENDING, LOST, STATE_UNSPECIFIED, UNRECOGNIZED -> Optional.empty();
        };
    }

    /// The collections of a name that has committed, or else none.
    private static Set<String> committedIn(Optional<Outcome> known) {
        return known.filter(asked -> asked.getFate().getState() == Fate.State.COMMITTED).stream()
                .map(asked -> asked.getFate().hasOutcome() ? asked.getFate().getOutcome() : asked)
                .flatMap(outcome -> outcome.getPartsList().stream())
                .map(PartOutcome::getCollection)
                .collect(Collectors.toSet());
    }

    private static Refusal nameIsTaken(Fate fate) {
        return new Refusal("the name " + fate.getName() + " has been used for something else");
    }

    /// By collection, in one order, so that two undos do not wait for each other's turns.
    private Map<String, ReadResponse> read(Landing landing, boolean takesTurns) {
        SortedMap<String, ReadRequest.Builder> requests = new TreeMap<>();
        for (Key key : landing.writes().keySet()) {
            requests.computeIfAbsent(
                            key.collection(), name -> ReadRequest.newBuilder().setCollection(name))
                    .addKeys(key.key());
        }
        Set<String> whole = checkedWhole(landing);
        Map<String, ReadResponse> reads = new TreeMap<>();
        requests.forEach((collection, request) -> {
            if (takesTurns) {
                request.getTurnBuilder().setName(Names.undoOf(landing.name())).setWhole(whole.contains(collection));
            }
            ReadResponse read = cluster.read(request.build());
            later.catchUp(collection, read);
            reads.put(collection, read);
        });
        return reads;
    }

    private static Map<Key, Entry> entriesOf(Map<String, ReadResponse> reads) {
        Map<Key, Entry> entries = new HashMap<>();
        reads.forEach((collection, read) ->
                read.getEntriesList().forEach(entry -> entries.put(new Key(collection, entry.getKey()), entry)));
        return entries;
    }

    private List<Reversal> reverse(Landing landing, Map<Key, Entry> entries, Function<Key, KeyWriters> writers) {
        landing.writes().forEach((key, written) -> {
            if (later.isErased(key, written.revision())) {
                throw new Refusal(key + " has been erased since");
            }
        });
        landing.writes()
                .forEach((key, written) -> writers.apply(key)
                        .inTheWayOf(written.revision(), written.write().hasDelta())
                        .ifPresent(id -> {
                            throw new Refusal(id + " has since written " + key);
                        }));
        List<Reversal> reversals = new ArrayList<>();
        landing.writes().forEach((key, written) -> {
            Before found = oldValues.get(new Replacement(key, written.revision(), written.transaction()));
            Write write = found == null
                    ? written.write()
                    : written.write().toBuilder().setBefore(found).build();
            reversals.add(Reversal.of(key, write, requireNonNull(entries.get(key)), options.mayGoNegative));
        });
        return reversals;
    }

    /// Where checks of single keys would be too many, or prove too little: a key that was deleted passes its check
    /// again
    /// after others have put and deleted it.
    private static Set<String> checkedWhole(Landing landing) {
        boolean isLarge = 2 * landing.writes().size() > MOST_CHECKS_AND_ACTIONS;
        return landing.writes().entrySet().stream()
                .filter(each -> isLarge || each.getValue().write().getDeleted())
                .map(each -> each.getKey().collection())
                .collect(Collectors.toSet());
    }

    private static Transaction transaction(
            String id, Landing landing, List<Reversal> reversals, Function<String, Long> revisions) {
        Set<String> whole = checkedWhole(landing);
        Map<String, Part.Builder> parts = new TreeMap<>();
        for (Reversal each : reversals) {
            Part.Builder part = parts.computeIfAbsent(
                    each.key().collection(), name -> Part.newBuilder().setCollection(name));
            if (whole.contains(part.getCollection())) {
                part.setRevision(revisions.apply(part.getCollection()));
            } else {
                part.addChecksBuilder()
                        .setKey(each.key().key())
                        .setRevision(each.now().getRevision());
            }
            part.addActions(each.action());
        }
        for (String collection : landing.swept()) {
            parts.computeIfAbsent(
                    collection, name -> Part.newBuilder().setCollection(name).addDeleteRanges(NO_KEYS));
        }
        Transaction.Builder undo =
                Transaction.newBuilder().setId(id).setAtomic(true).setLabel(LABEL);
        parts.values().forEach(undo::addParts);
        Transaction built = undo.build();
        if (reversals.size() > MOST_CHECKS_AND_ACTIONS
                || (reversals.size() > 1 && built.getSerializedSize() > MOST_BYTES)) {
            throw new Refusal("what it replaced is more than one transaction may write."
                    + " `landfall restore --collection` gives a copy to take it from");
        }
        return built;
    }
}
