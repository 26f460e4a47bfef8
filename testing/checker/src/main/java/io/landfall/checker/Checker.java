package io.landfall.checker;

import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.promises.Promise;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/// Judges a history. It knows only the public API and what the documents promise.
public final class Checker {
    private static final int WORTH_MANY_THREADS = 100_000;

    private Checker() {}

    public static Report check(History history) {
        var facts = new Facts(history);
        var promises = facts.operations().size() < WORTH_MANY_THREADS
                ? Promise.all().stream()
                : Promise.all().parallelStream();
        return new Report(promises.map(promise -> judge(promise, facts)).toList(), figures(facts));
    }

    private static Verdict judge(Promise promise, Facts facts) {
        var findings = new Findings(promise.name(), promise.claim());
        promise.check(facts, findings);
        return findings.verdict();
    }

    private static Map<String, Long> figures(Facts facts) {
        var figures = new TreeMap<String, Long>();
        figures.put("operations", (long) facts.operations().size());
        figures.put(
                "operations_unanswered",
                facts.operations().stream()
                        .filter(each -> each.answer() == null)
                        .count());
        figures.put(
                "provisional_reads",
                facts.operations().stream()
                        .flatMap(each -> each.heard().getRead().getEntriesList().stream())
                        .filter(Entry::getProvisional)
                        .count());
        for (Dossier dossier : facts.dossiers()) {
            Outcome outcome = dossier.outcome();
            if (dossier.isFinal()) {
                figures.merge(lowerCase(outcome.getOutcome()), 1L, Long::sum);
            }
            if (outcome.getOutcome() == Outcome.Kind.LOST) {
                figures.merge("lost_" + lowerCase(outcome.getReason()), 1L, Long::sum);
            }
        }
        return figures;
    }

    private static String lowerCase(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
