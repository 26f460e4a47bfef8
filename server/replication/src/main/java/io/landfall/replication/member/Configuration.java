package io.landfall.replication.member;

import io.microraft.MembershipChangeMode;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;
import java.util.stream.Stream;

/// A group's configuration. Those of `all` that are not `voters` are learners.
///
/// @param index the entry that made it, or 0 for the founders
record Configuration(long index, List<Integer> all, List<Integer> voters) {
    static Configuration founding(List<Integer> founders) {
        return new Configuration(0, founders, founders);
    }

    static Configuration of(long index, UpdateRaftGroupMembersOp change) {
        return new Configuration(index, Peer.nodesOf(change.getMembers()), Peer.nodesOf(change.getVotingMembers()));
    }

    List<Integer> learners() {
        return all.stream().filter(node -> !voters.contains(node)).toList();
    }

    Configuration withLearner(int node) {
        return new Configuration(index, plus(all, node), voters);
    }

    Configuration withVoter(int learner) {
        return new Configuration(index, all, plus(voters, learner));
    }

    Configuration without(int node) {
        return new Configuration(index, minus(all, node), minus(voters, node));
    }

    RaftGroupMembersView asView() {
        return RaftMessageCodec.MODELS
                .createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(Peer.all(all))
                .setVotingMembers(Peer.all(voters))
                .build();
    }

    /// The entry that changes a group to this configuration. It names nobody as its subject: MicroRaft would stop a
    /// member that applied its own removal, even an old one that it met while catching up after coming back.
    UpdateRaftGroupMembersOp asChange() {
        return RaftMessageCodec.MODELS
                .createUpdateRaftGroupMembersOpBuilder()
                .setMembers(Peer.all(all))
                .setVotingMembers(Peer.all(voters))
                .setEndpoint(new Peer(Peer.NOBODY))
                .setMode(MembershipChangeMode.ADD_LEARNER)
                .build();
    }

    private static List<Integer> plus(List<Integer> nodes, int node) {
        return Stream.concat(nodes.stream(), Stream.of(node)).toList();
    }

    private static List<Integer> minus(List<Integer> nodes, int node) {
        return nodes.stream().filter(other -> other != node).toList();
    }
}
