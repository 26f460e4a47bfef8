package io.landfall.raft.probes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.raft.Patch;
import io.landfall.raft.RestoreGuard;
import io.landfall.raft.harness.Build;
import io.landfall.raft.harness.Flaw;
import io.landfall.raft.harness.Host;
import io.landfall.raft.harness.ModelDisk;
import io.landfall.raft.harness.Peer;
import io.landfall.raft.probes.ScriptedGroup.Settings;
import io.microraft.Ordered;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.report.RaftNodeReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/// Each test plays one script twice: without one guard, where the defect must show, and as shipped.
class SnapshotGuardsTest {
    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
    private static final Settings SETTINGS = Settings.DEFAULT.withSnapshotEvery(100);

    /// Defect 3. Left to itself, such a follower would apply nothing more and acknowledge everything.
    @Test
    void theHostIsToldWhenASnapshotFailsToInstall() {
        assertThat(Build.without(Patch.REPORT_FAILURES).run(SnapshotGuardsTest::isToldOfFailedInstall))
                .isFalse();
        assertThat(isToldOfFailedInstall()).isTrue();
    }

    private static boolean isToldOfFailedInstall() {
        ScriptedGroup group = new ScriptedGroup(SETTINGS);
        group.isolate(4);
        group.writeMany(150);
        group.replica(4).breakDisk();
        group.heal();
        group.run(10_000);
        assertThat(group.errors).first().extracting(Throwable::getMessage).isEqualTo("the disk is broken");
        return group.replica(4).wasToldOfFailure();
    }

    /// Defect 10.
    @Test
    void aSnapshotTakenByHandLeavesTheLogFitToLeadWith() {
        assertThat(Build.without(Patch.COMPACT_FORWARD_ONLY).run(SnapshotGuardsTest::keepsTheLead))
                .isFalse();
        assertThat(keepsTheLead()).isTrue();
    }

    /// Replica 4 installs a snapshot, soon takes one by hand, and then leads replica 1, which is a little behind.
    private static boolean keepsTheLead() {
        ScriptedGroup group = new ScriptedGroup(SETTINGS);
        group.isolate(4);
        group.writeMany(95);
        group.isolate(1, 4);
        group.writeMany(8);
        group.isolate(1);
        group.run(5_000);
        assertThat(group.await(group.raft(4).takeSnapshot())).isTrue();
        assertThat(group.await(group.raft(0).transferLeadership(new Peer(4)))).isTrue();
        group.heal();
        group.run(60_000);
        return group.replica(4).leads() && group.errors.isEmpty();
    }

    /// Defect 11.
    @Test
    void aReplicaRestartsAfterACrashBetweenItsSnapshotAndItsVotingFlag() {
        assertThatThrownBy(() -> roleAfterTornWrite(Host.with(Flaw.STORED_VOTING_FLAG)))
                .hasStackTraceContaining("RaftState.restore");
        assertThat(roleAfterTornWrite(Host.SOUND)).isEqualTo(RaftRole.FOLLOWER);
    }

    /// A learner lost power after storing a snapshot in which it votes, but before storing its voting flag.
    private static RaftRole roleAfterTornWrite(Host host) {
        ModelDisk disk = new ModelDisk();
        disk.persistAndFlushLocalEndpoint(MODELS.createRaftEndpointPersistentStateBuilder()
                .setLocalEndpoint(new Peer(5))
                .setVoting(false)
                .build());
        disk.persistAndFlushInitialGroupMembers(members(0, 5, 5));
        disk.persistSnapshotChunk(chunk(members(5, 6, 6)));
        disk.syncUntil(disk.writtenRecords());
        return roleAfterRestart(host.restore(disk.recover().orElseThrow()));
    }

