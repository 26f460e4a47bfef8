package io.landfall.checker.promises;

import io.landfall.api.Outcome;
import io.landfall.api.PartialEvent;
import io.landfall.api.PartialFeedResponse;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// A cursor is opaque, but it stands for the partials that were given on the way to it, whoever asked and wherever.
final class FeedHasEachPartialOnce extends Promise {
    FeedHasEachPartialOnce() {
        super("partials-feed", "The feed of partials has no gap and no repeat, wherever and whenever it is resumed.");
    }

    @Override
    public void check(Facts facts, Findings findings) {
        List<Dossier> partials = facts.dossiers().stream()
                .filter(dossier -> dossier.outcome().getOutcome() == Outcome.Kind.PARTIAL)
                .toList();
        Walks walks = new Walks(findings);
        boolean readAfterHealing = false;
        for (Operation operation : facts.operations()) {
            PartialFeedResponse page = operation.heard().getPartialFeed();
            if (operation.heard().hasPartialFeed() && walks.take(operation) && page.getCaughtUp()) {
                readAfterHealing |= facts.afterHealing(operation);
                for (Dossier partial : partials) {
                    findings.require(
                            partial.finalNanos() >= operation.startNanos()
                                    || walks.passed(page.getCursor(), partial.id()),
                            "%s caught up without %s",
                            operation,
                            partial.id());
                }
            }
        }
        findings.require(readAfterHealing, "the feed was not read to its end after healing");
    }

    private static final class Walks {
        private final Findings findings;
        private final Map<String, Integer> numbers = new HashMap<>();
        private final Map<String, BitSet> passed = new HashMap<>(Map.of("", new BitSet()));

        Walks(Findings findings) {
            this.findings = findings;
        }

        /// Says whether the page goes on with a walk that is known from its start, and leaves nothing out on purpose.
        boolean take(Operation operation) {
            BitSet before = passed.get(operation.call().getPartialFeed().getCursor());
            if (before == null || operation.call().getPartialFeed().getOnlyOpen()) {
                return false;
            }
            BitSet seen = (BitSet) before.clone();
            for (PartialEvent event : operation.heard().getPartialFeed().getEventsList()) {
                Outcome partial = event.getPartial();
                findings.require(partial.getOutcome() == Outcome.Kind.PARTIAL, "%s gave %s", operation, partial);
                findings.require(!seen.get(number(partial.getId())), "%s repeats %s", operation, partial.getId());
                seen.set(number(partial.getId()));
                reach(event.getCursor(), seen, operation);
            }
            reach(operation.heard().getPartialFeed().getCursor(), seen, operation);
            return true;
        }

        boolean passed(String cursor, String id) {
            return passed.getOrDefault(cursor, new BitSet()).get(number(id));
        }

        private void reach(String cursor, BitSet seen, Operation by) {
            BitSet known = passed.computeIfAbsent(cursor, _ -> (BitSet) seen.clone());
            findings.require(known.equals(seen), "%s came to cursor %s by other partials than before", by, cursor);
        }

        private int number(String id) {
            return numbers.computeIfAbsent(id, _ -> numbers.size());
        }
    }
}
