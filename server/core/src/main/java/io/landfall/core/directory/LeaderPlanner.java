package io.landfall.core.directory;

import static java.util.Comparator.comparing;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.directory.LeaderPlan.Candidate;
import io.landfall.core.directory.LeaderPlan.Entry;
import io.landfall.core.directory.LeaderPlan.Move;
import io.landfall.core.directory.PlacementDraft.Kind;
import io.landfall.core.message.ToDirectory.Report;
import io.landfall.core.wire.ClusterVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/// The only place that assigns leaders. It asks each cell's [LeaderPlan], decides which of its moves are due, and
/// writes the result in the cell's [Lead].
final class LeaderPlanner {
    /// From here on a spread leader has so many links that a small machine spends itself on their packets.
    private static final int FEWEST_CELLS_FOR_ROLES = 10;

    /// As a multiple of the least load that counts. A loop below this has time to spare.
    private static final double LOOP_BUSY_AT = 10;

    /// While a node is out, its groups are shared only if another is this busy. Otherwise they all just go back.
    private static final int PRESSED_PERCENT = 30;

    /// For each node. With fewer, it is chance and no harm if one leads nothing.
    private static final int FEWEST_GROUPS_TO_SHARE = 2;

    /// A cell's budget for one look, beside the moves that cannot wait.
    private static final int MOST_MOVES = 128;

    private final BalancingSettings settings;
    private final MoveHysteresis hysteresis;
    private final NodeReports reports;
    private final GatheringPlanner gatherings;
    private final Map<Integer, Lead> leads;
    private final Map<Integer, CellShape> shapes = new HashMap<>();
    private final Map<Integer, List<Integer>> orders = new HashMap<>();

    /// The highest serial that a node of each cell has reported. It may be another cell's, or from a log that was
    /// lost.
    private final Map<Integer, Long> highestHeld = new HashMap<>();

    /// By group, the node that lost it only by being away. A later term of the directory evens the load out instead.
    private final Map<Integer, Integer> absentHomes = new HashMap<>();

    /// @param leads by cell
    LeaderPlanner(
            BalancingSettings settings,
            NodeReports reports,
            MoveHysteresis hysteresis,
            GatheringPlanner gatherings,
            Map<Integer, Lead> leads) {
        this.reports = reports;
        this.gatherings = gatherings;
        this.settings = settings;
        this.hysteresis = hysteresis;
        this.leads = new TreeMap<>(leads);
        leads.forEach((cell, lead) -> orders.put(cell, lead.order()));
    }

    Lead leadOf(int cell) {
        return leads.getOrDefault(cell, Lead.NONE);
    }

    /// Returns whether that is a reason to look. A gathered cell's every report is. A gathering's is not, since a
    /// look at thousands of groups takes tens of milliseconds.
    boolean reported(Node node, Report report) {
        boolean isNews = reports.take(node.id(), report);
        if (node.isActive()) {
            highestHeld.merge(node.cell(), reports.vitals(node.id()).leadSerial(), Math::max);
        }
        return isNews || !leadOf(node.cell()).order().isEmpty();
    }

    /// The cell's nodes that neither the directory nor most of their peers miss.
    List<Node> live(int cell, Catalog catalog, NodeLiveness liveness) {
        List<Node> nodes = catalog.nodes().stream()
                .filter(node -> node.isActive() && node.cell() == cell)
                .toList();
        return nodes.stream()
                .filter(node -> !liveness.isSilent(node) && !reports.isMissed(node, nodes))
                .toList();
    }

    /// Whether a node that leads there is sick or short of time.
    boolean isStrained(PlacementDraft draft, int cell) {
        return draft.nodesOf(cell).stream()
                .filter(node -> draft.liveness.isHeard(node) && draft.allHomes(node) > 0)
                .anyMatch(node -> !reports.condition(node.id()).isSound());
    }

    /// @param weighs true once a period
    /// @param isOrdered whether the operator has just said where leaders are to live
    void plan(PlacementDraft draft, boolean weighs, boolean isOrdered, long nowNanos) {
        orders.keySet().retainAll(draft.cells.byNumber().keySet());
        draft.cells.byNumber().keySet().forEach(cell -> plan(draft, cell, weighs, isOrdered, nowNanos));
    }