    /// A founder can be removed, and come back as a learner.
    @Test
    void aFounderRestartsFromASnapshotInWhichItDoesNotVote() {
        SnapshotEntry snapshot = MODELS.createSnapshotEntryBuilder()
                .setTerm(1)
                .setIndex(9)
                .setGroupMembersView(members(5, 5, 4))
                .setSnapshotChunks(List.of(chunk(members(5, 5, 4))))
                .build();
        RaftTermPersistentState term =
                MODELS.createRaftTermPersistentStateBuilder().setTerm(1).build();
        assertThat(roleAfterRestart(RestoreGuard.restore(new Peer(4), members(0, 5, 5), term, snapshot, List.of())))
                .isEqualTo(RaftRole.LEARNER);
    }

    private static RaftRole roleAfterRestart(RestoredRaftState restored) {
        int index = ((Peer) restored.getLocalEndpointPersistentState().getLocalEndpoint()).index();
        ScriptedGroup group = new ScriptedGroup(SETTINGS);
        group.isolate(index);
        group.start(index, RaftNode.newBuilder().setStore(new ModelDisk()).setRestoredState(restored));
        CompletableFuture<Ordered<RaftNodeReport>> report = group.raft(index).getReport();
        assertThat(group.await(report)).isTrue();
        return report.join().getResult().getRole();
    }

    private static RaftGroupMembersView members(long logIndex, int all, int voters) {
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(logIndex)
                .setMembers(Peer.first(all))
                .setVotingMembers(Peer.first(voters))
                .build();
    }

    private static SnapshotChunk chunk(RaftGroupMembersView members) {
        return MODELS.createSnapshotChunkBuilder()
                .setTerm(1)
                .setIndex(9)
                .setOperation(List.of())
                .setSnapshotChunkCount(1)
                .setGroupMembersView(members)
                .build();
    }

    /// Defect 12.
    @Test
    void aChunkFromADeposedLeaderBreaksNothing() {
        assertThat(errorsAfterLateChunk(Host.with(Flaw.UNGUARDED_CHUNKS)))
                .singleElement()
                .isInstanceOf(NullPointerException.class);
        assertThat(errorsAfterLateChunk(Host.SOUND)).isEmpty();
    }

    /// Replica 4's request for a chunk arrives after the leader has stepped down, and replica 4 has given up on it.
    private static List<Throwable> errorsAfterLateChunk(Host host) {
        ScriptedGroup group = new ScriptedGroup(SETTINGS.withHost(host));
        group.isolate(4);
        group.writeMany(150);
        group.heal();
        RaftMessage request = group.intercept(InstallSnapshotResponse.class);
        group.isolateEveryone();
        group.run(10_000);
        group.isolate(0, 4);
        group.deliver(0, request);
        group.run(1_000);
        group.heal();
        group.run(30_000);
        assertThat(group.replica(4).applied()).hasSize(150);
        return group.errors;
    }

    /// The price of guard 5: a late hint can send the leader back to a snapshot that the follower is already past.
    @Test
    void aFollowerThatIsOfferedAnOldSnapshotStillGetsNewEntries() {
        assertThat(Build.without(Patch.ANSWER_OLD_SNAPSHOT).run(SnapshotGuardsTest::heldAfterHintBetweenHeartbeats))
                .isEqualTo(150);
        for (int millis = 10_000; millis < 12_000; millis += 100) {
            assertThat(heldAfterLateHint(millis))
                    .as("a hint %d ms late", millis)
                    .isEqualTo(160);
        }
    }

    /// An acknowledgement in flight would undo the hint, and hide the defect.
    private static int heldAfterHintBetweenHeartbeats() {
        return heldAfterLateHint(10_500);
    }

    /// Replica 4 returns empty and refuses a heartbeat. That refusal is delayed until it has caught up.
    private static int heldAfterLateHint(int millis) {
        ScriptedGroup group = new ScriptedGroup(SETTINGS);
        group.writeMany(150);
        group.run(1_000);
        group.startEmpty(4);
        RaftMessage refusal = group.intercept(AppendEntriesFailureResponse.class);
        group.run(millis);
        group.deliver(0, refusal);
        group.writeMany(10);
        group.run(60_000);
        return group.replica(4).applied().size();
    }
}
