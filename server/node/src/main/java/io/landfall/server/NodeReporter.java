package io.landfall.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.directory.BalancingSettings;
import io.landfall.core.directory.Catalog;
import io.landfall.core.directory.PendingMoves;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToDirectory.Report;
import io.landfall.replication.Groups;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.catalog.DirectoryLease;
import io.landfall.server.catalog.VersionAges;
import io.landfall.server.group.LocalGroups;
import io.landfall.server.messaging.MessageBus;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells the directory that this node is alive, and the voters and load of each group that it leads. That is one
/// message a period, and one more whenever a move has made a step or waits for this node.
/// A lost report is made up for by the next.
///
/// A node does not report while its disk has stalled, or while it hears from no peer. The directory then moves no group
/// to it, and in time replaces it.
final class NodeReporter {
    private static final Logger LOG = LoggerFactory.getLogger(NodeReporter.class);
    private static final long GLANCE_NANOS = MILLISECONDS.toNanos(500);
    private static final long DEAF_AFTER_NANOS = SECONDS.toNanos(10);

    /// A node is strained once its loops have been busy for this share of their time, at so many glances in a row.
    private static final double STRAINED_SHARE = 0.6;

    private static final int STRAINED_GLANCES = 3;

    private final MessageBus bus;
    private final CatalogCache catalog;
    private final Groups groups;
    private final LocalGroups members;
    private final long periodNanos;
    private final int mostGroups;
    private final VersionAges ages;
    private final Map<Integer, Integer> messagesBefore = new HashMap<>();
    private final AtomicBoolean heardAPeer = new AtomicBoolean(true);
    private long heardNanos;
    private List<List<Integer>> reportedVoters = List.of();
    private long reportedNanos;
    private int seenVersion = -1;
    private int reportedSavedVersion;
    private boolean moving;
    private boolean wasFull;
    private int busyGlances;
    private DoubleSummaryStatistics strains = new DoubleSummaryStatistics();
    private DoubleSummaryStatistics lateMicros = new DoubleSummaryStatistics();
    private boolean wasSound = true;

    NodeReporter(MessageBus bus, CatalogCache catalog, Groups groups, LocalGroups members, BalancingSettings settings) {
        this.bus = bus;
        this.catalog = catalog;
        this.groups = groups;
        this.members = members;
        periodNanos = settings.periodNanos();
        mostGroups = settings.mostGroups();
        ages = new VersionAges(settings.shortPatienceNanos());
    }

    void start() {
        bus.loop().execute(() -> {
            reportedNanos = bus.loop().nanoTime() - periodNanos;
            glanceLater();
        });
    }

    /// Call, on any thread, for each answer about the clock and each reminder from the directory. The first come every
    /// second. If the peers that give them are dead, the directory reminds this node once it has fallen silent.
    void heardFrom(int node) {
        if (node != bus.self() || catalog.get().nodes().size() == 1) {
            heardAPeer.set(true);
        }
    }

    private void glanceLater() {
        bus.loop().schedule(Math.min(GLANCE_NANOS, periodNanos), this::glance);
    }

    private void glance() {
        Optional<DirectoryLease.Grant> grant = catalog.lastGrant();
        Catalog known = catalog.get();
        if (known.version() != seenVersion) {
            sayIfFull(known);
        }
        long now = bus.loop().nanoTime();
        ages.seen(known.version(), now);
        heardNanos = heardAPeer.getAndSet(false) ? now : heardNanos;
        boolean canHoldGroups = !groups.isStalled() && now - heardNanos < DEAF_AFTER_NANOS;
        strains.accept(bus.loop().strain());
        lateMicros.accept(groups.lateNanos() / 1e3);
        busyGlances = bus.loop().strain() > STRAINED_SHARE ? busyGlances + 1 : 0;
        boolean hasNews = known.version() != seenVersion || owesWord(known, catalog.savedVersion());
        if (canHoldGroups && (moving || hasNews || isDue() || catalog.couldTakeAFirstLease())) {
            var _ = groups.status().thenAccept(held -> bus.loop().execute(() -> report(known, grant, held)));
        } else {
            glanceLater();
        }
    }

    /// Whether witnesses stay for want of a report of that version. This node may be drained and switched off
    /// before the next is due, and they would then stay for a whole lease.
    private boolean owesWord(Catalog known, int savedVersion) {
        return savedVersion > reportedSavedVersion && known.moves().waitsFor(bus.self(), reportedSavedVersion);
    }

    private void sayIfFull(Catalog known) {
        int placed = known.groupsOn(bus.self());
        if (placed >= mostGroups && !wasFull) {
            LOG.warn(
                    "This node has {} groups, and its heap is enough for {}. It takes no more, even from a dead node."
                            + " Give it a larger heap, or join more nodes",
                    placed,
                    mostGroups);
        }
        wasFull = placed >= mostGroups;
    }

