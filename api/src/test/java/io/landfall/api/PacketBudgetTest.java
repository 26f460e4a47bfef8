package io.landfall.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Connections with random arrivals, in made-up time. */
class PacketBudgetTest {
    private static final int BUDGET = 8_000;
    private static final long STEP_NANOS = 10_000;

    private final PacketBudget budget = new PacketBudget(BUDGET, 0);
    private final List<Connection> connections = new ArrayList<>();
    private final Random random = new Random(1);
    private long now;

    @Test
    void underTheBudgetNothingIsHeld() {
        add(10, 500);
        assertThat(writesPerSecond(2)).isCloseTo(5_000, withinPercentage(5));
        assertThat(budget.gapsNanos()).isZero();
    }

    @Test
    void overTheBudgetTheWritesComeWithinATenthOfIt() {
        for (int count : new int[] {4, 30, 100}) {
            for (int total : new int[] {12_000, 200_000}) {
                connections.clear();
                add(count, total / count);
                writesPerSecond(0.5);
                assertThat(writesPerSecond(0.5)).isCloseTo(BUDGET, withinPercentage(10));
            }
        }
    }

    @Test
    void aSmallMachineWritesLessWhileItIsShortOfCores() {
        add(30, 2_000);
        for (double[] shortageAndWrites : new double[][] {{1, 2_000}, {1 / 3.0, 4_000}, {0, BUDGET}}) {
            budget.setCoreShortage(shortageAndWrites[0], 2);
            writesPerSecond(0.5);
            assertThat(writesPerSecond(0.5)).isCloseTo(shortageAndWrites[1], withinPercentage(10));
        }
    }

    @Test
    void aLargeMachineKeepsItsBudgetHoweverShortOfCoresItIs() {
        add(30, 2_000);
        budget.setCoreShortage(1, 16);
        writesPerSecond(0.5);
        assertThat(writesPerSecond(0.5)).isCloseTo(BUDGET, withinPercentage(10));
    }

    @Test
    void aConnectionWithSixteenTimesTheMessagesHasAQuarterOfTheGap() {
        add(10, 32_000);
        add(10, 2_000);
        writesPerSecond(1);
        assertThat(meanGap(connections.subList(10, 20)) / meanGap(connections.subList(0, 10)))
                .isCloseTo(4, withinPercentage(10));
    }

    @Test
    void aCrowdOfThinConnectionsLeavesABusyOneItsShare() {
        add(1, 40_000);
        add(600, 25);
        assertThat(writesPerSecond(1)).isGreaterThan(BUDGET);
        assertThat(connections.get(0).gap).isBetween(1_000_000L, 3_000_000L);
        assertThat(connections).allMatch(each -> each.gap <= PacketBudget.LONGEST_GAP_NANOS);
    }

    @Test
    void afterAPauseThereIsNoGap() {
        add(30, 5_000);
        writesPerSecond(1);
        assertThat(connections.get(0).gap).isPositive();
        assertThat(connections.get(0).share.wrote(1, now + 1_000_000_000)).isZero();
    }

    @Test
    void onlyAnAddressThatSaysSoIsLoopback() {
        assertThat(List.of("127.0.0.1:1", "127.1.2.3:1", "[::1]:1", "localhost:1"))
                .allMatch(PacketBudget::isLoopback);
        assertThat(List.of("10.0.0.1:1", "db1:1", "[fe80::1%none]:1")).noneMatch(PacketBudget::isLoopback);
    }

    private static double meanGap(List<Connection> some) {
        return some.stream().mapToLong(each -> each.gap).average().orElseThrow();
    }

    private void add(int count, int messagesPerSecond) {
        for (int i = 0; i < count; i++) {
            connections.add(new Connection(messagesPerSecond * (STEP_NANOS / 1e9)));
        }
    }

    private double writesPerSecond(double seconds) {
        long before = budget.writes();
        for (long end = now + (long) (seconds * 1e9); now < end; now += STEP_NANOS) {
            connections.forEach(Connection::step);
        }
        return (budget.writes() - before) / seconds;
    }

    private final class Connection {
        final PacketBudget.Share share = budget.newShare();
        final double chance;
        int waiting;
        long gap;
        long wroteAt;

        Connection(double chance) {
            this.chance = chance;
        }

        void step() {
            waiting += random.nextDouble() < chance ? 1 : 0;
            if (waiting > 0 && now >= wroteAt + gap) {
                gap = share.wrote(waiting, now);
                wroteAt = now;
                waiting = 0;
            }
        }
    }
}
