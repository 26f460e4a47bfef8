package io.landfall.core.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.directory.LeaderPlan.Candidate;
import io.landfall.core.directory.LeaderPlan.Entry;
import io.landfall.core.directory.PlacementDraft.Kind;
import java.util.List;
import java.util.stream.Collectors;

/// Decides when one cell's leaders are kept on few nodes, and when they are spread over all.
///
/// - A *gathered* cell has one leader, so that its transactions commit in one round.
/// - Among many small machines a cell is led *by role*: one node has the shards, and one the collections. Every
///   coordinator talks to every collection's leader, so far fewer packets carry the same messages.
///
/// Under a heavy load a cell stays gathered only while its leader has room. It is then neither gathered nor given to
/// another leader by choice.
///
/// Invariant: no constant load makes it change for ever. A cell that had to spread for its load rests twice as
/// long each time, and after a few tries stays spread until that load has fallen. See `journal/leader-plan.md`.
final class CellShape {
    /// In periods of the nodes' reports, of which there are twelve a minute.
    private static final int FIRST_REST = 12;

    private static final int REST_AFTER_A_FAULT = 2;
    private static final int FORGIVEN_AFTER = 60 * FIRST_REST;
    private static final int MOST_DOUBLINGS = 8;
    private static final int TRIES_AT_ONE_LOAD = 3;
    private static final double CLEARLY_LESS_LOAD = 0.8;

    /// A convoy needs a voter to spare.
    private static final int FEWEST_LIVE_NODES = 4;

    /// Of the leader and the deputy. A lone loop has the sockets too, and no room for a whole cell.
    private static final int FEWEST_LOOPS = 2;

    private static final int FULL_PERCENT = 75;

    /// A leader that is fuller than this may become full if its traffic changes only a little.
    private static final int ROOMY_PERCENT = 55;

    /// Under a load that is not heavy, a leader has this long to work off a burst or a pause.
    private static final long FULL_NANOS = SECONDS.toNanos(5);

    /// Transactions a second for each loop. The slowest leader that we have met carried nearly twice as many. Under a
    /// heavier load, a leader that falls behind or is changed leaves a backlog that takes many seconds to work off.
    /// See `journal/where-the-time-goes.md`.
    private static final double SAFE_LOAD_OF_A_LOOP = 3_000;

    /// Of what the leader coordinates. A gathering's also has its share of the transactions that cross.
    private static final double LEAST_FUSED_SHARE = 0.9;

    private static final double LEAST_FUSED_SHARE_OF_A_GATHERING = 0.5;

    /// With fewer transactions a second, one node carries them easily in two rounds too.
    private static final double BUSY_TRANSACTIONS = 1_000;

    /// Between the first and the last of the reports that show a reason, each of which covers a second.
    private static final long LASTING_NANOS = MILLISECONDS.toNanos(900);

    /// A move has ended by then, and the reports show it.
    private static final long MOVE_NANOS = SECONDS.toNanos(3);

    /// A new leader has a backlog, cold caches and uncompiled code.
    private static final long WARMING_UP_NANOS = SECONDS.toNanos(10);

    private static final long BETWEEN_MOVES_NANOS = SECONDS.toNanos(30);

    /// The messages a second of one role, up to which it is given to a lone loop, and above which it is spread
    /// again.
    private static final double ROLE_LOAD = 13_000;

    private static final double MOST_ROLE_LOAD = 18_000;

    /// For how long something has held at every look.
    private static final class Spell {
        private long sinceNanos;
        private boolean held;

        boolean hasLasted(boolean holds, long nanos, long nowNanos) {
            sinceNanos = holds && held ? sinceNanos : nowNanos;
            held = holds;
            return holds && nowNanos - sinceNanos >= nanos;
        }
    }

    private final NodeReports reports;
    private final long periodNanos;
    private final Spell unrewarding = new Spell();
    private final Spell full = new Spell();
    private final Spell cramped = new Spell();
    private final Spell outdone = new Spell();
    private final Spell starved = new Spell();
    private final Spell suitable = new Spell();
    private double leastFusedShare = LEAST_FUSED_SHARE;
    private double safeLoadOfALoop = SAFE_LOAD_OF_A_LOOP;
    private boolean isByRole;
    private long restNanos;
    private long narrowedNanos;
    private long leaderChangedNanos;
    private long mayMoveNanos;
    private int spreadings;
    private double loadWhenSpread;

    /// The most transactions a second that the present leader has carried while it had room.
    private double loadWithRoom;

    /// @param mayHaveRested whether an earlier term may have spread the cell just now
    CellShape(NodeReports reports, long periodNanos, boolean isByRole, boolean mayHaveRested, long nowNanos) {
        this.reports = reports;
        this.periodNanos = periodNanos;
        this.isByRole = isByRole;
        restNanos = mayHaveRested ? FIRST_REST * periodNanos : 0;
        narrowedNanos = nowNanos;
        leaderChangedNanos = nowNanos;
        mayMoveNanos = nowNanos;
    }

