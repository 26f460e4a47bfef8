package io.landfall.raft.faults;

import io.landfall.raft.faults.History.State;
import io.landfall.raft.faults.Violation.Kind;
import io.landfall.raft.harness.Host;
import io.landfall.raft.harness.SwallowedErrors;
import io.microraft.RaftEndpoint;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/// One seed: two virtual minutes of faults, after which the group must converge and serve writes and reads.
final class FaultRun {
    private static final int FAULTS_MILLIS = 120_000;
    private static final int RECOVERY_MILLIS = 120_000;
    /// Long enough for crashes and pauses to end and for delayed messages to arrive.
    private static final int SETTLING_MILLIS = 21_000;
    private static final int HARDLY_EVER = 1_000_000;

    private final World world;
    private final Dice dice;
    private final History history;
    private final Cluster cluster;
    private final Saboteur saboteur;
    private final Operator operator;
    private final Client client;

    private FaultRun(World world) {
        this.world = world;
        dice = world.dice();
        history = world.history();
        cluster = new Cluster(world);
        saboteur = new Saboteur(world, cluster);
        operator = new Operator(world, cluster);
        client = new Client(world, cluster);
        cluster.observe(operator::followMembership);
        cluster.observe(saboteur::ambush);
    }

    static History play(long seed, Host host) {
        FaultRun run = new FaultRun(World.of(seed, host));
        SwallowedErrors.watch(run.history::threw);
        try {
            run.suffer();
            run.recover();
        } catch (RuntimeException | AssertionError e) {
            run.history.threw(e);
        }
        return run.history;
    }

    private void suffer() {
        operator.formGroup();
        world.repeat(dice.oneOf(60, 300, 2_000), client::write);
        world.repeat(dice.oneOf(200, 1_000), client::read);
        world.repeat(dice.oneOf(1_000, 4_000, 15_000), saboteur::strike);
        world.repeat(dice.oneOf(700, 4_000, HARDLY_EVER), operator::changeMembers);
        world.repeat(dice.oneOf(3_000, HARDLY_EVER), operator::transferLeadership);
        world.repeat(dice.oneOf(1_000, HARDLY_EVER), operator::takeSnapshot);
        world.runUntil(FAULTS_MILLIS, () -> false);
    }

    /// Half the seeds first heal only a majority. Not all do, because deposing the leader hides one that is stuck.
    private void recover() {
        dice.calmDown();
        if (dice.flip()) {
            cluster.peers().forEach(cluster::isolate);
            world.runUntil(SETTLING_MILLIS, () -> false);
            cluster.heal();
            spareMinority().forEach(cluster::isolate);
            requireService("a majority");
        }
        cluster.heal();
        requireConvergence();
        requireService("everything");
        requireConvergence();
    }

    /// Replicas that every membership which may still commit can do without.
    private List<RaftEndpoint> spareMinority() {
        RaftGroupMembers committed = operator.committedMembers();
        List<RaftGroupMembers> possible = new ArrayList<>(List.of(committed));
        cluster.replicas().stream()
                .map(replica -> replica.raft.getEffectiveMembers())
                .filter(members -> members.getLogIndex() > committed.getLogIndex())
                .forEach(possible::add);
        List<RaftEndpoint> minority = new ArrayList<>();
        for (int tries = 0; tries < 4; tries++) {
            minority.add(dice.pick(committed.getVotingMembers()));
            if (!possible.stream().allMatch(members -> hasMajorityWithout(members, minority))) {
                minority.removeLast();
            }
        }
        world.trace(() -> "healed all but " + minority);
        return minority;
    }

    private static boolean hasMajorityWithout(RaftGroupMembers members, List<RaftEndpoint> absent) {
        long present = members.getVotingMembers().stream()
                .filter(voter -> !absent.contains(voter))
                .count();
        return present >= members.getMajorityQuorumSize();
    }

    /// More writes must succeed than can have been in flight already.
    private void requireService(String healed) {
        long writes = history.total(Event.WRITE) + world.scenario().window();
        long reads = history.total(Event.READ);
        for (int second = 0; second < RECOVERY_MILLIS / 1_000; second++) {
            client.write();
            client.read();
            if (world.runUntil(1_000, () -> history.total(Event.WRITE) > writes && history.total(Event.READ) > reads)) {
                return;
            }
        }
        history.fail(Kind.LIVENESS, "no service after healing " + healed);
    }

    private void requireConvergence() {
        if (!world.runUntil(RECOVERY_MILLIS, this::hasConverged)) {
            history.fail(Kind.LIVENESS, "a member never caught up");
        }
    }

    private boolean hasConverged() {
        Collection<RaftEndpoint> members = operator.committedMembers().getMembers();
        List<State> states = cluster.replicas().stream()
                .filter(replica -> members.contains(replica.self))
                .map(Replica::state)
                .distinct()
                .toList();
        return cluster.peers().containsAll(members)
                && states.size() == 1
                && states.getFirst().index() >= history.highestShown();
    }
}
