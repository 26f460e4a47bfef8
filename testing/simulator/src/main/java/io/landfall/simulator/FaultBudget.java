package io.landfall.simulator;

import io.landfall.simulator.Host.Trust;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/// Knows the truth about every disk, and from it which faults the design promises to survive.
///
/// It limits only what could rightly cost data. Faults that could rightly make a group wait for a dead node are all
/// allowed, and noted, so that such a wait is accepted after them and after no others.
final class FaultBudget {
    /// The design's *r*.
    static final int MAX_BAD_DISKS = 2;

    /// A cold start waits for every voter. So beside a dead node, a group finds a leader only if at most this many
    /// others are unconfirmed.
    private static final int MAX_UNCONFIRMED_BESIDE_THE_DEAD = 1;

    private final SimulatedCluster cluster;
    /// Dead nodes that a group may still count on.
    private final List<Host> dead = new ArrayList<>();
    /// Nodes that have left, and that no group counts on.
    private final List<Host> gone = new ArrayList<>();

    private boolean mayWaitForTheDead;

    FaultBudget(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /// A node that `proceed-without` has named is one of the bad disks until it has caught up or has been replaced.
    boolean maySpoil(Host host) {
        review();
        return otherBadDisks(List.of(host)) < MAX_BAD_DISKS;
    }

    /// It loses nothing if no disk is bad, or if every majority includes a good disk that is not named. A named
    /// node's bad disk counts, since it may come back before its group has acted.
    boolean mayProceedWithout(Collection<Host> named) {
        return otherBadDisks(List.of()) == 0 || otherBadDisks(named) + named.size() <= MAX_BAD_DISKS;
    }

    void proceededWithout(Collection<Host> named) {
        named.forEach(host -> distrust(host, Trust.BAD));
    }

    /// One node at a time dies for good.
    boolean mayLoseANode() {
        review();
        return dead.isEmpty();
    }

    void lost(Host host) {
        cluster.retire(host);
        dead.add(host);
        mayWaitForTheDead |= untrustedMembers() > 0;
    }

    boolean isDead(Host host) {
        return dead.contains(host);
    }

    void cameBack(Host host) {
        dead.remove(host);
        gone.remove(host);
        cluster.reinstate(host);
    }

    void drained(Host host) {
        cluster.retire(host);
        dead.remove(host);
        if (!gone.contains(host)) {
            gone.add(host);
        }
    }

    List<Host> gone() {
        review();
        return List.copyOf(gone);
    }

    void distrust(Host host, Trust trust) {
        review();
        host.distrust(trust);
        mayWaitForTheDead |= !dead.isEmpty() && untrustedMembers() > MAX_UNCONFIRMED_BESIDE_THE_DEAD;
    }

    boolean mayWaitForTheDead() {
        return mayWaitForTheDead;
    }

    /// A dead node's bad disk counts too, since it may have to be started again.
    private long otherBadDisks(Collection<Host> these) {
        return Stream.concat(cluster.members().stream(), dead.stream())
                .filter(host -> !these.contains(host) && host.trust() == Trust.BAD)
                .count();
    }

    private long untrustedMembers() {
        return cluster.members().stream()
                .filter(host -> host.trust() != Trust.GOOD)
                .count();
    }

    private void review() {
        if (!dead.isEmpty() && cluster.isWhole()) {
            mayWaitForTheDead = false;
            gone.addAll(dead);
            dead.clear();
        }
    }
}
