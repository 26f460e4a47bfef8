package io.landfall.raft.faults;

import static io.microraft.MembershipChangeMode.ADD_LEARNER;
import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static io.microraft.MembershipChangeMode.REMOVE_MEMBER;
import static java.util.Objects.requireNonNull;

import io.landfall.raft.harness.ModelDisk;
import io.landfall.raft.harness.Peer;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.report.RaftGroupMembers;
import io.microraft.report.RaftNodeReport;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Replaces replicas, moves the leadership and takes snapshots. It keeps one spare replica running, ready to join.
@SuppressWarnings("FutureReturnValueIgnored") // Any of its requests may fail, and it simply goes on.
final class Operator {
    private final World world;
    private final Cluster cluster;
    private final Dice dice;
    private Peer spare;
    private @Nullable RaftGroupMembers committed;

    Operator(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        dice = world.dice();
        spare = new Peer(world.scenario().voters());
    }

    void formGroup() {
        Peer.first(world.scenario().voters()).forEach(member -> cluster.start(member, new ModelDisk()));
        cluster.start(spare, new ModelDisk());
    }

    /// The newest membership that any replica knows to be committed.
    RaftGroupMembers committedMembers() {
        return requireNonNull(committed);
    }

    /// Takes one step towards replacing a replica, by adding first or by removing first.
    void changeMembers() {
        Replica leader = cluster.anyLeader();
        RaftGroupMembers members = leader.raft.getCommittedMembers();
        Collection<RaftEndpoint> voters = members.getVotingMembers();
        List<RaftEndpoint> learners = members.getMembers().stream()
                .filter(member -> !voters.contains(member))
                .toList();
        int surplus = voters.size() - world.scenario().voters();
        if (surplus > 0 || (surplus == 0 && dice.strikes(0.25))) {
            change(leader, dice.strikes(0.3) ? leader.self : dice.pick(voters), REMOVE_MEMBER);
        } else if (learners.isEmpty() || dice.strikes(0.1)) {
            change(leader, spare, ADD_LEARNER);
        } else {
            change(leader, dice.pick(learners), dice.strikes(0.1) ? REMOVE_MEMBER : ADD_OR_PROMOTE_TO_FOLLOWER);
        }
    }

    private void change(Replica leader, RaftEndpoint member, MembershipChangeMode mode) {
        Event event = member.equals(leader.self) ? Event.LEADER_REMOVED : Event.OTHER_MEMBERSHIP_CHANGE;
        leader.raft
                .changeMembership(
                        member, mode, leader.raft.getCommittedMembers().getLogIndex())
                .thenRun(() -> world.history().count(event));
    }

    void transferLeadership() {
        cluster.anyLeader().raft.transferLeadership(dice.pick(cluster.peers()));
    }

    /// Only on a replica that knows a leader, because a candidate would trip one of MicroRaft's assertions.
    void takeSnapshot() {
        Replica replica = dice.pick(cluster.replicas());
        if (replica.raft.getTerm().getLeaderEndpoint() != null) {
            replica.raft.takeSnapshot();
        }
    }

    /// Starts a new spare when the last one joins. Retires removed members, but leaves them running for a while.
    void followMembership(RaftNodeReport report) {
        RaftGroupMembers members = report.getCommittedMembers();
        if (committed != null && members.getLogIndex() <= committed.getLogIndex()) {
            return;
        }
        committed = members;
        if (members.getMembers().contains(spare)) {
            Peer next = new Peer(spare.index() + 1);
            spare = next;
            world.time().after(0, () -> cluster.start(next, new ModelDisk()));
        }
        for (RaftEndpoint peer : cluster.peers()) {
            if (!members.getMembers().contains(peer) && !peer.equals(spare)) {
                world.time().after(dice.below(30_000), () -> cluster.retire(peer));
            }
        }
    }
}
