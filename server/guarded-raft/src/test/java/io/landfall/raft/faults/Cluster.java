package io.landfall.raft.faults;

import io.landfall.raft.harness.ModelDisk;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/// The replicas of one run, and the network that loses, delays and duplicates their messages.
final class Cluster {
    private record Link(RaftEndpoint from, RaftEndpoint to) {}

    private static final int LONG_DELAY_MILLIS = 20_000;

    private final World world;
    private final Dice dice;
    private final Map<RaftEndpoint, Replica> replicas = new LinkedHashMap<>();
    private final Set<Link> cutLinks = new HashSet<>();
    private final List<Consumer<RaftNodeReport>> observers = new ArrayList<>();

    Cluster(World world) {
        this.world = world;
        dice = world.dice();
    }

    void observe(Consumer<RaftNodeReport> observer) {
        observers.add(observer);
    }

    void start(RaftEndpoint peer, ModelDisk disk) {
        replicas.put(peer, new Replica(world, this, peer, disk));
    }

    void retire(RaftEndpoint peer) {
        Optional.ofNullable(replicas.remove(peer)).ifPresent(Replica::stop);
    }

    /// Includes those that have crashed and will restart.
    Set<RaftEndpoint> peers() {
        return replicas.keySet();
    }

    Collection<Replica> replicas() {
        return replicas.values();
    }

    Optional<Replica> find(RaftEndpoint peer) {
        return Optional.ofNullable(replicas.get(peer));
    }

    /// Any replica that thinks it leads, even a deposed one; failing that, any replica.
    Replica anyLeader() {
        List<Replica> leaders = replicas().stream().filter(Replica::leads).toList();
        return dice.pick(leaders.isEmpty() ? replicas() : leaders);
    }

    void reported(RaftNodeReport report) {
        world.trace(report::toString);
        if (report.getRole() == RaftRole.LEADER) {
            world.history().leads(report.getTerm().getTerm(), report.getEndpoint());
        }
        observers.forEach(observer -> observer.accept(report));
    }

    void transmit(RaftEndpoint to, RaftMessage message) {
        Scenario scenario = world.scenario();
        if (cutLinks.contains(new Link(message.getSender(), to)) || dice.strikes(scenario.loss())) {
            return;
        }
        int usualMillis = dice.isCalm() ? 2 : scenario.latencyMillis();
        do {
            int delayMillis = 1 + dice.below(dice.strikes(scenario.longDelay()) ? LONG_DELAY_MILLIS : usualMillis);
            world.time().after(delayMillis, () -> deliver(to, message));
        } while (dice.strikes(scenario.duplication()));
    }

    private void deliver(RaftEndpoint to, RaftMessage message) {
        Replica target = replicas.get(to);
        if (target != null && !target.isStopped()) {
            world.trace(() -> "to " + to + " " + message);
            world.host().deliver(target.raft, message);
        }
    }

    void cut(RaftEndpoint from, RaftEndpoint to) {
        cutLinks.add(new Link(from, to));
    }

    void isolate(RaftEndpoint peer) {
        for (RaftEndpoint other : peers()) {
            cut(peer, other);
            cut(other, peer);
        }
    }

    void heal() {
        cutLinks.clear();
    }
}
