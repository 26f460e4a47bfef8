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
    void anAcknowledgementThatMetARepairIsStillToldToComeAgain() {
        Failure.Builder failure =
                Failure.newBuilder().setCode(Status.Code.ABORTED.value()).setMessage("send this again");

        RetryAdvice.give(failure, Fate.newBuilder().setState(Fate.State.PARTIAL).build());

        assertThat(failure.getMessage()).isEqualTo("send this again");
    }
}
