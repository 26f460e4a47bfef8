package io.landfall.raft.faults;

import io.landfall.raft.harness.Flaw;
import io.landfall.raft.harness.ModelDisk;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.report.RaftNodeReport;
import io.microraft.report.RaftNodeReport.RaftNodeReportReason;
import java.util.List;
import java.util.stream.IntStream;

/// Partitions the network, cuts the power, pauses replicas and slows their disks.
final class Saboteur {
    private static final int LONGEST_FAULT_MILLIS = 8_000;

    private final World world;
    private final Cluster cluster;
    private final Dice dice;

    Saboteur(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        dice = world.dice();
    }

    void strike() {
        Replica victim = dice.flip() ? cluster.anyLeader() : dice.pick(cluster.replicas());
        switch (dice.below(12)) {
            case 0, 1 -> split(victim.self, /* oneWay= */ false);
            case 2 -> split(victim.self, /* oneWay= */ true);
            case 3 ->
                IntStream.range(0, 6).forEach(_ -> cluster.cut(dice.pick(cluster.peers()), dice.pick(cluster.peers())));
            case 4, 5, 6 -> cluster.heal();
            case 7, 8 -> crash(victim);
            case 9 -> cluster.replicas().stream().filter(_ -> dice.strikes(0.7)).forEach(this::crash);
            case 10 -> {
                victim.pause(dice.below(LONGEST_FAULT_MILLIS));
                world.history().count(Event.PAUSE);
            }
            default -> victim.slowDownDisk(dice.below(LONGEST_FAULT_MILLIS));
        }
    }

    /// Strikes just as a role, membership or snapshot changes, where random timing would seldom hit.
    void ambush(RaftNodeReport report) {
        Scenario scenario = world.scenario();
        boolean leads = report.getRole() == RaftRole.LEADER;
        boolean elected = leads && report.getReason() == RaftNodeReportReason.ROLE_CHANGE;
        boolean changed = report.getReason() == RaftNodeReportReason.GROUP_MEMBERS_CHANGE;
        boolean installed = report.getReason() == RaftNodeReportReason.INSTALL_SNAPSHOT;
        if (elected) {
            world.history().count(Event.ELECTION);
        }
        if ((elected || (leads && changed)) && dice.strikes(scenario.ambush())) {
            int withinMillis = dice.oneOf(0, scenario.latencyMillis(), 4 * scenario.latencyMillis());
            world.unlessCalm(dice.below(1 + withinMillis), () -> split(report.getEndpoint(), /* oneWay= */ false));
        } else if ((elected || changed || installed) && dice.strikes(scenario.ambush() / 8)) {
            world.unlessCalm(
                    dice.below(2 * scenario.syncMillis()),
                    () -> cluster.find(report.getEndpoint()).ifPresent(this::crash));
        }
    }

    /// Replaces any partition by one with the victim and a random few others on one side.
    private void split(RaftEndpoint victim, boolean oneWay) {
        cluster.heal();
        double share = dice.oneOf(0.1, 0.3, 0.5);
        List<RaftEndpoint> side = cluster.peers().stream()
                .filter(peer -> peer.equals(victim) || dice.strikes(share))
                .toList();
        List<RaftEndpoint> rest =
                cluster.peers().stream().filter(peer -> !side.contains(peer)).toList();
        boolean outwards = dice.flip();
        if (!oneWay || outwards) {
            cut(side, rest);
        }
        if (!oneWay || !outwards) {
            cut(rest, side);
        }
        world.history().count(Event.PARTITION);
    }

    private void cut(List<RaftEndpoint> senders, List<RaftEndpoint> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cluster.cut(from, to)));
    }

    private void crash(Replica replica) {
        if (replica.isStopped()) {
            return;
        }
        world.trace(() -> "crash " + replica.self);
        world.history().count(Event.CRASH);
        replica.stop();
        replica.disk.losePower(dice.random);
        ModelDisk disk = world.host().has(Flaw.EMPTY_RESTARTS) && dice.strikes(0.05) ? new ModelDisk() : replica.disk;
        world.time().after(dice.below(dice.oneOf(20, 1_000, LONGEST_FAULT_MILLIS)), () -> {
            if (cluster.peers().contains(replica.self)) {
                cluster.start(replica.self, disk);
            }
        });
    }
}
