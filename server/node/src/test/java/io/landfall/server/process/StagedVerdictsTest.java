package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Action;
import io.landfall.api.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.server.process.StagedVerdicts.Verdict;
import io.landfall.server.process.UnderWay.Begun;
import io.landfall.server.process.UnderWay.Ended;
import io.landfall.server.process.UnderWay.Group;
import io.landfall.server.process.UnderWay.Staged;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/// An atomic part is staged in collection 30, and not in the copy of 31. No other has a copy.
class StagedVerdictsTest {
    private static final Ticket TICKET = new Ticket(1, 1, 1);
    private static final Group SHARD = new Group(1, 1, 5);

    private final Set<Integer> complete = new HashSet<>();

    @Test
    void aCollectionWithNoCopyMayHaveRefused() {
        assertThat(verdict(SHARD, new Begun(TICKET, SHARD, List.of(30)))).isEqualTo(Verdict.LANDS);
        assertThat(verdict(SHARD, new Begun(TICKET, SHARD, List.of(30, 32)))).isEqualTo(Verdict.IN_DOUBT);
    }

    @Test
    void onlyTheNewestLedgerProvesALoss() {
        Ended lost = new Ended(TICKET, SHARD, new TreeMap<>());

        assertThat(verdict(SHARD, lost)).isEqualTo(Verdict.LEFT_OUT);
        assertThat(verdict(SHARD, lost, new Group(1, 2, 9))).isEqualTo(Verdict.IN_DOUBT);
    }

    @Test
    void aPartThatTheLedgerCallsUnknownIsInDoubt() {
        TreeMap<Integer, Long> revisions = new TreeMap<>(Map.of(30, Ended.UNKNOWN, 31, 7L));

        assertThat(verdict(SHARD, new Ended(TICKET, SHARD, revisions))).isEqualTo(Verdict.IN_DOUBT);
    }

    @Test
    void aCommitsPartLandsThoughItsCollectionWasGivenUpBeforeItHadARevision() {
        TransactionOutcome commit = TransactionOutcome.committed(List.of(
                new TransactionOutcome.Share(30, PartState.Unknown.UNRECORDED),
                new TransactionOutcome.Share(31, new PartState.Committed(7))));

        assertThat(verdict(SHARD, Ended.of(TICKET, SHARD, commit))).isEqualTo(Verdict.LANDS);
    }

    @Test
    void completeCopiesRefuteATicketThatLacksAPart() {
        UnderWay[] begun = {SHARD, new Begun(TICKET, SHARD, List.of(30, 31, 32))};
        complete.addAll(List.of(1, 30, 32));
        assertThat(verdict(begun)).as("32 has no copy, and that of 31 may lag").isEqualTo(Verdict.IN_DOUBT);
        complete.add(31);
        assertThat(verdict(begun)).isEqualTo(Verdict.LEFT_OUT);
        complete.remove(1);
        assertThat(verdict(begun)).as("31 may have forgotten it").isEqualTo(Verdict.IN_DOUBT);
    }

    @Test
    void completeCopiesRefuteATicketThatIsNotOpen() {
        complete.add(1);
        assertThat(verdict(SHARD)).as("it may have landed and ended").isEqualTo(Verdict.IN_DOUBT);
        complete.add(30);
        assertThat(verdict(SHARD)).isEqualTo(Verdict.LEFT_OUT);
        assertThat(verdict(SHARD, new UnderWay.Unknown(TICKET, SHARD))).isEqualTo(Verdict.LEFT_OUT);
        assertThat(verdict()).as("no file speaks for the whole shard").isEqualTo(Verdict.IN_DOUBT);
    }

    private Verdict verdict(UnderWay... ledger) {
        Part writes = Part.newBuilder().addActions(Action.getDefaultInstance()).build();
        Staged part = new Staged(TICKET, "transfer", true, false, writes);
        List<UnderWay> copy = List.of(new Group(30, 1, 1), part);
        StagedVerdicts verdicts = new StagedVerdicts(end -> complete.contains(end.group()));
        verdicts.consider(List.of(ledger));
        verdicts.choose(copy);
        verdicts.choose(List.of(new Group(31, 1, 1)));
        return verdicts.of(copy, 0).values().iterator().next();
    }
}
