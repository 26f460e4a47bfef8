package io.landfall.checker.promises;

import static io.landfall.checker.facts.CommitOrder.KEY_ORDER;

import io.landfall.api.Call;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.ScanRequest;
import io.landfall.api.Write;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Rules;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/// An atomic commit is answered without revisions, so [RealTimeOrder] learns nothing from it. This takes them from the
/// commit orders. A transaction is *known* from the moment that anyone was told of its commit, or saw any part of it.
final class AtomicsAreSeen extends Promise {
    private static final Set<Reason> ABOUT_A_VALUE =
            EnumSet.of(Reason.EXISTS, Reason.OUT_OF_BOUNDS, Reason.NOT_AN_INTEGER, Reason.OVERFLOW);

    /// For each moment at which it rose, the highest revision that a known transaction has written something at.
    private static final class Floors {
        private final NavigableMap<Long, Long> byNanos = new TreeMap<>();

        void add(long nanos, long revision) {
            if (revision > before(nanos + 1)) {
                byNanos.put(nanos, revision);
                while (byNanos.higherEntry(nanos) instanceof Map.Entry<Long, Long> later
                        && later.getValue() < revision) {
                    byNanos.remove(later.getKey());
                }
            }
        }

        long before(long nanos) {
            return byNanos.lowerEntry(nanos) instanceof Map.Entry<Long, Long> floor ? floor.getValue() : 0;
        }
    }

    /// What must be seen in one collection.
    private static final class Known {
        final Floors anyKey = new Floors();
        final NavigableMap<String, Floors> byKey = new TreeMap<>(KEY_ORDER);

        long floorOf(Stream<String> keys, long nanos) {
            return keys.mapToLong(key -> byKey.get(key) instanceof Floors floors ? floors.before(nanos) : 0)
                    .max()
                    .orElse(0);
        }
    }

    AtomicsAreSeen() {
        super(
                "atomic-seen",
                "Once an atomic transaction is known, every read, scan, page of changes and refusal sees all of it.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        Map<String, Known> byCollection = new HashMap<>();
        facts.dossiers().stream().filter(Dossier::isAtomic).forEach(dossier -> note(facts, dossier, byCollection));
        for (Operation read : facts.operations()) {
            if (byCollection.get(read.collection()) instanceof Known known) {
                Facts.revisionRead(read).ifPresent(revision -> {
                    long floor = revision >= known.anyKey.before(read.startNanos()) ? 0 : floorOf(read, known);
                    findings.require(
                            revision >= floor,
                            "%s met revision %s, and missed an atomic commit at %s",
                            read,
                            revision,
                            floor);
                });
            }
        }
        for (Dossier dossier : facts.dossiers()) {
            for (Part part : dossier.parts()) {
                PartOutcome refusal = dossier.outcomeOf(part);
                if (ABOUT_A_VALUE.contains(refusal.getReason())
                        && byCollection.get(part.getCollection()) instanceof Known known) {
                    long floor = known.floorOf(Stream.of(refusal.getKey()), dossier.submittedNanos());
                    findings.require(
                            floor == 0 || wasTrueFrom(floor, facts, dossier, part),
                            "%s got %s, and so missed an atomic commit at revision %s",
                            dossier.id(),
                            refusal,
                            floor);
                }
            }
        }
    }

    private static void note(Facts facts, Dossier dossier, Map<String, Known> byCollection) {
        long knownNanos = dossier.finalNanos();
        for (Part part : dossier.parts()) {
            long revision = facts.order(part.getCollection()).revisionOf(dossier.id());
            if (revision > 0) {
                knownNanos = Math.min(
                        knownNanos, facts.timeline(part.getCollection()).reachedNanos(revision));
            }
        }
        for (Part part : dossier.parts()) {
            CommitOrder order = facts.order(part.getCollection());
            long revision = order.revisionOf(dossier.id());
            if (revision > 0 && knownNanos < Long.MAX_VALUE) {
                Known known = byCollection.computeIfAbsent(part.getCollection(), _ -> new Known());
                known.anyKey.add(knownNanos, revision);
                for (Write write : order.change(revision).getWritesList()) {
                    known.byKey
                            .computeIfAbsent(write.getKey(), _ -> new Floors())
                            .add(knownNanos, revision);
                }
            }
        }
    }

    private static long floorOf(Operation read, Known known) {
        Call call = read.call();
        if (call.hasChanges()) {
            boolean waits = !call.getChanges().getLocal() && !call.getChanges().getFollowing();
            return waits ? known.anyKey.before(read.startNanos()) : 0;
        }
        return known.floorOf(
                call.hasScan() ? keysOfPage(read, known) : call.getRead().getKeysList().stream(), read.startNanos());
    }

    /// Towards another page, one is only known to cover the keys as far as its own entries go.
    private static Stream<String> keysOfPage(Operation scan, Known known) {
        ScanRequest request = scan.call().getScan();
        var entries = scan.heard().getScan().getEntriesList();
        boolean isFirst = request.getPageToken().isEmpty();
        boolean isLast = scan.heard().getScan().getNextPageToken().isEmpty();
        if (request.getLocal() || (entries.isEmpty() && !(isFirst && isLast))) {
            return Stream.empty();
        }
        boolean isLowest = request.getReverse() ? isLast : isFirst;
        boolean isHighest = request.getReverse() ? isFirst : isLast;
        var rising = request.getReverse() ? entries.reversed() : entries;
        return known
                .byKey
                .tailMap(isLowest ? request.getStart() : rising.getFirst().getKey(), true)
                .keySet()
                .stream()
                .takeWhile(key ->
                        isHighest || KEY_ORDER.compare(key, rising.getLast().getKey()) <= 0)
                .takeWhile(key -> request.getEnd().isEmpty() || KEY_ORDER.compare(key, request.getEnd()) < 0)
                .filter(key -> key.startsWith(request.getPrefix()));
    }

    private static boolean wasTrueFrom(long floor, Facts facts, Dossier dossier, Part part) {
        PartOutcome refusal = dossier.outcomeOf(part);
        var claimed = new Rules.Objection(refusal.getReason(), refusal.getKey());
        CommitOrder order = facts.order(part.getCollection());
        long last = Math.min(order.last(), facts.timeline(part.getCollection()).atMost(dossier.finalNanos()));
        return Rules.states(part, order, floor, last)
                .anyMatch(state -> Rules.objections(part, order, state).contains(claimed));
    }
}
