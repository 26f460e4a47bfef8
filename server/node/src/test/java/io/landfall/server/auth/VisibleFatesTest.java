package io.landfall.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Attempt;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.server.calls.RetryAdvice;
import org.junit.jupiter.api.Test;

/// What a token that may read only `mine` is told of its stale first attempt, when the second was lost too.
class VisibleFatesTest {
    @Test
    void aNameThatWasUndoneOutOfSightIsWithheld() {
        Outcome seen = firstAttempt("pay", Reason.UNDONE, "secret");

        assertThat(seen.getRetryable()).as(seen.getMessage()).isFalse();
        assertThat(seen.getFate().getState()).isEqualTo(Fate.State.WITHHELD);
        assertThat(seen.toString()).doesNotContain("secret", "pay~2", "UNDONE");
    }

    @Test
    void anUndoneAttemptThatItMayReadIsShown() {
        Outcome seen = firstAttempt("pay", Reason.UNDONE, "mine");

        assertThat(seen.getRetryable()).isFalse();
        assertThat(seen.getFate().getAttemptsList())
                .map(Attempt::getReason)
                .containsExactly(Reason.STALE, Reason.UNDONE);
    }

    @Test
    void anUndoneRepairIsStillToBeRetried() {
        assertThat(firstAttempt("pay~repair", Reason.UNDONE, "secret").getRetryable())
                .isTrue();
    }

    @Test
    void aNameThatWasSoldOutOutOfSightIsWithheld() {
        Outcome seen = firstAttempt("pay", Reason.OUT_OF_BOUNDS, "secret");

        assertThat(seen.getRetryable()).isFalse();
        assertThat(seen.toString()).contains("WITHHELD").doesNotContain("secret", "pay~2", "OUT_OF_BOUNDS");
    }

    @Test
    void aHiddenAttemptThatStoodInTheWayIsNotNamed() {
        Answer.Builder answer = Answer.newBuilder();
        answer.getOutcomeBuilder()
                .setId("pay")
                .setOutcome(Outcome.Kind.LOST)
                .setReason(Reason.OTHER_ATTEMPT)
                .setOtherAttempt("pay~2")
                .getFateBuilder()
                .setState(Fate.State.COMMITTED)
                .setOutcome(Outcome.newBuilder().setId("pay~2"));

        Answer seen = new VisibleFates(_ -> false, "mine"::equals).narrow(answer.build());

        assertThat(seen.toString()).contains("WITHHELD").doesNotContain("pay~2");
    }

    @Test
    void anyOtherHiddenLossIsOnlyCounted() {
        Outcome seen = firstAttempt("pay", Reason.BUSY, "secret");

        assertThat(seen.getRetryable()).isTrue();
        assertThat(seen.getFate().getUnlisted()).isEqualTo(1);
    }

    private static Outcome firstAttempt(String name, Reason second, String collectionOfSecond) {
        Outcome.Builder loss = Outcome.newBuilder()
                .setId(name)
                .setOutcome(Outcome.Kind.LOST)
                .setReason(Reason.STALE)
                .setFate(Fate.newBuilder()
                        .setName(name)
                        .setState(Fate.State.LOST)
                        .setNextId(name + "~3")
                        .setFinalLoss(name.equals("pay") && second != Reason.BUSY ? "pay~2" : "")
                        .addAttempts(lost(name, Reason.STALE, "mine"))
                        .addAttempts(lost(name + "~2", second, collectionOfSecond)));
        RetryAdvice.give(loss, loss.getFate());
        return new VisibleFates(_ -> true, "mine"::equals)
                .narrow(Answer.newBuilder().setOutcome(loss).build())
                .getOutcome();
    }

    private static Attempt.Builder lost(String id, Reason reason, String collection) {
        return Attempt.newBuilder()
                .setId(id)
                .setOutcome(Outcome.Kind.LOST)
                .setReason(reason)
                .addCollections(collection);
    }
}
