package io.landfall.server.messaging;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.directory.Catalog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// This node's best guess at each group's leader. A wrong guess costs time and nothing else. Any thread may call.
public final class LeaderCache {
    private static final long GUESS_AGAIN_NANOS = MILLISECONDS.toNanos(300);

    private static final int RECENT_SLOTS = 1 << 10;

    private static final class Route {
        final int group;
        /// Where to send, or -1 to pick a member.
        volatile int target = -1;
        /// Rises when another leader becomes known.
        volatile int version;

        int lastLeader = -1;
        /// Whether this node's own member follows the target, which is better evidence than any hint.
        volatile boolean firstHand;

        int guesses;
        long guessedNanos;

        Route(int group) {
            this.group = group;
        }
    }

    private final Supplier<Catalog> catalog;
    private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
    /// The same routes by the low bits of their groups. Every message asks for one, and the map costs it three cache
    /// misses.
    private final AtomicReferenceArray<@Nullable Route> recent = new AtomicReferenceArray<>(RECENT_SLOTS);

    private volatile Runnable groupIsUnknown = () -> {};

    public LeaderCache(Supplier<Catalog> catalog) {
        this.catalog = catalog;
    }

    public void whenGroupIsUnknown(Runnable task) {
        groupIsUnknown = task;
    }

    /// The node to send to, or -1 if this node has yet to hear of the group.
    public int target(int group) {
        Route route = route(group);
        int target = route.target;
        if (target >= 0) {
            return target;
        }
        Catalog.Group placed = catalog.get().group(group);
        if (placed == null) {
            groupIsUnknown.run();
            return -1;
        }
        synchronized (route) {
            List<Integer> members = placed.members();
            return members.get(Math.floorMod(members.indexOf(placed.home()) + route.guesses, members.size()));
        }
    }

    /// Whether this node's own member follows the leader, so that silence is more likely slowness than a wrong guess.
    public boolean isFirstHand(int group) {
        return route(group).firstHand;
    }

    public List<Integer> members(int group) {
        Catalog.Group placed = catalog.get().group(group);
        return placed == null ? List.of() : placed.members();
    }

    public int version(int group) {
        return route(group).version;
    }

    /// What this node's own member says. It may be -1.
    public void seen(int group, int leader) {
        Route route = route(group);
        synchronized (route) {
            route.firstHand = leader >= 0;
            route.lastLeader = -1;
            learn(route, leader);
        }
    }

    /// What another node says. It may be -1.
    public void toldBy(int node, int group, int leader) {
        Route route = route(group);
        synchronized (route) {
            if (!route.firstHand && (leader >= 0 || route.target == node)) {
                learn(route, leader);
            }
        }
    }

    /// Tries another member, unless this node's own member would have noticed.
    public void doubt(int group, long nowNanos) {
        Route route = route(group);
        synchronized (route) {
            if (!route.firstHand && (route.guesses == 0 || nowNanos - route.guessedNanos >= GUESS_AGAIN_NANOS)) {
                route.guessedNanos = nowNanos;
                route.guesses++;
                route.target = -1;
            }
        }
    }

    /// Forgets a target that is leaving the group. While it still leads, any member passes messages on to it.
    public void moved(Catalog.Group group) {
        Route route = routes.get(group.id());
        if (route != null) {
            synchronized (route) {
                if (!route.firstHand && !group.members().contains(route.target)) {
                    route.target = -1;
                }
            }
        }
    }

    public void disconnected(int node) {
        routes.forEach((_, route) -> {
            synchronized (route) {
                if (!route.firstHand && route.target == node) {
                    route.guesses++;
                    route.target = -1;
                }
            }
        });
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Callers hold the route's lock.
    private static void learn(Route route, int leader) {
        route.target = leader;
        if (leader >= 0 && leader != route.lastLeader) {
            route.lastLeader = leader;
            route.version++;
        }
    }

    private Route route(int group) {
        int slot = group & (RECENT_SLOTS - 1);
        Route route = recent.get(slot);
        if (route == null || route.group != group) {
            route = routes.computeIfAbsent(group, Route::new);
            recent.set(slot, route);
        }
        return route;
    }
}
