package io.landfall.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Failure;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import org.junit.jupiter.api.Test;

class RetryAdviceTest {
    @Test
    void aRepairThatIsSoldOutKeepsItsName() {
        var loss = Outcome.newBuilder().setId("b~repair").setReason(Reason.OUT_OF_BOUNDS);

        RetryAdvice.give(
                loss,
                Fate.newBuilder()
                        .setState(Fate.State.LOST)
                        .setNextId("b~repair~2")
                        .build());

        assertThat(loss.getMessage()).contains("'b~repair~2'").doesNotContain("new name");
    }

    @Test
    void anIdThatWasResolvedUnseenGoesByTheLastAttemptThatRan() {
        for (Reason ran : new Reason[] {Reason.OUT_OF_BOUNDS, Reason.STALE, Reason.RESOLVED}) {
            var loss = Outcome.newBuilder().setId("b~2").setReason(Reason.RESOLVED);
            var fate = Fate.newBuilder().setName("b").setState(Fate.State.LOST).setNextId("b~3");
            fate.addAttemptsBuilder().setId("b").setReason(ran);
            fate.addAttemptsBuilder().setId("b~2").setReason(Reason.RESOLVED);

            RetryAdvice.give(loss, fate.build());

            assertThat(loss.getRetryable()).as("after %s", ran).isEqualTo(ran != Reason.OUT_OF_BOUNDS);
            assertThat(loss.getMessage().contains("'b~3'")).isEqualTo(loss.getRetryable());
        }
    }

    @Test
    void anAcknowledgementThatMetARepairIsStillToldToComeAgain() {
        Failure.Builder failure =
                Failure.newBuilder().setCode(Status.Code.ABORTED.value()).setMessage("send this again");

        RetryAdvice.give(failure, Fate.newBuilder().setState(Fate.State.PARTIAL).build());

        assertThat(failure.getMessage()).isEqualTo("send this again");
    }
}
