package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.directory.LeaderNodes.Widths;
import io.landfall.core.directory.PlacementDraft.Kind;
import io.landfall.core.message.ToDirectory.Report.Condition;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Decides which nodes of each cell may lead: those of the preferred zones, and of them as few as the cell's
/// [Gathering] says. It keeps the homes there, and [LeaderBalancer] evens them out.
///
/// A home is only a wish. A group whose home is dead or shunned is led elsewhere, with no word from the directory.
final class LeaderPlacer {
    /// In a smaller cluster a node has few links anyway, and many of its messages stay within it.
    private static final int FEWEST_CELLS_TO_GATHER = 3;

    private static final int FAR_FEWER = 4;

    private static final int MOST_NODES_OF_A_USUAL_CELL = 2 * FailureDomains.MEMBERS - 1;

    private final int loops;
    private final NodeSpeeds speeds = new NodeSpeeds();
    private final MoveHysteresis hysteresis;
    private final Map<Integer, Condition> conditions = new HashMap<>();
    private final Map<Integer, Gathering> gatherings = new HashMap<>();

    /// Of the cells where not every node may lead.
    private final Map<Integer, LeaderNodes> chosen = new HashMap<>();

    LeaderPlacer(int loops, MoveHysteresis hysteresis) {
        this.loops = loops;
        this.hysteresis = hysteresis;
    }

    /// Returns whether that is news.
    boolean reported(int node, Condition condition) {
        Condition before = conditionOf(node);
        conditions.put(node, condition);
        return condition.isStrained() != before.isStrained() || condition.isShunned() != before.isShunned();
    }

    void place(PlacementDraft draft) {
        for (int cell : draft.cells.byNumber().keySet()) {
            LeaderNodes all = LeaderNodes.among(draft.nodesOf(cell), Widths.SPREAD);
            List<Node> candidates = candidates(draft, cell);
            Gathering gathering = gatheringOf(draft, cell);
            Widths earlier = gathering.widths();
            boolean wasGathered = !earlier.equals(Widths.SPREAD);
            if (wasGathered) {
                gathering.spreadIfNeeded(
                        loadOf(draft, cell), isStrained(draft, cell) || !isLarge(draft), candidates.size());
            }
            boolean isFree = gathering.widths().equals(Widths.SPREAD)
                    && preferred(draft, draft.nodesOf(cell)).isEmpty();
            LeaderNodes nodes = isFree ? all : LeaderNodes.among(candidates, gathering.widths());
            LeaderNodes before = isFree ? chosen.remove(cell) : chosen.put(cell, nodes);
            if (!isFree || before != null || wasGathered) {
                boolean hasChanged = before != null
                        ? !nodes.equals(before)
                        : !earlier.equals(gathering.widths()) || hasAnUnusedNode(draft, nodes);
                new HomeAssigner(draft, loops, group -> homesFor(draft, group, nodes)).assign(cell, nodes, hasChanged);
            }
        }
    }

    /// Call at each weighing.
    ///
    /// @param atRest the cells whose nodes all answer, and whose groups are not moving
    void weigh(PlacementDraft draft, List<Integer> atRest) {
        for (int cell : atRest) {
            boolean mayGather = isLarge(draft)
                    && !isStrained(draft, cell)
                    && draft.nodesOf(cell).size() <= MOST_NODES_OF_A_USUAL_CELL
                    && hysteresis.isBusy(
                            draft.loadOf(cell) / draft.nodesOf(cell).size());
            gatheringOf(draft, cell)
                    .weigh(
                            loadOf(draft, cell),
                            mayGather,
                            candidates(draft, cell).size());
            LeaderNodes nodes = chosen.getOrDefault(cell, LeaderNodes.among(draft.nodesOf(cell), Widths.SPREAD));
            if (nodes.areGathered()) {
                for (Kind kind : List.of(Kind.SHARD, Kind.COLLECTION)) {
                    balance(draft, nodes.of(kind), draft.groupsOf(cell, kind));
                }
            } else {
                balance(draft, nodes.ofCollections(), draft.groupsOf(cell));
            }
        }
    }

    private void balance(PlacementDraft draft, List<Node> among, List<Group> groups) {
        Map<Integer, Integer> busyPercents = new HashMap<>();
        for (Node node : among) {
            if (!conditionOf(node.id()).isShunned()) {
                busyPercents.put(node.id(), conditionOf(node.id()).busyPercent());
            }
        }
        boolean isUrgent = speeds.weigh(busyPercents);
        new LeaderBalancer(draft, hysteresis, among, speeds, groups, loops).spread(isUrgent);
    }

