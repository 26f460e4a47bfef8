package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A transaction begins every millisecond, and is staged eight later. The ledger's rounds take no time.
class LedgerPaceTest {
    private static final int COLLECTION = 20;
    private static final int STAGING_MILLIS = 8;

    private final Rig rig = new Rig(1, (context, saved) -> new LedgerReplica(context, saved, Coordinator::new));
    private int begun;

    @BeforeEach
    void learnTheTimes() {
        rig.instantLookUps();
        run(1_000);
    }

    @Test
    void aBusyShardSharesItsEntriesAndDelaysNoCommit() {
        int entries = rig.entries;
        for (int i = 0; i < 100; i++) {
            rig.answers.clear();
            run(1);
            assertThat(rig.answers)
                    .as("the commit of the one that was just staged")
                    .hasSize(1);
        }
        assertThat(rig.entries - entries).isBetween(20, 34);
    }

    @Test
    void anAnswerThatNeedsARoundGetsItAtOnce() {
        for (int i = 0; i < STAGING_MILLIS; i++) {
            run(1);
            rig.answers.clear();
            rig.receiveNow(new ToLedger.Lookup(new TransactionId(Bytes.of("unknown"), 1), false, 0));
            assertThat(rig.answers).singleElement().isInstanceOf(ToGateway.Declined.class);
        }
    }

    @Test
    void theLastOutcomesAreLoggedThoughNothingFollowsThem() {
        for (int left = STAGING_MILLIS; left > 0; left--) {
            finish(begun - left);
        }
        rig.pass(10);
        int entries = rig.entries;
        rig.receive(new ToLedger.Lookup(new TransactionId(Bytes.of("unknown"), 1), false, 0));
        assertThat(rig.entries).as("nothing was left to log").isEqualTo(entries);
    }

    private void run(int millis) {
        for (int i = 0; i < millis; i++) {
            rig.pass(1);
            TransactionHeader header = new TransactionHeader(new TransactionId(Bytes.of("t" + begun), 1), 7, 1, 10_000);
            rig.receiveNow(new ToLedger.Submit(header, List.of(COLLECTION), List.of(new byte[1]), 5_000, 15_000));
            if (begun >= STAGING_MILLIS) {
                finish(begun - STAGING_MILLIS);
            }
            begun++;
        }
    }

    private void finish(int sequence) {
        Ticket ticket = new Ticket(1, 1, sequence);
        rig.sent.clear();
        rig.receiveNow(new ToLedger.PartReply(ticket, COLLECTION, ToCollection.Pend.QUESTION, PartState.staged()));
        if (rig.sent.stream().anyMatch(sent -> sent.message() instanceof ToCollection.Step)) {
            rig.receiveNow(new ToLedger.PartReply(ticket, COLLECTION, 2, new PartState.Committed(sequence + 1L)));
        }
    }
}
