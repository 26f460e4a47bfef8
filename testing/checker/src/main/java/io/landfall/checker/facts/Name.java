package io.landfall.checker.facts;

import static java.util.stream.Collectors.groupingBy;
/// Everything that the history says about one name.
///
/// @param calls those about any of its attempts
import static java.util.stream.Collectors.toList;

import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.checker.Operation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

public record Name(String name, List<Dossier> attempts, List<Operation> calls) {
    static List<Name> of(Collection<Dossier> dossiers) {
        return dossiers.stream().collect(groupingBy(Dossier::name, LinkedHashMap::new, toList())).entrySet().stream()
                .map(each -> new Name(
                        each.getKey(),
                        each.getValue(),
                        each.getValue().stream()
                                .flatMap(attempt -> attempt.calls().stream())
                                .toList()))
                .toList();
    }

    /// Every outcome that an answer about the name gave: that of the ID asked about, and the one in its fate.
    public List<Dossier.Told> told() {
        List<Dossier.Told> told = new ArrayList<>();
        for (Operation call : calls) {
            Stream.of(call.outcome(), call.fate().getOutcome())
                    .filter(outcome -> outcome.getOutcome() != Outcome.Kind.KIND_UNSPECIFIED)
                    .forEach(outcome -> told.add(new Dossier.Told(call, outcome)));
        }
        return told;
    }

    /// The calls that may have brought this outcome about by the given moment.
    public List<Operation> makersOf(Outcome outcome, long byNanos) {
        return calls.stream()
                .filter(call -> call.startNanos() <= byNanos)
                .filter(call -> outcome.getReason() == Reason.DECLINED
                        ? call.call().hasDecline()
                                && call.call().getDecline().getWhy().equals(outcome.getDeclined())
                        : call.call().hasSubmit() && call.id().equals(outcome.getId()))
                .toList();
    }
}
