package io.landfall.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.landfall.core.fuzz.Tables;
import io.landfall.core.model.BlockHeader;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.core.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// Each decision here is one letter.
class HeldEntriesTest {
    private static final int GROUP = 5;
    private static final int TERM = 3;
    private static final int ROW_BYTES = 100;
    private static final Roster FIRST = roster(1);
    private static final Roster SECOND = roster(2);

    private final Tables rows = new Tables();
    private final StringBuilder applied = new StringBuilder();
    private int entries;
    private HeldEntries held = load();

    @Test
    void aShareAndAllBehindItWaitForAMark() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(plain("a"));
        held.apply(shares(0, "b", 1, "Cd", 2, "E"));
        held.apply(plain("f"));
        assertThat(applied).hasToString("ab");
        assertThat(entries).isOne();

        held.apply(ConvoyEntry.mark(1));
        assertThat(applied).hasToString("abCd");
        assertThat(entries).as("an entry counts only once all of it is applied").isOne();

        held.apply(shares(2, "g"));
        assertThat(applied).hasToString("abCdEfg");
        assertThat(entries).isEqualTo(4);
        assertThat(held.holdsShares()).isFalse();
    }

    @Test
    void anEmptyShareHoldsWhatIsBehindItAndCountsAsNoEntry() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(shares(0, "", 1, ""));
        held.apply(plain("a"));
        assertThat(applied).isEmpty();

        assertThat(held.release(FIRST.id(), 1)).isTrue();
        assertThat(applied).hasToString("a");
        assertThat(entries).isOne();
    }

    @Test
    void aMarkNeverFalls() {
        held.apply(ConvoyEntry.join(FIRST));
        assertThat(held.release(FIRST.id(), 2)).isTrue();
        held.apply(shares(0, "", 2, "A", 3, "B"));

        assertThat(applied).hasToString("A");
        assertThat(held.mark()).isEqualTo(2);
    }

    @Test
    void theEndDiscardsLaterSharesWithThePlainDecisionsBehindThem() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(shares(0, "", 1, "Ab", 3, "Cd"));
        held.apply(plain("e"));
        held.apply(ConvoyEntry.end(FIRST.id(), 2));
        held.apply(plain("f"));

        assertThat(applied).hasToString("Abf");
        assertThat(held.report(FIRST.id(), GROUP, TERM)).contains(new ConvoyReport.Ended(GROUP, 2));
    }

    @Test
    void whatIsSaidOfAnEarlierConvoyTouchesNoShareOfTheNext() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(ConvoyEntry.join(SECOND));
        held.apply(shares(0, "", 1, "A"));
        assertThat(held.report(FIRST.id(), GROUP, TERM + 1))
                .contains(new ConvoyReport.Holding(GROUP, 0, List.of(), Set.of()));

        assertThat(held.release(FIRST.id(), 5)).isFalse();
        held.apply(ConvoyEntry.end(FIRST.id(), 5));
        held.apply(ConvoyEntry.forget(FIRST.id()));
        reload();
        assertThat(applied).isEmpty();
        assertThat(held.convoys()).containsExactly(SECOND);

        held.apply(ConvoyEntry.mark(1));
        assertThat(applied).hasToString("A");
    }

    @Test
    void aLateMarkRaisesNoEarlierRecord() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(ConvoyEntry.join(SECOND));
        held.apply(ConvoyEntry.end(SECOND.id(), 7));
        held.apply(ConvoyEntry.forget(SECOND.id()));
        reload();
        held.apply(ConvoyEntry.mark(7));

        assertThat(held.report(FIRST.id(), GROUP, TERM + 1))
                .contains(new ConvoyReport.Holding(GROUP, 0, List.of(), Set.of()));
    }

    @Test
    void withoutAnEndItReportsOnlyFromALaterTerm() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(shares(1, "", 2, "A"));
        held.apply(ConvoyEntry.without(FIRST.id(), Set.of(1)));
        reload();

        assertThat(held.report(FIRST.id(), GROUP, TERM)).isEmpty();
        assertThat(held.report(FIRST.id(), GROUP, TERM + 1))
                .contains(new ConvoyReport.Holding(GROUP, 1, List.of(header(2)), Set.of(1)));
    }

    @Test
    void whatIsHeldSurvivesASaveAndLeavesNoRowOnceItIsForgotten() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(shares(0, "a", 1, "Bc", 2, "D"));
        reload();
        assertThat(held.hasUnsaved()).isFalse();
        assertThat(ConvoyEntry.heldIn(rows)).containsExactly(plain("Bc"), plain("D"));

        assertThat(held.release(FIRST.id(), 1)).isTrue();
        assertThat(held.hasUnsaved()).isTrue();
        reload();
        held.apply(ConvoyEntry.end(FIRST.id(), 1));
        reload();
        assertThat(applied).hasToString("aBc");
        assertThat(rowNames()).containsExactly("convoy rosters", "convoys");

        held.apply(ConvoyEntry.forget(FIRST.id()));
        reload();
        assertThat(rowNames()).isEmpty();
    }

    @Test
    void noRowOutgrowsACopyHoweverMuchIsHeld() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(shares(0, "", 1, "A".repeat(2_000), 2, "B".repeat(150)));
        reload();
        assertThat(rowNames())
                .hasSizeGreaterThan(20)
                .allSatisfy(name ->
                        assertThat(rows.get(GroupRows.Table.STATE, plain(name))).hasSizeLessThanOrEqualTo(ROW_BYTES));

        held.apply(ConvoyEntry.mark(1));
        reload();
        assertThat(rowNames()).containsExactly("convoy rosters", "convoys", "held", "held 1");

        held.apply(ConvoyEntry.end(FIRST.id(), 2));
        reload();
        assertThat(applied).hasToString("A".repeat(2_000) + "B".repeat(150));
        assertThat(rowNames()).containsExactly("convoy rosters", "convoys");
    }

    @Test
    void aGroupInNoConvoySavesNothing() {
        held.apply(plain("a"));

        assertThat(held.hasUnsaved()).isFalse();
    }

    @Test
    void anEndThatContradictsWhatWasAppliedStopsTheMember() {
        held.apply(ConvoyEntry.join(FIRST));
        held.apply(ConvoyEntry.mark(2));
        assertThatIllegalStateException().isThrownBy(() -> held.apply(ConvoyEntry.end(FIRST.id(), 1)));

        held.apply(ConvoyEntry.end(FIRST.id(), 3));
        assertThatIllegalStateException().isThrownBy(() -> held.apply(ConvoyEntry.end(FIRST.id(), 4)));
    }

    @Test
    void aReaderWithNoReplicaFindsTheDecisionsOfEveryEntry() {
        assertThat(ConvoyEntry.decisionsOf(shares(0, "a", 1, "Bc"))).isEqualTo(plain("aBc"));
        assertThat(ConvoyEntry.decisionsOf(plain("a"))).isEqualTo(plain("a"));
        assertThat(ConvoyEntry.decisionsOf(ConvoyEntry.join(FIRST))).isEmpty();
    }

    private HeldEntries load() {
        return new HeldEntries(rows, (decisions, endsEntry) -> {
            while (decisions.hasMore()) {
                applied.append((char) decisions.integer());
            }
            entries += endsEntry ? 1 : 0;
        });
    }

    private void reload() {
        held.takeUnsaved(ROW_BYTES).accept(rows);
        held = load();
    }

    private List<String> rowNames() {
        List<String> names = new ArrayList<>();
        rows.scan(GroupRows.Table.STATE, new byte[0], (key, _) -> names.add(new String(key, StandardCharsets.UTF_8)));
        return names;
    }

    private static Roster roster(int count) {
        return new Roster(new ConvoyId(1, 1, count), List.of(0, 1, 2, 3, 4), Map.of(1, 1, GROUP, TERM));
    }

    private static BlockHeader header(long block) {
        return BlockHeader.of(block, List.of(1, GROUP));
    }

    private static byte[] plain(String decisions) {
        return decisions.getBytes(StandardCharsets.UTF_8);
    }

    /// @param blocks by turns a block's number, and its share with the plain decisions behind that
    private static byte[] shares(long mark, String first, Object... blocks) {
        Encoder decisions = new Encoder().raw(plain(first), 0, first.length());
        List<ConvoyEntry.Share> shares = new ArrayList<>();
        for (int at = 0; at < blocks.length; at += 2) {
            shares.add(new ConvoyEntry.Share(header((int) blocks[at]), decisions.size()));
            byte[] share = plain((String) blocks[at + 1]);
            decisions.raw(share, 0, share.length);
        }
        return ConvoyEntry.shares(mark, shares, decisions);
    }
}
