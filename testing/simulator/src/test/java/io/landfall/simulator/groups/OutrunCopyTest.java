package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.replication.RaftSettings;
import io.landfall.simulator.world.Machine;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/// Node 4 needs a copy of a busy group, and its sender may pin less log than is written during a copy at the set rate.
class OutrunCopyTest {
    private static final int BYTES_PER_SECOND = 100;
    private static final Duration A_WHILE = Duration.ofMinutes(3);

    private Cluster cluster = new Cluster(Long.getLong("groups.seed", 1), 1, withSlowCopies());

    @Test
    void aCopyFinishesAlthoughTheLogWouldOutrunItsRate() {
        fallBehind();
        cluster.boot(4);

        awaitTheCopy();
        cluster.awaitConvergence();
    }

    @Test
    void aCopyFinishesAlthoughTheLogOutrunsItsSendersStore() {
        fallBehind();
        cluster.pageDelay = Duration.ofSeconds(10);
        cluster.boot(4);

        awaitTheCopy();
        assertThat(cluster.count("write_pauses")).isPositive();
        cluster.awaitConvergence();
        assertThat(cluster.count("catch_ups_by_copy"))
                .as("the log after it was still there")
                .isOne();
    }

    /// Each of five nodes leads one group, and all five fill the sender's log.
    @Test
    void theGroupsThatTheSenderOnlyFollowsSlowDownToo() {
        cluster = new Cluster(1, 5, withSlowCopies());
        cluster.evenlyBusy = true;
        fallBehind();
        cluster.pageDelay = Duration.ofSeconds(10);
        cluster.boot(4);

        cluster.await("every copy has arrived", A_WHILE.multipliedBy(3), () -> cluster.count("catch_ups_by_copy") >= 5);
        assertThat(cluster.count("write_pauses")).isPositive();
        cluster.awaitConvergence();
    }

    @Test
    void aCopyThatNeverEndsDoesNotStopTheGroup() {
        beginACopyThatNeverEnds();
        for (int i = 0; i < 300; i++) {
            cluster.world.runFor(Duration.ofSeconds(2));
            cluster.awaitWrites(Duration.ofSeconds(3));
        }
        assertThat(cluster.count("copies_outrun")).isPositive();
    }

    @Test
    void aDeadReceiverSlowsNobody() {
        beginACopyThatNeverEnds();
        cluster.machine(4).crash();
        cluster.world.runFor(Duration.ofSeconds(4));
        long pauses = cluster.count("write_pauses");
        cluster.world.runFor(Duration.ofSeconds(60));
        assertThat(cluster.count("write_pauses")).isEqualTo(pauses);
    }

    @Test
    void norDoesOneThatDiesAfterTheLastPage() {
        assertThatNobodyPausesSoonAfterTheLastPage(Machine::crash, Duration.ofSeconds(4));
    }

    @Test
    void norOneWhoseStoreHangsThen() {
        assertThatNobodyPausesSoonAfterTheLastPage(machine -> machine.hangStore(A_WHILE), Duration.ofSeconds(9));
    }

    @Test
    void norOneWhoseInstallAloneHangs() {
        cluster.installDelay = Duration.ofDays(1);
        assertThatNobodyPausesSoonAfterTheLastPage(_ -> {}, Duration.ofSeconds(9));
    }

    @Test
    void aCopyFinishesAlthoughEachInstallTakesLong() {
        fallBehind();
        cluster.pageDelay = Duration.ofSeconds(10);
        cluster.delayedPages = 10;
        cluster.installDelay = Duration.ofSeconds(20);
        cluster.boot(4);

        cluster.world.runFor(A_WHILE.multipliedBy(2));

        assertThat(cluster.count("catch_ups_by_copy")).isBetween(1L, 2L);
        cluster.awaitConvergence();
    }

    @Test
    void norOneWhoseLogIsSlow() {
        beginACopyThatNeverEnds();
        cluster.machine(4).delayLog(Duration.ofSeconds(3));
        cluster.world.runFor(Duration.ofSeconds(8));
        long pauses = cluster.count("write_pauses");
        cluster.world.runFor(Duration.ofSeconds(60));
        assertThat(cluster.count("write_pauses")).isEqualTo(pauses);
    }

    /// See "A copy can be outrun for ever" among the known issues. But for the slow log, this is
    /// [#aCopyFinishesAlthoughTheLogOutrunsItsSendersStore].
    @Test
    void knownIssueASlowCopyToANodeWithASlowLogNeverArrives() {
        fallBehind();
        cluster.pageDelay = Duration.ofSeconds(10);
        cluster.boot(4);
        cluster.machine(4).delayLog(Duration.ofSeconds(3));
        cluster.world.runFor(A_WHILE.multipliedBy(3));
        assertThat(cluster.count("copies_outrun")).as("the scene").isPositive();

        long arrived = cluster.count("catch_ups_by_copy");

        assertThatThrownBy(() -> assertThat(arrived).isPositive()).isInstanceOf(AssertionError.class);
    }

    private void assertThatNobodyPausesSoonAfterTheLastPage(Consumer<Machine> fault, Duration toNotice) {
        fallBehind();
        cluster.pageDelay = Duration.ofSeconds(10);
        cluster.boot(4);
        assertThat(cluster.world.runUntil(() -> cluster.count("catch_ups_by_copy") > 0, A_WHILE))
                .isTrue();
        assertThat(cluster.count("write_pauses")).isPositive();

        fault.accept(cluster.machine(4));
        cluster.world.runFor(toNotice);

        long pauses = cluster.count("write_pauses");
        cluster.world.runFor(Duration.ofSeconds(30));
        assertThat(cluster.count("write_pauses")).as("later pauses").isEqualTo(pauses);
    }

    private void beginACopyThatNeverEnds() {
        fallBehind();
        cluster.pageDelay = Duration.ofDays(1);
        cluster.boot(4);
        cluster.await("the writers pause", A_WHILE, () -> cluster.count("write_pauses") > 0);
    }

    private void awaitTheCopy() {
        cluster.await("the copy has arrived", A_WHILE, () -> cluster.count("catch_ups_by_copy") > 0);
    }

    private void fallBehind() {
        cluster.bootAll().awaitConvergence();
        cluster.machine(4).crash();
        cluster.world.runFor(Duration.ofSeconds(60));
    }

    private static RaftSettings withSlowCopies() {
        RaftSettings tiny = RaftSettings.tiny();
        return new RaftSettings(
                tiny.heartbeat(),
                tiny.heapLogBytes(),
                tiny.heapLogEntries(),
                tiny.checkpointBytes(),
                tiny.keptLogBytes(),
                4 * tiny.keptLogBytes(),
                BYTES_PER_SECOND,
                0);
    }
}
