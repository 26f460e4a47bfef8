package io.landfall.checker.facts;

import io.landfall.api.Answer;
import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Timeline.Sighting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// A history, indexed by ID and by collection. It judges nothing.
public final class Facts {
    private static final CommitOrder NO_CHANGES = new CommitOrder(Map.of());
    private static final Timeline NOTHING_SEEN = new Timeline(new ArrayList<>(), new ArrayList<>());

    private final History history;
    private final List<Name> names;
    private final Map<String, Dossier> dossiers = new LinkedHashMap<>();
    private final Map<String, CommitOrder> orders = new TreeMap<>();
    private final Map<String, Timeline> timelines = new HashMap<>();

    public Facts(History history) {
        this.history = history;
        gatherOrders();
        gatherDossiers();
        gatherTimelines();
        names = Name.of(dossiers());
    }

    /// The revision that a read, scan or list of changes was answered at. A tentative read has none.
    public static OptionalLong revisionRead(Operation operation) {
        Answer answer = operation.heard();
        return switch (answer.getResponseCase()) {
            case READ ->
                operation.call().getRead().getTurn().getRelease()
                                || answer.getRead().getTentative()
                        ? OptionalLong.empty()
                        : OptionalLong.of(answer.getRead().getRevision());
            case SCAN -> OptionalLong.of(answer.getScan().getRevision());
            case CHANGES -> OptionalLong.of(answer.getChanges().getRevision());
            default -> OptionalLong.empty();
        };
    }

    public Conditions conditions() {
        return history.conditions();
    }

    public List<Operation> operations() {
        return history.operations();
    }

    public boolean afterHealing(Operation operation) {
        return operation.startNanos() >= history.healedNanos();
    }

    public Collection<Dossier> dossiers() {
        return dossiers.values();
    }

    /// The attempts of each name.
    public Collection<Name> names() {
        return names;
    }

    public @Nullable Dossier dossier(String id) {
        return dossiers.get(id);
    }

    /// The collections that are known to exist.
    public Set<String> collections() {
        return orders.keySet();
    }

    public CommitOrder order(String collection) {
        return orders.getOrDefault(collection, NO_CHANGES);
    }

    public Timeline timeline(String collection) {
        return timelines.getOrDefault(collection, NOTHING_SEEN);
    }

    /// One revision for each state that the part may have met between two moments, in order.
    public LongStream statesBetween(Part part, long fromNanos, long toNanos) {
        CommitOrder order = order(part.getCollection());
        Timeline timeline = timeline(part.getCollection());
        return Rules.states(part, order, timeline.atLeast(fromNanos), Math.min(order.last(), timeline.atMost(toNanos)));
    }

    /// No rival can take the transaction's keys before this moment.
    public long safeUntilNanos(Dossier dossier) {
        return dossier.submittedNanos() + (conditions().trueClocks() ? dossier.holdNanos() : 0);
    }

    /// Where answers disagree about a revision, the first one recorded stands, and a promise reports the others.
    private void gatherOrders() {
        var changes = new HashMap<String, Map<Long, Change>>();
        for (Operation operation : operations()) {
            Answer answer = operation.heard();
            if (answer.hasCollection() || revisionRead(operation).isPresent()) {
                var byRevision = changes.computeIfAbsent(operation.collection(), _ -> new HashMap<>());
                answer.getChanges()
                        .getChangesList()
                        .forEach(change -> byRevision.putIfAbsent(change.getRevision(), change));
            }
        }
        changes.forEach((collection, byRevision) -> orders.put(collection, new CommitOrder(byRevision)));
        for (Operation operation : operations()) {
            CommitOrder order = orders.get(operation.collection());
            for (Entry entry : operation.heard().getRead().getEntriesList()) {
                if (order != null && entry.getProvisional()) {
                    order.shown(entry);
                }
            }
        }
    }

    private void gatherDossiers() {
        for (Operation operation : operations()) {
            if (!operation.id().isEmpty()) {
                Dossier dossier = dossiers.computeIfAbsent(operation.id(), Dossier::new);
                dossier.asked(operation);
                Answer answer = operation.heard();
                if (answer.hasOutcome() && !operation.call().hasDecline()) {
                    dossier.heard(operation, answer.getOutcome());
                } else if (answer.getFailure().hasFirst()) {
                    dossier.heard(operation, answer.getFailure().getFirst());
                }
            }
        }
        for (Operation operation : operations()) {
            for (Outcome listed : outcomesOfOthers(operation)) {
                Dossier dossier = dossiers.get(listed.getId());
                if (dossier != null) {
                    dossier.heard(operation, listed);
                }
            }
        }
        dossiers().forEach(dossier -> dossier.settle(parts -> explains(parts, dossier.id())));
    }

    /// Whether this content accounts for every change that was made under the ID, in whichever collection.
    private boolean explains(List<Part> content, String id) {
        List<String> named = content.stream().map(Part::getCollection).toList();
        return content.stream().allMatch(part -> fits(id, part))
                && collections().stream()
                        .allMatch(each -> named.contains(each) || order(each).revisionOf(id) == 0);
    }

    /// The outcomes in an answer, other than that of the ID which was asked about.
    private static List<Outcome> outcomesOfOthers(Operation operation) {
        if (operation.call().hasDecline() && operation.heard().hasOutcome()) {
            return List.of(operation.outcome());
        }
        return operation.fate().hasOutcome() ? List.of(operation.fate().getOutcome()) : operation.partials();
    }

    private boolean fits(String id, Part part) {
        CommitOrder order = order(part.getCollection());
        long revision = order.revisionOf(id);
        return revision == 0 || (Rules.wrote(part, order, revision) && Rules.valid(part, order, revision - 1));
    }

    private void gatherTimelines() {
        var reached = new HashMap<String, List<Sighting>>();
        var notPassed = new HashMap<String, List<Sighting>>();
        for (Operation operation : operations()) {
            revisionRead(operation).ifPresent(revision -> {
                add(reached, operation.collection(), new Sighting(operation, revision));
                if (!operation.call().getChanges().getLocal()) {
                    add(notPassed, operation.collection(), new Sighting(operation, revision));
                }
            });
        }
        for (Dossier dossier : dossiers()) {
            for (Dossier.Told told : dossier.told()) {
                for (PartOutcome part : told.outcome().getPartsList()) {
                    if (part.getState() == PartOutcome.State.LANDED) {
                        add(reached, part.getCollection(), new Sighting(told.by(), part.getRevision()));
                    }
                }
            }
            for (Part part : dossier.parts()) {
                long revision = order(part.getCollection()).revisionOf(dossier.id());
                if (revision > 0) {
                    add(
                            notPassed,
                            part.getCollection(),
                            new Sighting(dossier.submits().getFirst(), revision - 1));
                }
            }
        }
        reached.forEach((collection, sightings) -> timelines.put(
                collection, new Timeline(sightings, notPassed.getOrDefault(collection, new ArrayList<>()))));
    }

    private static void add(Map<String, List<Sighting>> sightings, String collection, Sighting sighting) {
        sightings.computeIfAbsent(collection, _ -> new ArrayList<>()).add(sighting);
    }
}
