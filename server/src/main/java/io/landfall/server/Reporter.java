package io.landfall.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.directory.Balancing;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToDirectory.Report;
import io.landfall.replication.Groups;
import io.landfall.server.gateway.CatalogCache;
import io.landfall.server.member.Members;
import io.landfall.server.post.Post;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells the directory that this node is alive, and the voters and load of each group that it leads. That is one
/// message a period, and one more whenever a move has made a step or waits for this node.
/// A lost report is made up for by the next.
///
/// A node does not report while its disk has stalled, or while it hears from no peer. The directory then moves no group
/// to it, and in time replaces it.
final class Reporter {
    private static final Logger LOG = LoggerFactory.getLogger(Reporter.class);
    private static final long GLANCE_NANOS = MILLISECONDS.toNanos(500);
    private static final long DEAF_AFTER_NANOS = SECONDS.toNanos(10);

    private final Post post;
    private final CatalogCache catalog;
    private final Groups groups;
    private final Members members;
    private final long periodNanos;
    private final int mostGroups;
    private final Map<Integer, Integer> messagesBefore = new HashMap<>();
    private final AtomicBoolean heardAPeer = new AtomicBoolean(true);
    private long heardNanos;
    private List<List<Integer>> reportedVoters = List.of();
    private long reportedNanos;
    private int seenVersion = -1;
    private int reportedSavedVersion;
    private boolean moving;
    private boolean wasFull;

    Reporter(Post post, CatalogCache catalog, Groups groups, Members members, Balancing settings) {
        this.post = post;
        this.catalog = catalog;
        this.groups = groups;
        this.members = members;
        periodNanos = settings.periodNanos();
        mostGroups = settings.mostGroups();
    }

    void start() {
        post.loop().execute(() -> {
            reportedNanos = post.loop().nanoTime() - periodNanos;
            glanceLater();
        });
    }

    /// Call, on any thread, for each answer about the clock and each reminder from the directory. The first come every
    /// second. If the peers that give them are dead, the directory reminds this node once it has fallen silent.
    void heardFrom(int node) {
        if (node != post.self()) {
            heardAPeer.set(true);
        }
    }

    private void glanceLater() {
        post.loop().schedule(Math.min(GLANCE_NANOS, periodNanos), this::glance);
    }

    private void glance() {
        OptionalLong askedNanos = catalog.askedNanos();
        Catalog known = catalog.get();
        if (known.version() != seenVersion) {
            sayIfFull(known);
        }
        long now = post.loop().nanoTime();
        heardNanos = heardAPeer.getAndSet(false) ? now : heardNanos;
        boolean canHoldGroups = !groups.isStalled() && now - heardNanos < DEAF_AFTER_NANOS;
        boolean hasNews = known.version() != seenVersion || owesWord(known, catalog.savedVersion());
        if (canHoldGroups && (moving || hasNews || isDue())) {
            var _ = groups.status().thenAccept(held -> post.loop().execute(() -> report(known, askedNanos, held)));
        } else {
            glanceLater();
        }
    }

    /// Whether witnesses stay for want of a report of that version. This node may be drained and switched off
    /// before the next is due, and they would then stay for a whole lease.
    private boolean owesWord(Catalog known, int savedVersion) {
        return savedVersion > reportedSavedVersion && known.moves().waitsFor(post.self(), reportedSavedVersion);
    }

    private void sayIfFull(Catalog known) {
        int placed = known.groupsOn(post.self());
        if (placed >= mostGroups && !wasFull) {
            LOG.warn(
                    "This node has {} groups, and its heap is enough for {}. It takes no more, even from a dead node."
                            + " Give it a larger heap, or join more nodes",
                    placed,
                    mostGroups);
        }
        wasFull = placed >= mostGroups;
    }

    private void report(Catalog known, OptionalLong askedNanos, List<Groups.Status> held) {
        boolean isAware = held.stream().noneMatch(group -> hasMissedAMove(group, known));
        if (isAware) {
            askedNanos.ifPresent(nanos -> catalog.renewLease(nanos, post.loop()));
        }
        List<Groups.Status> led =
                held.stream().filter(group -> group.leader() == post.self()).toList();
        List<List<Integer>> voters = led.stream()
                .flatMap(group -> Stream.of(group.voters(), group.unaware(), group.unreached()))
                .toList();
        int savedVersion = isAware ? Math.min(known.version(), catalog.savedVersion()) : 0;
        boolean hasFirstCatalog = seenVersion <= 0 && known.version() > 0;
        // A record that is only moments old may be ahead of the log, even of a member that follows.
        boolean hasCaughtUp =
                owesWord(known, savedVersion) && held.stream().noneMatch(group -> lacksAMove(group, known));
        if (isDue() || !voters.equals(reportedVoters) || hasFirstCatalog || hasCaughtUp) {
            long now = post.loop().nanoTime();
            int millis = Math.clamp(NANOSECONDS.toMillis(now - reportedNanos), 0, Integer.MAX_VALUE);
            post.send(
                    Catalog.DIRECTORY,
                    new Address(post.self(), -1, 0),
                    new Report(known.version(), savedVersion, millis, describe(led), mostGroups));
            reportedNanos = now;
            reportedVoters = voters;
            reportedSavedVersion = savedVersion;
        }
        seenVersion = known.version();
        moving = held.stream().anyMatch(group -> StatusReport.isMoving(group, known));
        glanceLater();
    }

    /// The catalog alone does not keep a former configuration from starting: the other members may not get to see
    /// it, and the nodes that it names may since have left and been emptied. So a node whose log lacks a move
    /// neither renews its lease, nor tells the directory that it has saved the record of that move.
    private boolean hasMissedAMove(Groups.Status group, Catalog known) {
        boolean follows = group.leader() >= 0 && !group.catchingUp();
        return lacksAMove(group, known) && !(follows && known.moves().isUnderWay(group.group()));
    }

    private boolean lacksAMove(Groups.Status group, Catalog known) {
        return group.voters().contains(post.self())
                && known.group(group.group()) instanceof Catalog.Group placed
                && !group.voters().containsAll(placed.members());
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

    private boolean isDue() {
        return post.loop().nanoTime() - reportedNanos >= periodNanos;
    }
}