    private void plan(PlacementDraft draft, int cell, boolean weighs, boolean isOrdered, long nowNanos) {
        gatherings.in(cell).forEach(each -> order(draft, each, nowNanos));
        giveBack(draft, cell);
        LeaderPlan plan = planOf(draft, cell, draft.groupReports::peakLoad);
        boolean isSmall = settings.loops() == 1 && draft.cells.byNumber().size() >= FEWEST_CELLS_FOR_ROLES;
        CellShape shape = shapes.computeIfAbsent(
                cell,
                _ -> new CellShape(
                        reports,
                        settings.periodNanos(),
                        isSmall && CellShape.looksLedByRole(plan),
                        leads.containsKey(cell),
                        nowNanos));
        boolean isStill = draft.groupsOf(cell).stream().allMatch(draft::isStaying);
        boolean isByRole = false;
        List<Integer> order = List.of();
        if (draft.cells.byNumber().size() > 1) {
            isByRole = shape.isByRole(
                    isSmall, Math.max(loadOf(plan, Kind.SHARD), loadOf(plan, Kind.COLLECTION)), nowNanos);
        } else if (draft.clusterVersion() >= ClusterVersion.LEADS) {
            boolean hasOneFive = isStill && plan.nodes().size() == FailureDomains.MEMBERS;
            order = shape.order(plan, orders.getOrDefault(cell, List.of()), liveIn(draft, cell), hasOneFive, nowNanos);
        }
        orders.put(cell, order);
        // Early in a term, a node that has yet to report would pass for a sound one with a whole machine.
        boolean isKnown = isOrdered
                || draft.nodesOf(cell).stream()
                        .allMatch(node -> reports.hasReported(node.id()) || !isLive(draft, node));
        boolean mayShare = isKnown && isStill && order.isEmpty();
        boolean hasEnough = isOrdered
                || plan.groups().size()
                        >= FEWEST_GROUPS_TO_SHARE * plan.eligible().size();
        List<Move> required = plan.required(isByRole && isKnown, mayShare && !isByRole && hasEnough);
        required.forEach(move -> make(draft, move));
        if (!order.isEmpty()) {
            plan.ofTheDirectory(order).ifPresent(move -> make(draft, move));
        } else if (required.isEmpty() && mayShare && !isByRole) {
            relieve(draft, cell, weighs);
        }
        keepInPreferredZones(draft, plan);
    }

    /// A gathering is led as a gathered cell is. Its plan has the directory too, whose node it avoids.
    private void order(PlacementDraft draft, Gathering gathering, long nowNanos) {
        if (gathering.shape == null) {
            boolean wasSpread = gathering.order.isEmpty() && gathering.hasArrived(draft);
            gathering.shape = CellShape.ofAGathering(reports, settings.periodNanos(), wasSpread, nowNanos);
        }
        LeaderPlan plan = planOf(
                draft,
                gathering.cell,
                group -> group.id() == Catalog.DIRECTORY || gathering.has(group.id()),
                draft.groupReports::peakLoad);
        for (Gathering other : gatherings.in(gathering.cell)) {
            plan = other.equals(gathering) ? plan : plan.beside(other.order);
        }
        gathering.order = gathering.shape.order(
                plan, gathering.order, liveIn(draft, gathering.cell), gathering.hasArrived(draft), nowNanos);
    }

    private long liveIn(PlacementDraft draft, int cell) {
        return draft.nodesOf(cell).stream().filter(node -> isLive(draft, node)).count();
    }

    /// A group that is moving, or in a cell of more than five, may have no member among the cell's eligible
    /// nodes.
    private void keepInPreferredZones(PlacementDraft draft, LeaderPlan plan) {
        for (Entry each : draft.preferredZones().isEmpty() ? List.<Entry>of() : plan.groups()) {
            Group group = draft.group(each.group().id());
            if (!isPreferred(draft, draft.node(group.home()))) {
                draft.membersOf(group).stream()
                        .filter(node -> isPreferred(draft, node))
                        .min(comparing((Node node) -> !isFit(draft, node)).thenComparing(draft::allHomes))
                        .ifPresent(node -> draft.set(group.homedAt(node.id())));
            }
        }
    }

    /// The groups of a node that is out are shared at once, since one node may have won them all. Any other move
    /// waits until its reason has lasted, and its group then stays put for a long while.
    private void relieve(PlacementDraft draft, int cell, boolean weighs) {
        List<Node> nodes = draft.nodesOf(cell);
        List<Integer> out = nodes.stream()
                .filter(node -> !isFit(draft, node) && draft.allHomes(node) > 0)
                .map(Node::id)
                .toList();
        boolean isPressed = nodes.stream()
                .anyMatch(node ->
                        isFit(draft, node) && reports.condition(node.id()).busyPercent() >= PRESSED_PERCENT);
        if (!(out.isEmpty() ? weighs : isPressed) || !hysteresis.isBusy(draft.loadOf(cell))) {
            return;
        }
        LeaderPlan plan = planOf(draft, cell, draft.groupReports::load);
        List<LeaderPlan.Relief> due = out.isEmpty() ? List.of() : relief(plan, each -> out.contains(each.home()));
        if (due.isEmpty() && weighs) {
            due = relief(plan, each -> hysteresis.mayMove(each.group())).stream()
                    .filter(relief -> hysteresis.hasLasted(relief.reason() + " of node "
                            + relief.moves().getFirst().group().home()))
                    .toList();
        }
        due.stream().flatMap(relief -> relief.moves().stream()).forEach(move -> {
            int home = draft.group(move.group().id()).home();
            if (!isLive(draft, draft.node(home))) {
                absentHomes.putIfAbsent(move.group().id(), home);
            }
            hysteresis.moved(move.group());
            make(draft, move);
        });
    }

