package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.BlockHeader;
import io.landfall.core.model.ConvoyEnd;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.ConvoyReport.Ended;
import io.landfall.core.model.ConvoyReport.Holding;
import io.landfall.core.model.ConvoyReport.Unknown;
import io.landfall.core.model.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConvoyEndTest {
    private static final Roster ROSTER =
            new Roster(new ConvoyId(1, 1, 1), List.of(0, 1, 2, 3, 4), Map.of(1, 1, 2, 1, 3, 1));
    private static final BlockHeader FIVE = BlockHeader.of(5, List.of(1, 2));
    private static final BlockHeader SIX = BlockHeader.of(6, List.of(1, 3));
    private static final BlockHeader SEVEN = BlockHeader.of(7, List.of(1, 2));
    private static final Set<Integer> NONE = Set.of();
    private static final Set<Integer> THIRD = Set.of(3);

    @Test
    void oneGroupsEndIsEnough() {
        assertThat(end(NONE, new Ended(2, 9))).hasValue(9);
    }

    @Test
    void withoutAnEndEveryGroupMustReport() {
        assertThat(end(NONE, holding(1, 4, NONE, FIVE), holding(2, 4, NONE, FIVE)))
                .isEmpty();
    }

    @Test
    void theRunOfWholeBlocksStopsAtTheFirstThatLacksAShare() {
        assertThat(end(NONE, holding(1, 4, NONE, FIVE, SIX, SEVEN), holding(2, 3, NONE, FIVE, SEVEN), new Unknown(3)))
                .hasValue(5);
    }

    @Test
    void aMarkVouchesForSharesThatItsGroupHasApplied() {
        assertThat(end(NONE, holding(1, 4, NONE, FIVE, SIX), holding(2, 5, NONE), holding(3, 0, NONE, SIX)))
                .hasValue(6);
    }

    @Test
    void aBlockCountsIfItLacksOnlySharesOfGroupsThatAreGivenUp() {
        assertThat(end(THIRD, holding(1, 4, THIRD, FIVE, SIX, SEVEN), holding(2, 4, THIRD, FIVE)))
                .hasValue(6);
    }

    @Test
    void aBlockThatHadOnlySuchGroupsDoesNotEndTheRun() {
        Set<Integer> two = Set.of(3, 4);
        BlockHeader eight = BlockHeader.of(8, List.of(1, 2));

        assertThat(end(two, holding(1, 4, two, FIVE, SEVEN, eight), holding(2, 4, two, FIVE, SEVEN)))
                .hasValue(7);
    }

    @Test
    void aGroupIsLeftOutOnlyOnceEveryOtherHasLoggedThat() {
        assertThat(end(THIRD, holding(1, 4, THIRD, FIVE, SIX), holding(2, 4, NONE, FIVE), new Ended(3, 4)))
                .isEmpty();
    }

    @Test
    void theDigestTellsWhoseSharesAreLackingAmongHundreds() {
        Random random = new Random(1);
        List<Integer> groups = IntStream.rangeClosed(1, 520).boxed().collect(Collectors.toList());
        for (int round = 0; round < 2_000; round++) {
            Collections.shuffle(groups, random);
            List<Integer> dead = groups.subList(0, random.nextInt(1, ConvoyEnd.MOST_GIVEN_UP + 1));
            int firstMember = random.nextInt(dead.size() + 1);
            int lackingAlive = random.nextInt(3);
            BlockHeader block = BlockHeader.of(1, groups.subList(firstMember, 300));
            List<ConvoyReport> reports = new ArrayList<>();
            groups.subList(dead.size() + lackingAlive, 300)
                    .forEach(group -> reports.add(holding(group, 0, NONE, block)));

            assertThat(ConvoyEnd.longestRun(reports, Set.copyOf(dead)) >= 1).isEqualTo(lackingAlive == 0);
        }
    }

    private static OptionalLong end(Set<Integer> without, ConvoyReport... reports) {
        return ConvoyEnd.of(ROSTER, List.of(reports), without);
    }

    private static Holding holding(int group, long mark, Set<Integer> without, BlockHeader... held) {
        return new Holding(group, mark, List.of(held), without);
    }
}
