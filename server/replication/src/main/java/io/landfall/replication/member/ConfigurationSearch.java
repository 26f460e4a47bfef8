package io.landfall.replication.member;

import io.landfall.replication.Groups;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Looks for a later configuration than any that the answers to a [RecoveryProbe] name.
///
/// A majority of a configuration has recorded the change that ended it. But members that have left do not count among
/// the group's bad disks, so all of that majority may be empty or old, while the rest were down at the time. Those five
/// look like a group after a power cut. Only memory outside them can show that it has moved on: the directory's, or for
/// the directory itself the operator's.
final class ConfigurationSearch {
    private final RaftMember member;
    private final RaftWorker worker;

    private Groups.@Nullable Whereabouts found;
    private boolean hasBegun;
    private boolean searching;
    private long begunAt;
    private long searchAgainAt;
    private boolean conclusive;

    ConfigurationSearch(RaftMember member) {
        this.member = member;
        worker = member.worker();
    }

    /// @param hasAnIntactMajority without one, the silence of other nodes proves nothing, since the group may live on
    ///     nodes that have joined since
    void advance(boolean hasAnIntactMajority) {
        conclusive &= hasAnIntactMajority || (found != null && found.byDirectory());
        if (searching || conclusive || worker.now() < searchAgainAt) {
            return;
        }
        begunAt = hasBegun ? begunAt : worker.now();
        hasBegun = true;
        searching = true;
        worker.search(member, whereabouts -> {
            searching = false;
            searchAgainAt = worker.now() + TimeoutTicks.HEARTBEAT;
            found = whereabouts;
            conclusive = whereabouts.byDirectory() || hasAnIntactMajority;
        });
    }

    /// Nodes that may vote in a later configuration. A verdict waits for them as it does for members.
    Set<Integer> suspects(Configuration known) {
        Set<Integer> nodes = new TreeSet<>(member.recovery().holders());
        if (found != null) {
            nodes.addAll(found.members());
            found.dropped().stream()
                    .filter(departure -> mayHaveComeAfter(known, departure))
                    .forEach(departure -> nodes.add(departure.node()));
        }
        return nodes;
    }

    /// A node that was placed only once, and has taken part, came before the known configuration. And no leader acts
    /// on an older placement than an earlier leader did, so a dropped node is never added after a newcomer.
    private boolean mayHaveComeAfter(Configuration known, Groups.Departure departure) {
        return !(departure.isFirst() && fences().confirmedRunOf(departure.node()) != NodeIncarnation.NONE)
                && departure.newcomers().stream().noneMatch(known.all()::contains);
    }

    /// Every node that a member has heard from. Most have left for good, so they are given only a moment to answer.
    List<Integer> acquaintances() {
        return hasBegun && worker.now() - begunAt <= TimeoutTicks.LEADER_TIMEOUT
                ? List.copyOf(fences().runs().keySet())
                : List.of();
    }

    boolean hasResult() {
        return found != null;
    }

    boolean isConclusive() {
        return conclusive;
    }

    private Fences fences() {
        return member.log().hardState().fences();
    }
}
