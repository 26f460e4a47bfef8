package io.landfall.checker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.checker.facts.Facts;
import org.junit.jupiter.api.Test;

/// Two contents are sent under one ID and neither is answered. It is later reported as overtaken on the whole
/// collection, which can happen only to the one that writes.
class RacingContentsTest {
    @Test
    void theOneThatWritesOwnsTheLossAndStillNeedsARival() {
        Part.Builder part = Part.newBuilder().setCollection("a");
        part.addChecksBuilder().setKey("k");
        Part checks = part.build();
        part.addActionsBuilder().getPutBuilder().setKey("other").setText("v");
        Part writes = part.build();

        Call.Builder lookup = Call.newBuilder();
        lookup.getLookupBuilder().setId("t");
        Answer.Builder lost = Answer.newBuilder();
        lost.getOutcomeBuilder()
                .setId("t")
                .setOutcome(Outcome.Kind.LOST)
                .setReason(Reason.OVERTAKEN)
                .addPartsBuilder()
                .setCollection("a")
                .setState(PartOutcome.State.NOT_LANDED)
                .setReason(Reason.OVERTAKEN);
        var builder = History.builder(Conditions.ANY_FAULTS);
        builder.add(unanswered(checks, 1));
        builder.add(unanswered(writes, 2));
        builder.add(new Operation(0, 20, 21, lookup.build(), lost.build()));
        History history = builder.build();

        assertThat(requireNonNull(new Facts(history).dossier("t")).parts()).containsExactly(writes);
        assertThat(Checker.check(history).broken()).extracting(Verdict::promise).contains("true-refusals");
    }

    private static Operation unanswered(Part part, long startNanos) {
        Call.Builder call = Call.newBuilder();
        call.getSubmitBuilder().setId("t").addParts(part);
        return new Operation(0, startNanos, 10, call.build(), null);
    }
}
