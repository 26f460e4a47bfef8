package io.landfall.simulator;

import static java.util.Objects.requireNonNull;

import io.landfall.api.GroupStatus;
import io.landfall.simulator.Host.Trust;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Moves groups away from nodes that are off, and back to some of them, while clients go on. Then the power fails,
/// disks are emptied or restored, and the nodes start in any order.
///
/// The [Nemesis] loses one node at a time, and counts every bad disk. Here two go at once, and a node that has left
/// all its groups may be emptied or restored without counting, as the promise allows.
final class FormerMembers {
    private static final Duration TO_LEAVE = Duration.ofSeconds(30);
    private static final Duration FOR_STATUSES = Duration.ofSeconds(1);
    private static final Duration TO_MEET = Duration.ofSeconds(5);

    private final World world;
    private final SimulatedCluster cluster;
    private final SimulatedWorkload workload;
    private final Operator operator;
    private final FaultBudget budget;
    private final Diary diary;
    private final boolean replacesByItself;

    private final Map<Host, List<Machine.Image>> backups = new HashMap<>();
    /// In the order in which they went.
    private final List<Host> off = new ArrayList<>();
    /// Those that are off, and have been seen to have no vote.
    private final Set<Host> left = new HashSet<>();

    FormerMembers(
            World world,
            Plan plan,
            SimulatedCluster cluster,
            SimulatedWorkload workload,
            Operator operator,
            FaultBudget budget,
            Diary diary) {
        this.world = world;
        this.cluster = cluster;
        this.workload = workload;
        this.operator = operator;
        this.budget = budget;
        this.diary = diary;
        Duration replaceAfter = plan.settings().balancing().replaceAfter();
        replacesByItself = !replaceAfter.isZero() && replaceAfter.compareTo(TO_LEAVE) < 0;
    }

    /// Call on a cluster that is whole and quiet. Returns once every member has been started again.
    void play() {
        workload.resume();
        if (!replacesByItself && world.chance(0.6)) {
            spoilFourBesideARetiredNode();
        } else {
            moveAwayAndSpoil();
        }
        workload.stop();
    }

    /// One founder dies and is retired with its data. Two more are drained as quickly as the cluster allows. Then all
    /// four that saw the first leave are emptied or restored, and the founders start before any other node.
    private void spoilFourBesideARetiredNode() {
        backUp();
        List<Host> founders = new ArrayList<>(cluster.running());
        Collections.shuffle(founders, world.random());
        List<Host> leaving = founders.subList(1, 3);
        // The operator may take a drain back, and the node may then get its votes again.
        if (moveAwayFrom(founders.subList(0, 1), false)
                && leaving.stream().allMatch(this::drainAlive)
                && leaving.stream().allMatch(host -> hasNoVote(host, groupsLed()))) {
            diary.count("two_left_after_a_retired_node");
            List<Host> hosts = cutPower();
            List<Host> aware = new ArrayList<>(founders.subList(1, 5));
            if (world.chance(0.5)) {
                Collections.shuffle(aware, world.random());
            }
            int emptied = world.pick(List.of(2, 2, 1, 0));
            aware.subList(0, emptied).forEach(host -> host.machine.wipeDisk());
            aware.subList(emptied, 4)
                    .forEach(host -> host.machine.restoreDisk(
                            requireNonNull(backups.get(host)).getFirst()));
            aware.forEach(host -> budget.distrust(host, Trust.BAD));
            startInTwoLots(hosts, 5);
        } else {
            startInSomeOrder(cutPower());
        }
    }

    /// Returns whether it has lost its votes.
    private boolean drainAlive(Host host) {
        int members = cluster.members().size();
        return operator.join()
                && world.runUntilSeen(() -> cluster.members().size() > members, TO_LEAVE)
                && operator.drainForGood(host)
                && world.runUntilSeen(() -> hasNoVote(host, groupsLed()), TO_LEAVE);
    }

    private void moveAwayAndSpoil() {
        boolean hasMoved = true;
        for (int round = world.pick(List.of(2, 2, 3)); round > 0 && hasMoved; round--) {
            backUp();
            if (world.chance(0.25)) {
                bringBack();
            }
            hasMoved = moveAway(round == 1 && world.chance(0.3));
        }
        world.runFor(upTo(Duration.ofSeconds(2)));
        noteWhoHasLeft();
        List<Host> hosts = cutPower();
        spoilDisks(hosts);
        startInSomeOrder(hosts);
    }

    private void backUp() {
        for (Host host : cluster.running()) {
            backups.computeIfAbsent(host, _ -> new ArrayList<>()).add(host.machine.copyDisk());
        }
    }

    /// Nodes that were given up return, and so do groups to them.
    private void bringBack() {
        List<Host> returning = off.stream().filter(cluster::isMember).toList();
        if (!returning.isEmpty()) {
            diary.note("bring back " + GroupAmbushes.ids(returning));
            diary.count("former_members_returned");
            off.removeAll(returning);
            returning.forEach(left::remove);
            returning.forEach(Host::start);
            world.runUntilSeen(() -> returning.stream().allMatch(host -> host.trust() == Trust.GOOD), TO_LEAVE);
            world.runFor(upTo(Duration.ofSeconds(3)));
        }
    }

