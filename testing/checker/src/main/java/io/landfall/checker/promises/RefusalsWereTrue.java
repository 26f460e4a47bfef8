package io.landfall.checker.promises;

import io.landfall.api.Check;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.RivalFacts;
import io.landfall.checker.facts.Rules;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

final class RefusalsWereTrue extends Promise {
    private static final Set<Reason> ABOUT_DATA =
            EnumSet.of(Reason.STALE, Reason.EXISTS, Reason.OUT_OF_BOUNDS, Reason.NOT_AN_INTEGER, Reason.OVERFLOW);

    private static final Set<Reason> FINAL = EnumSet.of(Reason.OUT_OF_BOUNDS, Reason.NOT_AN_INTEGER, Reason.OVERFLOW);

    /// How many later writes of its key are searched for a credit that a failed add missed.
    private static final int MOST_LATER_WRITES = 256;

    RefusalsWereTrue() {
        super("true-refusals", "The reason for a refusal was true at some moment in the transaction's life.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        var rivals = new RivalFacts(facts);
        for (Dossier dossier : facts.dossiers()) {
            Outcome outcome = dossier.outcome();
            for (Part part : dossier.parts()) {
                PartOutcome refusal = dossier.outcomeOf(part);
                if (ABOUT_DATA.contains(refusal.getReason())) {
                    findings.require(
                            wasTrue(facts, dossier, part, refusal),
                            "%s got %s, which was never true of %s in its life",
                            dossier.id(),
                            refusal,
                            part);
                } else if (refusal.getReason() == Reason.OVERTAKEN) {
                    findings.require(
                            rivals.overtook(dossier, part),
                            "%s got %s, but no rival of %s committed after its hold",
                            dossier.id(),
                            refusal,
                            part);
                }
            }
            for (Operation call : dossier.calls()) {
                String named = call.heard().getOtherAttempt();
                if (!named.isEmpty()) {
                    findings.require(
                            wasOpenOrLanded(facts.dossier(named), dossier, call.startNanos(), call.endNanos()),
                            "%s named %s, which was neither open nor landed",
                            call,
                            named);
                }
            }
            if (outcome.getOutcome() != Outcome.Kind.LOST) {
                continue;
            }
            if (FINAL.contains(outcome.getReason())) {
                findings.require(
                        dossier.parts().stream().allMatch(part -> checksHeld(facts, dossier, part)),
                        "a loss that ends the request rests on a read that did not hold: %s",
                        outcome);
                for (Part part : dossier.parts()) {
                    requireWritersSeenWhole(facts, dossier, part, findings);
                    requireEarlierWritersCounted(facts, dossier, part, findings);
                }
            }
            if (ABOUT_DATA.contains(outcome.getReason()) || outcome.getReason() == Reason.OVERTAKEN) {
                findings.require(
                        outcome.getPartsList().stream().anyMatch(part -> part.getReason() == outcome.getReason()),
                        "no part has the reason of %s",
                        outcome);
            } else if (outcome.getReason() == Reason.RESOLVED) {
                findings.require(
                        dossier.calls().stream()
                                .anyMatch(
                                        call -> call.call().hasResolve() && call.startNanos() <= dossier.finalNanos()),
                        "nobody had resolved %s",
                        outcome);
            } else if (outcome.getReason() == Reason.OTHER_ATTEMPT) {
                findings.require(
                        otherAttemptStoodInTheWay(facts, dossier),
                        "the other attempt was neither open nor landed: %s",
                        outcome);
            }
        }
    }

    private static boolean wasTrue(Facts facts, Dossier dossier, Part part, PartOutcome refusal) {
        if (refusal.getReason() == Reason.STALE && checksProvisionally(part, refusal.getKey())) {
            return true; // Only the leader that gave the number accepts it, and only while it remembers it.
        }
        var claimed = new Rules.Objection(refusal.getReason(), refusal.getKey());
        CommitOrder order = facts.order(part.getCollection());
        return facts.statesBetween(part, dossier.submittedNanos(), dossier.finalNanos())
                .anyMatch(state -> Rules.objections(part, order, state).contains(claimed));
    }

    private static boolean checksProvisionally(Part part, String key) {
        return part.getChecksList().stream()
                .anyMatch(check -> check.getKey().equals(key) && check.getRevision() > TentativeReads.NO_REVISION);
    }

    /// Whether the part's checks all passed together, whatever became of its adds.
    private static boolean checksHeld(Facts facts, Dossier dossier, Part part) {
        Part checks = part.toBuilder().clearActions().build();
        CommitOrder order = facts.order(part.getCollection());
        return facts.statesBetween(checks, dossier.submittedNanos(), dossier.finalNanos())
                .anyMatch(state -> Rules.valid(checks, order, state));
    }

    /// The checks must also have held together. So if this part checks a rival's write, no other part may rest on a
    /// state that the same rival ended. That goes for a failed add too.
    private static void requireWritersSeenWhole(Facts facts, Dossier dossier, Part part, Findings findings) {
        CommitOrder order = facts.order(part.getCollection());
        List<Check> checks = new ArrayList<>(part.getChecksList());
        if (part.hasRevision()) {
            checks.add(Check.newBuilder().setRevision(part.getRevision()).build());
        }
        for (Check check : checks) {
            long seen = order.revisionMeant(check);
            if (seen < 1 || seen > order.last()) {
                continue;
            }
            String writer = order.change(seen).getTransaction();
            boolean wasStaged = check.getRevision() > TentativeReads.NO_REVISION;
            for (Part other : dossier.parts()) {
                findings.require(
                        other.equals(part)
                                || !(restsOnStateBefore(facts, dossier, other, writer, wasStaged)
                                        || missesRoomMadeBy(facts, dossier, other, writer)),
                        "a loss that ends the request saw the write of %s in %s, and not in %s: %s",
                        writer,
                        part.getCollection(),
                        other.getCollection(),
                        dossier.outcome());
            }
        }
    }

    /// Whether or not it checks anything, a transaction comes after every writer that had been seen to land somewhere
    /// before it was submitted.
    private static void requireEarlierWritersCounted(Facts facts, Dossier dossier, Part part, Findings findings) {
        PartOutcome refusal = dossier.outcomeOf(part);
        if (!FINAL.contains(refusal.getReason())) {
            return;
        }
        long from = facts.timeline(part.getCollection()).atLeast(dossier.submittedNanos());
        facts.order(part.getCollection()).writersAfter(refusal.getKey(), from, MOST_LATER_WRITES).stream()
                .filter(writer -> wasSeenBefore(facts, writer, dossier.submittedNanos()))
                .forEach(writer -> findings.require(
                        !missesRoomMadeBy(facts, dossier, part, writer),
                        "a loss that ends the request began after a write of %s was seen, and missed it in %s: %s",
                        writer,
                        part.getCollection(),
                        dossier.outcome()));
    }

    private static boolean wasSeenBefore(Facts facts, String writer, long nanos) {
        Dossier dossier = facts.dossier(writer);
        return dossier != null
                && dossier.parts().stream().map(Part::getCollection).anyMatch(collection -> {
                    long revision = facts.order(collection).revisionOf(writer);
                    return revision > 0 && facts.timeline(collection).atLeast(nanos) >= revision;
                });
    }

    /// Whether the part's add can only have failed before the writer landed there, and would have passed with its
    /// write.
    private static boolean missesRoomMadeBy(Facts facts, Dossier dossier, Part part, String writer) {
        PartOutcome refusal = dossier.outcomeOf(part);
        CommitOrder order = facts.order(part.getCollection());
        long landed = order.revisionOf(writer);
        if (landed == 0 || !FINAL.contains(refusal.getReason()) || !(facts.dossier(writer) instanceof Dossier rival)) {
            return false;
        }
        Part earlier = rival.parts().stream()
                .filter(each -> each.getCollection().equals(part.getCollection()))
                .findAny()
                .orElse(Part.getDefaultInstance());
        var claimed = new Rules.Objection(refusal.getReason(), refusal.getKey());
        return facts.statesBetween(part, dossier.submittedNanos(), dossier.finalNanos())
                .filter(state -> Rules.objections(part, order, state).contains(claimed))
                .allMatch(state -> state < landed && Rules.makesRoom(earlier, part, claimed.key(), order, state));
    }

    /// Whether what the part claims was ended by the writer, and did not hold again in the transaction's life.
    private static boolean restsOnStateBefore(
            Facts facts, Dossier dossier, Part part, String writer, boolean withItsRefusal) {
        CommitOrder order = facts.order(part.getCollection());
        long landed = order.revisionOf(writer);
        Part checks = part.toBuilder().clearActions().build();
        PartOutcome refusal = dossier.outcomeOf(part);
        var claimed = new Rules.Objection(refusal.getReason(), refusal.getKey());
        boolean claimsRefusal = withItsRefusal && FINAL.contains(refusal.getReason());
        LongPredicate holds = state -> Rules.valid(checks, order, state)
                && (!claimsRefusal || Rules.objections(part, order, state).contains(claimed));
        return landed > 0
                && holds.test(landed - 1)
                && !holds.test(landed)
                && facts.statesBetween(part, dossier.submittedNanos(), dossier.finalNanos())
                        .filter(state -> state > landed)
                        .noneMatch(holds);
    }

    private static boolean otherAttemptStoodInTheWay(Facts facts, Dossier dossier) {
        long firstAsked =
                dossier.calls().stream().mapToLong(Operation::startNanos).min().orElseThrow();
        Dossier other = facts.dossier(dossier.outcome().getOtherAttempt());
        return wasOpenOrLanded(other, dossier, firstAsked, dossier.finalNanos())
                || (other != null && wasALaterFailedAdd(other, dossier));
    }

    private static boolean wasALaterFailedAdd(Dossier other, Dossier asked) {
        return other.name().equals(asked.name())
                && !asked.name().contains("~repair")
                && number(other) > number(asked)
                && other.submittedNanos() <= asked.finalNanos()
                && List.of(Reason.OUT_OF_BOUNDS, Reason.NOT_AN_INTEGER, Reason.OVERFLOW)
                        .contains(other.outcome().getReason());
    }

    private static long number(Dossier attempt) {
        return attempt.id().equals(attempt.name())
                ? 1
                : Long.parseLong(attempt.id().substring(attempt.name().length() + 1));
    }

    private static boolean wasOpenOrLanded(@Nullable Dossier other, Dossier asked, long fromNanos, long toNanos) {
        if (other == null || other.id().equals(asked.id()) || !other.name().equals(asked.name())) {
            return false;
        }
        boolean alreadyLost = other.outcome().getOutcome() == Outcome.Kind.LOST && other.finalNanos() < fromNanos;
        return other.submittedNanos() <= toNanos && !alreadyLost;
    }
}