    static CellShape ofAGathering(NodeReports reports, long periodNanos, boolean mayHaveRested, long nowNanos) {
        CellShape shape = new CellShape(reports, periodNanos, false, mayHaveRested, nowNanos);
        shape.leastFusedShare = LEAST_FUSED_SHARE_OF_A_GATHERING;
        // The nodes report only their whole load, and the gatherings' planner has its own limit.
        shape.safeLoadOfALoop = Double.POSITIVE_INFINITY;
        return shape;
    }

    /// Whether an earlier term left the cell so, as far as its homes show. A new cell begins so.
    static boolean looksLedByRole(LeaderPlan plan) {
        return plan.groups().stream().noneMatch(each -> each.kind() == Kind.COLLECTION)
                || (isMostlyOnOneNode(plan, Kind.SHARD) && isMostlyOnOneNode(plan, Kind.COLLECTION));
    }

    private static boolean isMostlyOnOneNode(LeaderPlan plan, Kind kind) {
        List<Entry> groups =
                plan.groups().stream().filter(each -> each.kind() == kind).toList();
        return groups.isEmpty()
                || groups.stream().collect(Collectors.groupingBy(Entry::home, Collectors.counting())).values().stream()
                        .anyMatch(homes -> 2 * homes > groups.size());
    }

    /// @param isSmall whether the cluster has many nodes with one loop
    /// @param load of the busier role, in messages a second
    boolean isByRole(boolean isSmall, double load, long nowNanos) {
        if (isByRole && isSmall && load > MOST_ROLE_LOAD) {
            spreadFor(load, nowNanos);
        }
        isByRole = isByRole
                ? isSmall && load <= MOST_ROLE_LOAD
                : mayNarrow(
                        isSmall && load <= ROLE_LOAD, load, Math.max(restNanos, FIRST_REST * periodNanos), nowNanos);
        return isByRole;
    }

    /// The cell's order, which is empty unless it is to be gathered.
    ///
    /// @param live how many of its nodes are not silent
    /// @param hasOneFive whether all of the cluster's groups are on these five nodes, and are staying there
    List<Integer> order(LeaderPlan plan, List<Integer> before, long live, boolean hasOneFive, long nowNanos) {
        List<Node> fit = plan.nodes().stream()
                .filter(Candidate::isFit)
                .map(Candidate::node)
                .toList();
        // Early in a term a node has yet to report, which is a reason for nothing.
        boolean allFormConvoys = plan.nodes().stream()
                .allMatch(node -> reports.hasReported(node.id())
                        ? reports.vitals(node.id()).formsConvoys()
                        : !before.isEmpty() || !node.isFit());
        long behind = fit.stream().filter(node -> reports.isBehind(node.id())).count();
        boolean hasNoSpare =
                live < FEWEST_LIVE_NODES || (live < plan.nodes().size() && live - behind < FEWEST_LIVE_NODES);
        if (!hasOneFive || !allFormConvoys || hasNoSpare) {
            restNanos = before.isEmpty() ? restNanos : REST_AFTER_A_FAULT * periodNanos;
            suitable.hasLasted(false, 0, nowNanos);
            return List.of();
        }
        if (before.isEmpty()) {
            List<Integer> order = plan.order(before, -1);
            boolean hasRoom = order.stream().limit(2).allMatch(node -> hasLoopsToLead(node) && !isHeavyFor(node, fit));
            leaderChanged(nowNanos);
            return mayNarrow(hasRoom && behind == 0, reports.transactions(fit), restNanos, nowNanos)
                    ? order
                    : List.of();
        }
        if (plan.nodes().stream().anyMatch(node -> node.isFit() && !reports.hasReported(node.id()))
                && nowNanos - leaderChangedNanos < MOVE_NANOS) {
            return before;
        }
        List<Integer> order = plan.order(before, nextLeader(plan, before, fit, nowNanos));
        if (!order.getFirst().equals(before.getFirst())) {
            leaderChanged(nowNanos);
        }
        if (hasCeasedToPay(order.getFirst(), fit, nowNanos)) {
            spreadFor(reports.transactions(fit), nowNanos);
            return List.of();
        }
        return order;
    }

    private void leaderChanged(long nowNanos) {
        leaderChangedNanos = nowNanos;
        loadWithRoom = 0;
    }

    private boolean hasLoopsToLead(int node) {
        return reports.vitals(node).loops() >= FEWEST_LOOPS;
    }