    /// Returns whether all that went off have lost their votes, so that more may go.
    private boolean moveAway(boolean isCutShort) {
        List<Host> going = new ArrayList<>(cluster.running());
        if (going.stream().anyMatch(host -> host.trust() != Trust.GOOD)) {
            return false;
        }
        Collections.shuffle(going, world.random());
        if (world.chance(0.7)) {
            going.sort(Comparator.comparing(host -> host.id() >= 5));
        }
        return moveAwayFrom(going.subList(0, world.pick(List.of(1, 2, 2, 2, 2))), isCutShort);
    }

    private boolean moveAwayFrom(List<Host> going, boolean isCutShort) {
        diary.note("switch off " + GroupAmbushes.ids(going));
        going.forEach(this::switchOff);
        off.addAll(going);
        int wanted = cluster.members().size();
        for (int running = cluster.running().size(); running < 5 && operator.join(); running++) {
            wanted++;
        }
        int members = wanted;
        world.runUntilSeen(() -> cluster.members().size() >= members, TO_LEAVE);
        if (!replacesByItself || world.chance(0.3)) {
            going.forEach(operator::drain);
        }
        world.runFor(FOR_STATUSES);
        return world.runUntilSeen(
                () -> {
                    noteWhoHasLeft();
                    return left.containsAll(going) && groupsLed().keySet().containsAll(groups());
                },
                isCutShort ? upTo(TO_MEET) : TO_LEAVE);
    }

    /// A node that is off can gain no vote.
    private void noteWhoHasLeft() {
        Map<String, GroupStatus> led = groupsLed();
        off.stream().filter(host -> hasNoVote(host, led)).forEach(left::add);
    }

    private boolean hasNoVote(Host host, Map<String, GroupStatus> led) {
        return led.keySet().containsAll(groups())
                && led.values().stream()
                        .noneMatch(group -> group.getVotersList().contains(host.id()));
    }

    /// Collections may be dropped and made meanwhile. A majority of each group runs.
    private List<String> groups() {
        return cluster.running().stream()
                .flatMap(host -> host.status().getGroupsList().stream())
                .map(GroupStatus::getName)
                .toList();
    }

    private Map<String, GroupStatus> groupsLed() {
        Map<String, GroupStatus> led = new HashMap<>();
        for (Host host : cluster.running()) {
            host.status().getGroupsList().stream()
                    .filter(group -> group.hasLeader() && group.getLeader() == host.id())
                    .forEach(group -> led.merge(
                            group.getName(), group, (one, other) -> other.getTerm() > one.getTerm() ? other : one));
        }
        return led;
    }

    private void switchOff(Host host) {
        host.machine.losePower();
        host.keptOff = true;
        budget.distrust(host, Trust.UNCONFIRMED);
    }

    /// Returns every machine that may be started again, by ID.
    private List<Host> cutPower() {
        diary.note("a power cut, after " + left.size() + " nodes have left, with\n" + cluster);
        List<Host> hosts = cluster.everyHost();
        hosts.forEach(this::switchOff);
        return hosts.stream()
                .filter(host -> hosts.stream()
                        .noneMatch(later -> later.id() > host.id()
                                && later.info().getPeer().equals(host.info().getPeer())))
                .toList();
    }

    /// By choice it spoils the disks that saw the first nodes leave, and spares those that did not.
    private void spoilDisks(List<Host> hosts) {
        boolean isAimed = world.chance(0.7);
        List<Host> unaware = isAimed ? off.subList(0, Math.min(2, off.size())) : List.of();
        List<Host> candidates = new ArrayList<>(hosts);
        candidates.removeAll(unaware);
        Collections.shuffle(candidates, world.random());
        if (isAimed) {
            candidates.removeIf(host -> host.id() >= 5);
        }
        int present = 0;
        for (Host host : candidates) {
            boolean hasLeft = left.contains(host);
            if (!world.chance(isAimed ? 0.9 : 0.5) || (!hasLeft && ++present > FaultBudget.MAX_BAD_DISKS)) {
                continue;
            }
            if (backups.containsKey(host) && world.chance(hasLeft ? 0.5 : 0.8)) {
                List<Machine.Image> images = requireNonNull(backups.get(host));
                host.machine.restoreDisk(isAimed ? images.getFirst() : world.pick(images));
                diary.note("restore the disk of node " + host.id());
            } else {
                host.machine.wipeDisk();
                diary.note("empty the disk of node " + host.id());
            }
            budget.distrust(host, Trust.BAD);
            diary.count(hasLeft ? "former_member_spoiled" : "present_member_spoiled");
        }
        world.runFor(upTo(Duration.ofSeconds(3)));
    }

    private void startInSomeOrder(List<Host> hosts) {
        List<Host> order = new ArrayList<>(hosts);
        boolean oldestFirst = world.chance(0.7);
        if (!oldestFirst) {
            Collections.shuffle(order, world.random());
        }
        startInTwoLots(order, oldestFirst ? 5 : world.random().nextInt(1, order.size()));
    }

    private void startInTwoLots(List<Host> order, int early) {
        start(order.subList(0, early));
        world.runFor(Duration.ofSeconds(world.random().nextInt(4, 14)));
        start(order.subList(early, order.size()));
        world.runFor(TO_MEET);
        cluster.members().forEach(Host::start);
    }

    private void start(List<Host> hosts) {
        diary.note("start " + GroupAmbushes.ids(hosts));
        for (Host host : hosts) {
            host.start();
            world.runFor(upTo(Duration.ofMillis(300)));
        }
    }

    private Duration upTo(Duration longest) {
        return Duration.ofNanos(world.random().nextLong(longest.toNanos()));
    }
}
