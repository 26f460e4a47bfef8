package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

/// Without an ID, each run of `submit` is another transaction, so running it again could apply it twice.
class PendingSubmitTest {
    @Test
    void oneThatMadeItsOwnIdSaysToRepeatItOnlyWithThatId() throws IOException {
        assertThat(errorsOfPending("submit --add c/k=1"))
                .containsPattern("(?s)Submitting as (\\S+)\\s.*could apply it twice.*--id \\1");
    }

    @Test
    void oneThatWasGivenAnIdMayBeRepeatedAsItIs() throws IOException {
        assertThat(errorsOfPending("submit --id mine --add c/k=1")).isEmpty();
    }

    private static String errorsOfPending(String command) throws IOException {
        FakeNode takesNoTransactions = new FakeNode(NodeStatus.newBuilder());
        try {
            StringWriter errors = new StringWriter();
            int code = Main.commandLine()
                    .setErr(new PrintWriter(errors))
                    .execute((command + " --deadline 200ms --cluster " + takesNoTransactions.address()).split(" "));
            assertThat(code).as(errors.toString()).isEqualTo(OutcomeReport.PENDING);
            return errors.toString();
        } finally {
            takesNoTransactions.server.shutdownNow();
        }
    }
}