    private void report(Catalog known, Optional<DirectoryLease.Grant> grant, List<Groups.Status> held) {
        boolean isAware = held.stream().noneMatch(group -> hasMissedAMove(bus.self(), group, known));
        // The status shows the logs as they are in memory. A cold start sees only what has reached the disk.
        CompletableFuture<Void> durable = groups.whenMembersAreDurable();
        boolean isDurable = durable.isDone();
        if (isAware && grant.isPresent()) {
            DirectoryLease.Grant taken =
                    known.moves().haveAllEnded() ? grant.get() : grant.get().forThisNodeAlone();
            Runnable renew = () -> catalog.renewLease(taken, bus.loop());
            if (isDurable) {
                renew.run();
            } else {
                var _ = durable.thenRun(() -> bus.loop().execute(renew));
            }
        }
        List<Groups.Status> led =
                held.stream().filter(group -> group.leader() == bus.self()).toList();
        List<List<Integer>> voters = led.stream()
                .flatMap(group -> Stream.of(group.voters(), group.unaware(), group.unreached()))
                .toList();
        int savedVersion = isAware && isDurable ? Math.min(known.version(), catalog.savedVersion()) : 0;
        boolean hasFirstCatalog = seenVersion <= 0 && known.version() > 0;
        // A new version may come from a new leader, which has yet to hear it.
        boolean isStillNamed = known.version() != seenVersion && known.moves().waitsFor(bus.self(), 0);
        boolean hasCaughtUp = owesWord(known, savedVersion) || (isStillNamed && savedVersion > 0);
        if (isDue() || !voters.equals(reportedVoters) || hasFirstCatalog || hasCaughtUp) {
            long now = bus.loop().nanoTime();
            int millis = Math.clamp(NANOSECONDS.toMillis(now - reportedNanos), 0, Integer.MAX_VALUE);
            bus.send(
                    Catalog.DIRECTORY,
                    new ReplyAddress(bus.self(), -1, 0),
                    new Report(
                            known.version(),
                            savedVersion,
                            ages.agedVersion(),
                            millis,
                            describe(led),
                            mostGroups,
                            condition()));
            wasSound = condition().isSound();
            strains = new DoubleSummaryStatistics();
            lateMicros = new DoubleSummaryStatistics();
            reportedNanos = now;
            reportedVoters = voters;
            reportedSavedVersion = savedVersion;
        }
        seenVersion = known.version();
        moving = held.stream().anyMatch(group -> StatusCollector.isMoving(group, known));
        glanceLater();
    }

    /// The catalog alone does not keep a former configuration from starting: the other members may not get to see
    /// it, and the nodes that it names may since have left and been emptied. So a node whose log lacks a move
    /// neither renews its lease, nor tells the directory that it has saved the record of that move.
    ///
    /// A member that follows is excused the steps that its leader may have yet to take. But it may follow from
    /// far behind, so that holds only for the move under way. And if it is on record as unaware of that move,
    /// its log must name the new members, at least as learners: a cold start waits for those too. It cannot
    /// tell that it is level with its leader, whom it may hear late. But a group with a voter too many adds
    /// nobody until a witness may leave, so then it is enough that its log shows that voter. Nor does a
    /// group that has all the learners it may, so then it is enough that its log names three others of the members.
    static boolean hasMissedAMove(int self, Groups.Status group, Catalog known) {
        if (!(known.group(group.group()) instanceof Catalog.Group placed)) {
            return false;
        }
        List<Integer> lacking = placed.members().stream()
                .filter(node -> !group.voters().contains(node))
                .toList();
        if (!group.voters().contains(self)) {
            // A learner may have been given a vote without hearing of it.
            return group.learners().contains(self) && !group.learners().containsAll(lacking);
        }
        boolean follows = group.leader() >= 0 && !group.catchingUp();
        PendingMoves moves = known.moves();
        boolean hasAVoterTooMany = group.votes() > placed.members().size()
                && group.voters().stream().anyMatch(node -> moves.isBringing(placed.id(), node));
        boolean hasAllTheLearnersItMay = group.learners().size() >= Groups.MOST_LEARNERS
                && lacking.containsAll(group.learners())
                && group.voters().stream()
                        .anyMatch(node -> node != self && placed.members().contains(node));
        boolean waitsForRoom = !group.behind() && (hasAVoterTooMany || hasAllTheLearnersItMay);
        boolean isInDoubt = !waitsForRoom && moves.mayBeUnaware(placed.id(), self);
        Predicate<Integer> isExcused =
                node -> group.learners().contains(node) || (!isInDoubt && moves.isBringing(placed.id(), node));
        return !lacking.isEmpty()
                && !(follows
                        && moves.isUnderWay(placed.id())
                        && lacking.stream().allMatch(isExcused));
    }

    private List<Report.Led> describe(List<Groups.Status> led) {
        List<Report.Led> described = new ArrayList<>();
        for (Groups.Status group : led) {
            int messages = members.messagesLed(group.group());
            int since = messages - messagesBefore.getOrDefault(group.group(), 0);
            messagesBefore.put(group.group(), messages);
            described.add(new Report.Led(
                    group.group(),
                    group.term(),
                    group.voters(),
                    group.unaware(),
                    group.unreached(),
                    Math.max(0, since)));
        }
        return described;
    }

    private Report.Condition condition() {
        return new Report.Condition(
                busyGlances >= STRAINED_GLANCES, groups.isShunned(), (int) (100 * strains.getAverage()), (int)
                        lateMicros.getAverage());
    }

    /// Leaders that are gathered on this node must leave it at once, if it ceases to be sound.
    private boolean isDue() {
        return bus.loop().nanoTime() - reportedNanos >= periodNanos
                || (wasSound && !condition().isSound());
    }
}