    /// Whether the cell's load may be too much for that node, and spreading it would help.
    private boolean isHeavyFor(int node, List<Node> fit) {
        return hasSeveralMachines(fit)
                && reports.transactions(fit)
                        > safeLoadOfALoop * reports.vitals(node).loops();
    }

    /// Two rounds take more CPU than one, so they carry more only if they bring other machines' cores into use.
    private static boolean hasSeveralMachines(List<Node> nodes) {
        return nodes.stream().map(Node::machine).distinct().count() > 1;
    }

    /// A node that has taken over from a lost leader keeps the cell, since a second move would gain nothing.
    private int nextLeader(LeaderPlan plan, List<Integer> order, List<Node> fit, long nowNanos) {
        int leader = order.getFirst();
        int deputy = order.get(1);
        int actual = plan.mainLeader();
        List<Integer> eligible = plan.mayLeadAll();
        if (actual != leader && eligible.contains(actual) && nowNanos - leaderChangedNanos >= MOVE_NANOS) {
            return actual;
        }
        if (!eligible.contains(leader)) {
            return deputy;
        }
        boolean isOutdone = eligible.contains(deputy)
                && reports.presentCapacity(deputy) >= LeaderPlan.CLEARLY_BETTER * reports.presentCapacity(leader);
        boolean isBetter = outdone.hasLasted(isOutdone, LASTING_NANOS, nowNanos)
                // Where steal wavers, the deputy may only be having a good moment.
                && reports.capacity(deputy) >= reports.capacity(leader);
        boolean isWorthATry = starved.hasLasted(isStarved(leader, plan), LASTING_NANOS, nowNanos)
                && eligible.contains(deputy)
                && reports.presentCapacity(leader) < LeaderPlan.CLEARLY_BETTER * reports.presentCapacity(deputy);
        if ((isBetter || isWorthATry) && !isHeavyFor(deputy, fit) && nowNanos - mayMoveNanos >= 0) {
            mayMoveNanos = nowNanos + BETWEEN_MOVES_NANOS;
            return deputy;
        }
        return leader;
    }

    /// Whether it is full at a load that it has carried with room to spare. A neighbour or a quota may be taking
    /// its CPU, which never shows as steal. Feeding a node that is behind would fill its deputy as well.
    private boolean isStarved(int leader, LeaderPlan plan) {
        int percent = reports.vitals(leader).busiestLoopPercent();
        double load = reports.transactions(plan.nodes().stream()
                .map(Candidate::node)
                .filter(node -> node.id() == leader)
                .toList());
        loadWithRoom = percent <= ROOMY_PERCENT ? Math.max(loadWithRoom, load) : loadWithRoom;
        return percent >= FULL_PERCENT
                && loadWithRoom >= Math.max(BUSY_TRANSACTIONS, load)
                && plan.nodes().stream().noneMatch(node -> node.isFit() && reports.isBehind(node.id()));
    }

    private boolean hasCeasedToPay(int leader, List<Node> nodes, long nowNanos) {
        List<Node> own = nodes.stream().filter(node -> node.id() == leader).toList();
        double transactions = reports.transactions(own);
        int percent = reports.vitals(leader).busiestLoopPercent();
        boolean isFull = percent >= FULL_PERCENT && hasSeveralMachines(nodes);
        // Spreading is cheap only while there is no backlog.
        boolean isCramped = cramped.hasLasted(
                percent > ROOMY_PERCENT && isHeavyFor(leader, nodes) && nowNanos - leaderChangedNanos >= MOVE_NANOS,
                LASTING_NANOS,
                nowNanos);
        boolean fusesTooFew = transactions >= BUSY_TRANSACTIONS && reports.fused(own) < leastFusedShare * transactions;
        boolean isWarm = nowNanos - leaderChangedNanos >= WARMING_UP_NANOS;
        boolean isOutgrown = full.hasLasted(isWarm && isFull, FULL_NANOS, nowNanos);
        return unrewarding.hasLasted(isWarm && fusesTooFew, LASTING_NANOS, nowNanos) || isOutgrown || isCramped;
    }

    private void spreadFor(double load, long nowNanos) {
        spreadings = nowNanos - narrowedNanos >= FORGIVEN_AFTER * periodNanos ? 0 : spreadings;
        restNanos = (FIRST_REST * periodNanos) << Math.min(spreadings++, MOST_DOUBLINGS);
        loadWhenSpread = load;
        suitable.hasLasted(false, 0, nowNanos);
    }

    private boolean mayNarrow(boolean isSuitable, double load, long afterNanos, long nowNanos) {
        boolean isWorthATry = spreadings < TRIES_AT_ONE_LOAD || load < CLEARLY_LESS_LOAD * loadWhenSpread;
        narrowedNanos = nowNanos;
        return suitable.hasLasted(isSuitable && isWorthATry, afterNanos, nowNanos);
    }
}
