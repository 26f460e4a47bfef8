package io.landfall.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Failure;
import io.landfall.api.Fate;
import org.junit.jupiter.api.Test;

class RetryAdviceTest {
    @Test
    void anAcknowledgementThatMetARepairIsStillToldToComeAgain() {
        Failure.Builder failure =
                Failure.newBuilder().setCode(Status.Code.ABORTED.value()).setMessage("send this again");

        RetryAdvice.give(failure, Fate.newBuilder().setState(Fate.State.PARTIAL).build());

        assertThat(failure.getMessage()).isEqualTo("send this again");
    }
}
