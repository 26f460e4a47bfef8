package io.landfall.checker.facts;

import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Finds the rival behind a part that is said to have been overtaken.
public final class RivalFacts {
    private record Place(String collection, String key) {}

    private record Rival(Dossier dossier, Part part, Use use) {}

    private final Facts facts;
    /// Only for the places at which some outcome says that a part was overtaken.
    private final Map<Place, List<Rival>> byPlace = new HashMap<>();

    public RivalFacts(Facts facts) {
        this.facts = facts;
        facts.dossiers().stream()
                .map(Dossier::outcome)
                .map(Outcome::getPartsList)
                .flatMap(List::stream)
                .filter(said -> said.getReason() == Reason.OVERTAKEN)
                .forEach(said -> byPlace.put(new Place(said.getCollection(), said.getKey()), new ArrayList<>()));
        if (!byPlace.isEmpty()) {
            facts.dossiers().forEach(this::index);
        }
    }

    /// Takes every content that was sent under the ID, because a loss may not show which of them ran.
    private void index(Dossier dossier) {
        dossier.calls().stream()
                .flatMap(call -> Dossier.content(call).stream())
                .distinct()
                .forEach(part -> Use.byKey(part).forEach((key, use) -> {
                    List<Rival> rivals = byPlace.get(new Place(part.getCollection(), key));
                    if (rivals != null) {
                        rivals.add(new Rival(dossier, part, use));
                    }
                }));
    }

    /// Whether the outcome calls the part overtaken, and a conflicting rival can indeed have committed on the key that
    /// it names, after the hold. The rival of a partial must not have been lost.
    public boolean overtook(Dossier victim, Part part) {
        PartOutcome said = victim.outcomeOf(part);
        Use use = Use.byKey(part).get(said.getKey());
        if (said.getReason() != Reason.OVERTAKEN || use == null) {
            return false;
        }
        long fromNanos = facts.safeUntilNanos(victim);
        return fromNanos <= victim.finalNanos()
                && byPlace.getOrDefault(new Place(part.getCollection(), said.getKey()), List.of()).stream()
                        .filter(rival -> !rival.dossier.equals(victim) && mayConflict(use, rival.use, said.getKey()))
                        .filter(rival -> victim.outcome().getOutcome() != Outcome.Kind.PARTIAL
                                || mayCountAsLanded(rival.dossier))
                        .anyMatch(rival -> mayHaveCommittedBetween(rival, fromNanos, victim.finalNanos()));
    }

    /// At an early version, a loss may expire before the collection can ask about it.
    private boolean mayCountAsLanded(Dossier rival) {
        return rival.outcome().getOutcome() != Outcome.Kind.LOST
                || facts.conditions().lostRivalsOvertake()
                || (facts.conditions().lossesExpireUntold() && rival.isTimed());
    }

    /// Two adds to a key conflict when there is no room for all that are staged, which no history shows.
    private static boolean mayConflict(Use one, Use other, String key) {
        return one != other || one == Use.WRITE || (one == Use.ADD && !key.equals(Use.WHOLE_COLLECTION));
    }

    /// A part without actions leaves no trace when it commits, and its transaction may even be lost.
    private boolean mayHaveCommittedBetween(Rival rival, long fromNanos, long toNanos) {
        Dossier dossier = rival.dossier;
        String collection = rival.part.getCollection();
        long revision = facts.order(collection).revisionOf(dossier.id());
        if (revision > 0) {
            Timeline timeline = facts.timeline(collection);
            return timeline.atLeast(fromNanos) < revision && revision <= timeline.atMost(toNanos);
        }
        return (rival.part.getActionsCount() == 0
                        || dossier.outcomeOf(rival.part).getState() == PartOutcome.State.LANDED)
                && dossier.finalNanos() >= fromNanos
                && dossier.calls().stream().anyMatch(call -> call.call().hasSubmit() && call.startNanos() <= toNanos);
    }
}
