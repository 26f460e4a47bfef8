package io.landfall.server.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.directory.EventRows;
import io.landfall.core.group.Rows;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.message.ToGateway;
import io.landfall.replication.Groups;
import io.landfall.replication.loop.Loop;
import io.landfall.server.Identity;
import io.landfall.server.NodeInfos;
import io.landfall.server.Platform;
import io.landfall.server.member.StoredRows;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// This node's copy of the catalog. Bookings use it as it is, so they go on while the directory has no majority.
/// Each change is passed on to the network and to the groups, and saved for the next start.
public final class CatalogCache {
    /// The rows are kept as if they were this group's.
    private static final int ROWS = Integer.MAX_VALUE;

    private static final long POLL_NANOS = SECONDS.toNanos(5);
    private static final long FRESH_NANOS = 2 * POLL_NANOS;
    private static final long FETCH_NANOS = SECONDS.toNanos(2);
    private static final long FLUSH_AFTER_NANOS = MILLISECONDS.toNanos(200);

    private final int self;
    private final Platform platform;
    private final Catalog founded;
    private volatile Catalog catalog;
    private volatile @Nullable Gateway gateway;
    private @Nullable Groups groups;
    private volatile Consumer<Catalog.Group> groupMoved = _ -> {};
    private final Set<Integer> arriving = ConcurrentHashMap.newKeySet();
    private boolean unflushed;
    /// These belong to the gateway's loop.
    private OptionalLong confirmedNanos = OptionalLong.empty();

    private boolean fetching;

    private boolean fetchAgain;

    public CatalogCache(Identity identity, Platform platform) {
        this.self = identity.node();
        this.platform = platform;
        List<Catalog.Node> founders =
                identity.founders().stream().map(NodeInfos::toNode).toList();
        founded = Catalog.founded(founders, identity.ledgerShards());
        catalog = founded.with(platform.store().readNow(ROWS, rows -> EventRows.load(StoredRows.view(rows))));
        catalog.nodes().forEach(node -> platform.network().locate(node.id(), node.peer()));
    }

    public Catalog founded() {
        return founded;
    }

    public Catalog get() {
        return catalog;
    }

    /// Whether the directory has lately confirmed this copy. Call on the gateway's loop.
    public boolean isFresh(long nowNanos) {
        return confirmedNanos.isPresent() && nowNanos - confirmedNanos.getAsLong() < FRESH_NANOS;
    }

    public void whenGroupMoves(Consumer<Catalog.Group> listener) {
        groupMoved = listener;
    }

    /// Whether the group was moved here while this node was sound, and has yet to catch up.
    public boolean isArriving(int group) {
        return arriving.contains(group);
    }

    public void arrived(int group) {
        arriving.remove(group);
    }

    public synchronized void start(Groups started, Gateway own) {
        groups = started;
        gateway = own;
        started.refreshPlacementsBy(done ->
                own.loop().execute(() -> refresh(own, own.loop().nanoTime() + FETCH_NANOS, _ -> done.run(), () -> {})));
        catalog.groups().forEach(this::place);
        own.loop().execute(() -> poll(own));
    }

    /// Calls back on the gateway's loop, with a catalog that is at least as new as the directory's is now.
    public void refresh(Gateway via, long deadlineNanos, Consumer<Catalog> refreshed, Runnable timedOut) {
        via.ask(
                Catalog.DIRECTORY,
                new ToDirectory.Fetch(catalog.version()),
                deadlineNanos,
                answer -> {
                    if (answer instanceof ToGateway.Events events) {
                        refreshed.accept(takeIn(events, via.loop()));
                    } else {
                        timedOut.run();
                    }
                },
                timedOut);
    }

    public void refreshSoon() {
        Gateway own = gateway;
        if (own != null) {
            own.loop().execute(() -> fetch(own));
        }
    }

    private void poll(Gateway own) {
        fetch(own);
        flushIfChanged(own.loop());
        own.loop().schedule(POLL_NANOS, () -> poll(own));
    }

    private void fetch(Gateway own) {
        fetchAgain = fetching;
        if (!fetching) {
            fetching = true;
            long askedNanos = own.loop().nanoTime();
            Consumer<Catalog> confirmed = _ -> {
                confirmedNanos = OptionalLong.of(askedNanos);
                fetched(own, fetchAgain);
            };
            refresh(own, askedNanos + FETCH_NANOS, confirmed, () -> fetched(own, true));
        }
    }

    private void fetched(Gateway own, boolean again) {
        fetching = false;
        if (again) {
            fetch(own);
        }
    }

    private synchronized Catalog takeIn(ToGateway.Events answer, Loop loop) {
        Catalog before = catalog;
        int known = before.version() - answer.version();
        if (known < answer.events().size()) {
            List<Catalog.Event> news =
                    answer.events().subList(known, answer.events().size());
            catalog = before.with(news);
            for (Catalog.Event event : news) {
                switch (event) {
                    case Catalog.Revocation _, Catalog.Retained _ -> {}
                    case Catalog.Node node -> platform.network().locate(node.id(), node.peer());
                    case Catalog.Group group -> changed(group, before);
                }
            }
            Consumer<Rows.Writer> writes = EventRows.save(before.version(), news);
            var _ = platform.store().write(ROWS, rows -> writes.accept(StoredRows.writer(rows)));
            unflushed = true;
            // A move can wait for the poll's flush. There is one every second while a node fills.
            if (!news.stream()
                    .allMatch(event -> event instanceof Catalog.Group group && before.group(group.id()) != null)) {
                flushOnceQuiet(loop);
            }
        }
        // The directory answered after this node started, so it named every group that an earlier life took part in.
        if (!requireNonNull(groups).isVouchedFor()) {
            groups.vouch();
        }
        return catalog;
    }

    /// Only a group's latest placement is passed on, so a node that replays old moves does not act them out.
    private void changed(Catalog.Group group, Catalog before) {
        if (!group.equals(catalog.group(group.id()))) {
            return;
        }
        Catalog.Group old = before.group(group.id());
        if (old != null) {
            groupMoved.accept(group);
        }
        if (!group.members().contains(self)) {
            arriving.remove(group.id());
        } else if (old != null
                && !old.members().contains(self)
                && requireNonNull(groups).isVouchedFor()) {
            arriving.add(group.id());
        }
        place(group);
    }

    /// Also a group that has left this node: its member may still lead, and must know to hand over.
    private void place(Catalog.Group group) {
        requireNonNull(groups).place(group.id(), new Groups.Placement(group.founders(), group.members(), group.home()));
    }

    /// A flush is of the whole store, so a burst of changes shares one. If they never pause, the poll flushes.
    private void flushOnceQuiet(Loop loop) {
        int version = catalog.version();
        loop.schedule(FLUSH_AFTER_NANOS, () -> {
            if (catalog.version() == version) {
                flushIfChanged(loop);
            }
        });
    }

    private synchronized void flushIfChanged(Loop loop) {
        if (unflushed) {
            unflushed = false;
            StoredRows.then(
                    platform.store()
                            .write(ROWS, _ -> {})
                            .thenCompose(_ -> platform.store().flush()),
                    loop,
                    _ -> {});
        }
    }
}
