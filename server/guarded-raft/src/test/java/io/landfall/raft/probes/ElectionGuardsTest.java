package io.landfall.raft.probes;

import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.raft.Patch;
import io.landfall.raft.harness.Build;
import io.landfall.raft.harness.Flaw;
import io.landfall.raft.harness.Host;
import io.landfall.raft.harness.Peer;
import io.landfall.raft.probes.ScriptedGroup.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Each test plays one script twice: without one guard, where the defect must show, and as shipped.
@SuppressWarnings("FutureReturnValueIgnored") // Scripts start operations that are meant never to finish.
class ElectionGuardsTest {
    /// Defect 2.
    @Test
    void aMajorityElectsALeaderWhenTheShortestLogHasTheHighestTerm() {
        assertThat(electsAcrossTerms(Host.with(Flaw.UNGUARDED_PRE_VOTES))).isFalse();
        assertThat(electsAcrossTerms(Host.SOUND)).isTrue();
    }

    /// Replicas 0 and 1 have the longer log, and a third is two terms ahead. The other two are out of reach.
    private static boolean electsAcrossTerms(Host host) {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT.withHost(host).startingTogether());
        group.isolate(0, 1);
        group.raft(0).replicate("A");
        int third = group.awaitLeader(List.of(2, 3, 4)).orElseThrow() == 2 ? 3 : 2;
        assertThat(group.replica(third).term())
                .isGreaterThanOrEqualTo(group.replica(0).term() + 2);
        group.isolate(0, 1, third);
        group.run(60_000);
        return group.awaitLeader(List.of(0, 1, third)).isPresent();
    }

    /// Defect 13.
    @Test
    void aLearnerCannotBlockAnElection() {
        assertThat(electsAfterAbandonedPromotion(Host.with(Flaw.UNGUARDED_LEARNERS)))
                .isFalse();
        assertThat(electsAfterAbandonedPromotion(Host.SOUND)).isTrue();
    }

    /// Replicas 0 and 1 hold a promotion that a later leader drops. That leader can reach only the learner.
    private static boolean electsAfterAbandonedPromotion(Host host) {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT.withHost(host));
        group.addLearner(5);
        group.isolate(0, 1);
        group.change(5, ADD_OR_PROMOTE_TO_FOLLOWER);
        int leader = group.awaitLeader(List.of(2, 3, 4)).orElseThrow();
        group.isolate(leader, 5);
        group.run(10);
        group.isolateEveryone();
        group.run(10_000);
        int third = leader == 2 ? 3 : 2;
        group.isolate(0, 1, third, 5);
        group.run(60_000);
        return group.awaitLeader(List.of(0, 1, third)).isPresent();
    }

    /// Defect 14. A candidate that keeps raising its term can keep outbidding the replicas that could win.
    @Test
    void aCandidateThatCannotWinKeepsItsTerm() {
        assertThat(Build.without(Patch.PRE_VOTE_AGAIN).run(ElectionGuardsTest::termsSpentInAMinute))
                .isGreaterThan(50);
        assertThat(termsSpentInAMinute()).isZero();
    }

    private static int termsSpentInAMinute() {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT);
        int leadersTerm = group.replica(0).term();
        group.raft(0).transferLeadership(new Peer(4));
        assertThat(group.time.runUntil(5_000, () -> group.replica(4).term() > leadersTerm))
                .isTrue();
        group.isolateEveryone();
        int term = group.replica(4).term();
        group.run(60_000);
        return group.replica(4).term() - term;
    }
}
