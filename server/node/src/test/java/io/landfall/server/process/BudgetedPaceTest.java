package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.landfall.api.PacketBudget;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.replication.net.VersionPin;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Two machines of two cores, each with ten links that always have something to send. One link joins the two.
class BudgetedPaceTest {
    private static final long SECOND = 1_000_000_000;
    private static final int LINKS = 10;

    private long now;

    private final class Machine {
        final PacketBudget budget = new PacketBudget(6_000, now);
        final List<BudgetedPace> links;
        final long[] gapEnds = new long[LINKS];
        final long[] lastWrites = new long[LINKS];
        int writesToTheOther;

        Machine(int version) {
            links = Stream.generate(() -> new BudgetedPace(budget, new VersionPin.Fixed(version), now))
                    .limit(LINKS)
                    .toList();
        }

        void step(Machine other) {
            for (int link = 0; link < LINKS; link++) {
                if (now >= gapEnds[link]) {
                    int told = links.get(link).stretchToTell(now);
                    if (link == 0 && told > 0) {
                        other.links.getFirst().heardStretch(told, now);
                    }
                    writesToTheOther += link == 0 ? 1 : 0;
                    long waited = now - lastWrites[link];
                    lastWrites[link] = now;
                    gapEnds[link] = now + links.get(link).wrote((int) (waited / 10_000), now);
                }
            }
        }
    }

    @Test
    void aNodeThatIsShortOfCoresGetsAsFewPacketsAsItSendsUntilItRecovers() {
        Machine slow = new Machine(ClusterVersion.TOLD_STRETCH);
        Machine fast = new Machine(ClusterVersion.TOLD_STRETCH);
        slow.budget.setCoreShortage(1, 2);
        settleAndCount(slow, fast);
        assertThat(slow.writesToTheOther).isCloseTo(200, withinPercentage(10));
        assertThat(fast.writesToTheOther).isCloseTo(200, withinPercentage(10));

        slow.budget.setCoreShortage(0, 2);
        settleAndCount(slow, fast);
        assertThat(fast.writesToTheOther).isCloseTo(600, withinPercentage(10));
    }

    @Test
    void twoThatAreShortDoNotStretchEachOtherFurther() {
        Machine one = new Machine(ClusterVersion.TOLD_STRETCH);
        Machine other = new Machine(ClusterVersion.TOLD_STRETCH);
        one.budget.setCoreShortage(1, 2);
        other.budget.setCoreShortage(1, 2);
        settleAndCount(one, other);
        assertThat(one.writesToTheOther).isCloseTo(200, withinPercentage(10));
    }

    @Test
    void nothingIsToldWhileAPeerMayRunAnEarlierBuild() {
        Machine slow = new Machine(ClusterVersion.TOLD_STRETCH - 1);
        slow.budget.setCoreShortage(1, 2);
        assertThat(slow.links.getFirst().stretchToTell(now)).isZero();
    }

    private void settleAndCount(Machine one, Machine other) {
        for (int second = 0; second < 3; second++) {
            one.writesToTheOther = 0;
            other.writesToTheOther = 0;
            for (long end = now + SECOND; now < end; now += 10_000) {
                one.step(other);
                other.step(one);
            }
        }
    }
}
