package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Action;
import io.landfall.api.Part;
import io.landfall.core.model.Ticket;
import io.landfall.server.process.StagedVerdicts.Verdict;
import io.landfall.server.process.UnderWay.Begun;
import io.landfall.server.process.UnderWay.Ended;
import io.landfall.server.process.UnderWay.Group;
import io.landfall.server.process.UnderWay.Staged;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/// An atomic part is staged in collection 30, of which alone there is a copy.
class StagedVerdictsTest {
    private static final Ticket TICKET = new Ticket(1, 1, 1);
    private static final Group SHARD = new Group(1, 1, 5);

    @Test
    void aCollectionWithNoCopyMayHaveRefused() {
        assertThat(verdict(SHARD, new Begun(TICKET, SHARD, List.of(30)))).isEqualTo(Verdict.LANDS);
        assertThat(verdict(SHARD, new Begun(TICKET, SHARD, List.of(30, 31)))).isEqualTo(Verdict.IN_DOUBT);
    }

    @Test
    void onlyTheNewestLedgerProvesALoss() {
        Ended lost = new Ended(TICKET, SHARD, new TreeMap<>());

        assertThat(verdict(SHARD, lost)).isEqualTo(Verdict.LEFT_OUT);
        assertThat(verdict(SHARD, lost, new Group(1, 2, 9))).isEqualTo(Verdict.IN_DOUBT);
    }

    private static Verdict verdict(UnderWay... ledger) {
        Part writes = Part.newBuilder().addActions(Action.getDefaultInstance()).build();
        Staged part = new Staged(TICKET, "transfer", true, false, writes);
        List<UnderWay> copy = List.of(new Group(30, 1, 1), part);
        StagedVerdicts verdicts = new StagedVerdicts();
        verdicts.consider(List.of(ledger));
        verdicts.choose(copy);
        return verdicts.of(copy, 0).values().iterator().next();
    }
}