    /// The cell was even before a node left, so its return undoes the sharing, and waits for no weighing.
    private void giveBack(PlacementDraft draft, int cell) {
        for (Group group : absentHomes.isEmpty() ? List.<Group>of() : draft.groupsOf(cell)) {
            if (absentHomes.get(group.id()) instanceof Integer home && isFit(draft, draft.node(home))) {
                absentHomes.remove(group.id());
                if (group.members().contains(home)) {
                    draft.set(group.homedAt(home));
                }
            }
        }
    }

    private List<LeaderPlan.Relief> relief(LeaderPlan plan, Predicate<Entry> mayMove) {
        return plan.relief(mayMove, settings.leastLoad(), LOOP_BUSY_AT * settings.leastLoad(), MOST_MOVES);
    }

    private static void make(PlacementDraft draft, Move move) {
        draft.set(draft.group(move.group().id()).homedAt(move.to()));
    }

    /// Of the groups that go by their homes. A gathering's leader has only what its gathering leaves of it.
    private LeaderPlan planOf(PlacementDraft draft, int cell, ToDoubleFunction<Group> load) {
        List<Gathering> ofCell = gatherings.in(cell);
        LeaderPlan plan =
                planOf(draft, cell, group -> ofCell.stream().noneMatch(each -> each.leads(group.id(), draft)), load);
        for (Gathering each : ofCell) {
            plan = each.order.isEmpty() ? plan : plan.withShareOf(each.order.getFirst(), each.shareLeft());
        }
        return plan;
    }

    private LeaderPlan planOf(PlacementDraft draft, int cell, Predicate<Group> includes, ToDoubleFunction<Group> load) {
        return new LeaderPlan(
                draft.nodesOf(cell).stream()
                        .map(node -> new Candidate(
                                node, isPreferred(draft, node), isFit(draft, node), reports.capacity(node.id())))
                        .toList(),
                draft.groupsOf(cell).stream()
                        .filter(includes)
                        .map(group -> new Entry(
                                group,
                                draft.kindOf(group),
                                draft.groupReports.leader(group),
                                load.applyAsDouble(group)))
                        .toList(),
                settings.loops());
    }

    private static double loadOf(LeaderPlan plan, Kind kind) {
        return plan.groups().stream()
                .filter(each -> each.kind() == kind)
                .mapToDouble(Entry::load)
                .sum();
    }

    private static boolean isPreferred(PlacementDraft draft, Node node) {
        return node.isActive() && draft.preferredZones().contains(node.zone());
    }

    private boolean isLive(PlacementDraft draft, Node node) {
        return !draft.liveness.isSilent(node) && !reports.isMissed(node, draft.nodesOf(node.cell()));
    }

    private boolean isFit(PlacementDraft draft, Node node) {
        return isLive(draft, node) && !reports.condition(node.id()).isShunned();
    }

    /// The rows that must be written, to hold the draft's orders and as many of its new homes as they may. A node
    /// knows only its own cell's row, so that has no home of a group that is moving.
    ///
    /// @param isOrdered whether the homes follow from the operator's order, and so belong in the catalog
    List<Lead> record(PlacementDraft draft, boolean isOrdered) {
        if (draft.clusterVersion() < ClusterVersion.LEADS) {
            return List.of();
        }
        Map<Integer, SortedMap<Integer, Integer>> homes = new HashMap<>();
        for (Group group : isOrdered ? List.<Group>of() : draft.rehomed()) {
            if (draft.isStaying(group)) {
                homes.computeIfAbsent(group.cell(), _ -> new TreeMap<>()).put(group.id(), group.home());
            }
        }
        homes.values().removeIf(ofCell -> ofCell.size() > Lead.MOST_HOMES);
        Set<Integer> cells = new TreeSet<>(leads.keySet());
        cells.addAll(draft.cells.byNumber().keySet());
        List<Lead> changed = new ArrayList<>();
        for (int cell : cells) {
            Lead old = leadOf(cell);
            long held = highestHeld.getOrDefault(cell, 0L);
            Lead next = new Lead(
                    cell,
                    Math.max(old.serial(), held) + 1,
                    orders.getOrDefault(cell, List.of()),
                    homes.getOrDefault(cell, Lead.NONE.homes()),
                    gatherings.in(cell).stream().map(each -> each.toRow(draft)).toList());
            if (held > old.serial()
                    || !next.order().equals(old.order())
                    || !next.gatherings().equals(old.gatherings())
                    || !next.homes().equals(old.homes())) {
                leads.put(cell, next);
                changed.add(next);
            }
        }
        return changed;
    }
}
