package io.landfall.raft.probes;

import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static io.microraft.MembershipChangeMode.REMOVE_MEMBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.raft.Patch;
import io.landfall.raft.harness.Build;
import io.landfall.raft.harness.Peer;
import io.landfall.raft.probes.ScriptedGroup.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Each test plays one script twice: without one guard, where the defect must show, and as shipped.
@SuppressWarnings("FutureReturnValueIgnored") // Scripts start operations that are meant never to finish.
class MembershipGuardsTest {
    /// Defect 1, in the second step of replacing a replica by adding first.
    @Test
    void goingFromSixVotersToFiveLosesNoWrite() {
        assertThat(Build.without(Patch.FULL_MAJORITY).run(MembershipGuardsTest::lostFromSixToFive))
                .isNotEmpty();
        assertThat(lostFromSixToFive()).isEmpty();
    }

    private static List<String> lostFromSixToFive() {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT);
        group.addVoter(5);
        group.isolate(0, 1);
        group.change(5, REMOVE_MEMBER);
        return lostAfterWritingOnBothSides(group, 1, List.of(2, 3, 4, 5));
    }

    /// Defect 1, in the second step of replacing a replica by removing first.
    @Test
    void goingFromFourVotersToFiveLosesNoWrite() {
        assertThat(Build.without(Patch.FULL_MAJORITY).run(MembershipGuardsTest::lostFromFourToFive))
                .isNotEmpty();
        assertThat(lostFromFourToFive()).isEmpty();
    }

    private static List<String> lostFromFourToFive() {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT);
        group.await(group.change(4, REMOVE_MEMBER));
        group.addLearner(5);
        group.isolate(0, 5);
        group.change(5, ADD_OR_PROMOTE_TO_FOLLOWER);
        return lostAfterWritingOnBothSides(group, 5, List.of(1, 2, 3));
    }

    /// Replica 0 and a companion are cut off, holding an uncommitted change. The others elect a leader, and at that
    /// moment one of its voters moves to replica 0's side. Each side is given a write. Returns the acknowledged
    /// writes that one of the two leaders lacks after healing.
    private static List<String> lostAfterWritingOnBothSides(ScriptedGroup group, int companion, List<Integer> others) {
        int first = group.awaitLeader(others).orElseThrow();
        int mover = others.stream().filter(index -> index != first).findFirst().orElseThrow();
        group.isolate(0, companion, mover);
        List<String> acknowledged = new ArrayList<>();
        if (group.write(first, "A")) {
            acknowledged.add("A");
        }
        group.run(10_000);
        int second = group.awaitLeader(List.of(0, companion, mover)).orElseThrow();
        assertThat(group.write(second, "B")).isTrue();
        acknowledged.add("B");
        group.heal();
        group.run(30_000);
        return acknowledged.stream()
                .filter(write -> !group.replica(first).applied().contains(write)
                        || !group.replica(second).applied().contains(write))
                .toList();
    }

    /// Defect 7.
    @Test
    void aRemovedLeaderDoesNotCountItsOwnVote() {
        assertThat(Build.without(Patch.NO_OUTSIDER_VOTE).run(MembershipGuardsTest::leadersAfterRemoval))
                .hasSize(2)
                .contains(0);
        assertThat(leadersAfterRemoval()).hasSize(1).doesNotContain(0);
    }

    /// Everyone stores the leader's removal, but it never learns so. It then has two of the five voters on its side.
    private static List<Integer> leadersAfterRemoval() {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT);
        group.addVoter(5);
        group.change(0, REMOVE_MEMBER);
        group.time.runUntil(
                1_000, () -> group.raft(5).getEffectiveMembers().getMembers().size() == 5);
        group.isolateEveryone();
        group.run(10_000);
        group.isolate(0, 1, 2);
        assertThat(group.write(group.awaitLeader(List.of(3, 4, 5)).orElseThrow(), "A"))
                .isTrue();
        group.run(10_000);
        return IntStream.range(0, 6)
                .filter(index -> group.replica(index).leads())
                .boxed()
                .toList();
    }

    /// Defect 8.
    @Test
    void removingTheTargetOfATransferDoesNotStopWrites() {
        assertThat(Build.without(Patch.NO_CHANGE_DURING_TRANSFER).run(MembershipGuardsTest::writesAfterRemoval))
                .isFalse();
        assertThat(writesAfterRemoval()).isTrue();
    }

    private static boolean writesAfterRemoval() {
        ScriptedGroup group = new ScriptedGroup(Settings.DEFAULT);
        group.isolate(4);
        group.raft(0).transferLeadership(new Peer(4));
        group.change(4, REMOVE_MEMBER);
        group.run(65_000);
        return group.write(0, "A");
    }
}
