package io.landfall.torture;

import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Facts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/// The times in which collections had no majority of members with current disks. They must not serve then, even if
/// the answer happens to be right: a member that has forgotten must catch up before it votes or answers.
final class MajorityLosses {
    private record Period(Set<String> groups, long fromNanos, long toNanos) {}

    private final Run run;
    private final Placement placement;
    private final List<Period> periods = new ArrayList<>();

    MajorityLosses(Run run, Placement placement) {
        this.run = run;
        this.placement = placement;
    }

    /// The groups that have no majority without these nodes. Ask just before they fail. While groups are moving, their
    /// voters cannot be known from outside, and none is named.
    Set<String> groupsThatNeed(List<Integer> nodes) {
        Map<String, List<Integer>> voters = placement.voters();
        if (placement.isAnyGroupMoving()) {
            return Set.of();
        }
        return voters.keySet().stream()
                .filter(group -> voters.getOrDefault(group, List.of()).stream()
                                .filter(nodes::contains)
                                .count()
                        >= 3)
                .collect(Collectors.toSet());
    }

    /// The groups have no majority from before this is called until after it returns.
    void during(Set<String> groups, Runnable episode) {
        long fromNanos = run.recorder().nowNanos();
        episode.run();
        periods.add(new Period(groups, fromNanos, run.recorder().nowNanos()));
    }

    void judge() {
        Findings findings = run.promise(
                "needs-a-majority", "Without a majority of current disks, a collection neither reads nor commits.");
        List<Operation> operations = run.recorder().history().build().operations();
        var firstSubmitNanos = new HashMap<String, Long>();
        operations.stream()
                .filter(operation -> operation.call().hasSubmit())
                .forEach(submit -> firstSubmitNanos.merge(submit.id(), submit.startNanos(), Math::min));
        for (Period period : periods) {
            for (Operation operation : operations) {
                if (operation.startNanos() < period.fromNanos() || operation.endNanos() > period.toNanos()) {
                    continue;
                }
                if (period.groups().contains(operation.collection())
                        && !operation.call().getChanges().getLocal()) {
                    findings.require(Facts.revisionRead(operation).isEmpty(), "%s was answered", operation);
                } else if (firstSubmitNanos.getOrDefault(operation.id(), 0L) >= period.fromNanos()
                        && operation.call().getSubmit().getPartsList().stream()
                                .map(Part::getCollection)
                                .anyMatch(period.groups()::contains)) {
                    Outcome.Kind kind = operation.heard().getOutcome().getOutcome();
                    findings.require(
                            kind != Outcome.Kind.COMMITTED && kind != Outcome.Kind.PARTIAL,
                            "%s was %s",
                            operation,
                            kind);
                }
            }
        }
    }
}
