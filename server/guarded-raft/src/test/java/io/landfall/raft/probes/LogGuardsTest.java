package io.landfall.raft.probes;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.raft.Patch;
import io.landfall.raft.harness.Build;
import io.landfall.raft.harness.Peer;
import io.landfall.raft.probes.ScriptedGroup.Settings;
import io.microraft.Ordered;
import io.microraft.report.RaftNodeReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Each test plays one script twice: without one guard, where the defect must show, and as shipped.
@SuppressWarnings("FutureReturnValueIgnored") // Scripts start operations that are meant never to finish.
class LogGuardsTest {
    /// Defect 5. The guard has two halves, and needs both.
    @ParameterizedTest
    @EnumSource(names = {"SEND_HINT", "FOLLOW_HINT"})
    void aFollowerWithLessLogThanItAcknowledgedCatchesUp(Patch half) {
        assertThat(Build.without(half).run(LogGuardsTest::heldAfterReturningEmpty))
                .isZero();
        assertThat(heldAfterReturningEmpty()).isEqualTo(200);
    }

    private static int heldAfterReturningEmpty() {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT);
        group.writeMany(100);
        group.run(1_000);
        group.startEmpty(4);
        group.writeMany(100);
        group.run(60_000);
        return group.replica(4).applied().size();
    }

    /// Defect 6. Stepping back one entry at a time takes 5,000 round trips of 2 virtual milliseconds.
    @Test
    void aNewLeaderFindsTheEndOfAFollowersLogInOneStep() {
        Build build = Build.without(Patch.SEND_HINT, Patch.FOLLOW_HINT);
        assertThat(build.run(LogGuardsTest::millisToCatchUp)).isGreaterThanOrEqualTo(10_000);
        assertThat(millisToCatchUp()).isLessThan(100);
    }

    private static long millisToCatchUp() {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT);
        group.isolate(4);
        group.writeMany(5_000);
        group.await(group.raft(0).transferLeadership(new Peer(1)));
        group.heal();
        long startMillis = group.time.nowMillis();
        assertThat(group.time.runUntil(60_000, () -> group.replica(4).applied().size() == 5_000))
                .isTrue();
        return group.time.nowMillis() - startMillis;
    }

    /// Defect 9.
    @Test
    void aNewLeaderWithAFullLogCanStillCommit() {
        assertThat(Build.without(Patch.LOG_HEADROOM).run(LogGuardsTest::writesAfterFillingTheLog))
                .isFalse();
        assertThat(writesAfterFillingTheLog()).isTrue();
    }

    /// A leader has the most uncommitted entries allowed, and then wins three terms too short to commit in.
    private static boolean writesAfterFillingTheLog() {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT.withVoters(3).withSnapshotEvery(10));
        while (commitIndex(group) < 19) {
            group.writeMany(1);
        }
        group.isolateEveryone();
        IntStream.range(0, 5_000).forEach(group.raft(0)::replicate);
        for (int term = 0; term < 3; term++) {
            group.isolateEveryone();
            group.run(10_000);
            group.isolate(2);
            group.awaitLeader(List.of(0));
        }
        group.run(5_000);
        group.heal();
        group.run(60_000);
        return group.awaitLeader(List.of(0, 1, 2))
                .map(leader -> group.write(leader, "A"))
                .orElse(false);
    }

    private static long commitIndex(ScriptedGroup group) {
        CompletableFuture<Ordered<RaftNodeReport>> report = group.raft(0).getReport();
        group.await(report);
        return report.join().getCommitIndex();
    }
}