    private List<Integer> homesFor(PlacementDraft draft, Group group, LeaderNodes nodes) {
        List<Integer> homes = nodes.homesFor(group, draft.kindOf(group));
        if (homes.isEmpty()) {
            homes = fittest(draft, preferred(draft, draft.membersOf(group))).stream()
                    .map(Node::id)
                    .toList();
        }
        return homes.isEmpty() ? List.of(group.home()) : homes;
    }

    private List<Node> candidates(PlacementDraft draft, int cell) {
        List<Node> preferred = preferred(draft, draft.nodesOf(cell));
        return fittest(draft, preferred.isEmpty() ? draft.nodesOf(cell) : preferred);
    }

    private static List<Node> preferred(PlacementDraft draft, List<Node> nodes) {
        return nodes.stream()
                .filter(node -> node.isActive() && draft.preferredZones().contains(node.zone()))
                .toList();
    }

    /// If none is fit, they all stay homes, so that their groups come back as soon as they can.
    private List<Node> fittest(PlacementDraft draft, List<Node> nodes) {
        List<Node> fit = nodes.stream()
                .filter(node -> !draft.liveness.isSilent(node)
                        && !conditionOf(node.id()).isShunned())
                .toList();
        return fit.isEmpty() ? nodes : fit;
    }

    /// A node may have been shunned only for what was gathered on it, and the next would be too.
    boolean isStrained(PlacementDraft draft, int cell) {
        return draft.nodesOf(cell).stream()
                .filter(node -> draft.liveness.isHeard(node) && draft.allHomes(node) > 0)
                .anyMatch(node -> !conditionOf(node.id()).isSound());
    }

    private Condition conditionOf(int node) {
        return conditions.getOrDefault(node, Condition.SOUND);
    }

    private static boolean isLarge(PlacementDraft draft) {
        return draft.cells.byNumber().size() >= FEWEST_CELLS_TO_GATHER;
    }

    private static boolean hasAnUnusedNode(PlacementDraft draft, LeaderNodes nodes) {
        return nodes.ofCollections().stream().anyMatch(node -> draft.allHomes(node) == 0);
    }

    private Gathering.Load loadOf(PlacementDraft draft, int cell) {
        return new Gathering.Load(busiestLoop(draft, cell, Kind.SHARD), busiestLoop(draft, cell, Kind.COLLECTION));
    }

    /// A lone loop has the sockets too, which doubles its work.
    private double busiestLoop(PlacementDraft draft, int cell, Kind kind) {
        double[] loads = new double[loops];
        draft.groupsOf(cell, kind).forEach(group -> loads[group.id() % loops] += draft.groupReports.peakLoad(group));
        return Arrays.stream(loads).max().orElseThrow() * (loops == 1 ? 2 : 1);
    }

    private Gathering gatheringOf(PlacementDraft draft, int cell) {
        return gatherings.computeIfAbsent(cell, _ -> new Gathering(inherited(draft, cell)));
    }

    /// How an earlier term left the cell, as far as its homes show.
    private static Widths inherited(PlacementDraft draft, int cell) {
        List<Node> ofShards = nodesUsed(draft, cell, Kind.SHARD);
        List<Node> ofCollections = nodesUsed(draft, cell, Kind.COLLECTION);
        boolean isGathered = isLarge(draft)
                && Collections.disjoint(ofShards, ofCollections)
                && ofCollections.size() < draft.nodesOf(cell).size() - 1
                && ofCollections.size() < draft.groupsOf(cell, Kind.COLLECTION).size();
        return isGathered ? new Widths(Math.max(1, ofShards.size()), Math.max(1, ofCollections.size())) : Widths.SPREAD;
    }

    /// Leaves out those with far fewer homes than the rest, which may be of collections that were just created.
    private static List<Node> nodesUsed(PlacementDraft draft, int cell, Kind kind) {
        ReplicaCounts counts = draft.shares(kind);
        int most = draft.nodesOf(cell).stream().mapToInt(counts::homes).max().orElse(0);
        return draft.nodesOf(cell).stream()
                .filter(node -> counts.homes(node) > most / FAR_FEWER)
                .toList();
    }
}
