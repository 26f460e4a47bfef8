package io.landfall.server.messaging;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.core.wire.Numbered;
import io.landfall.core.wire.Numbering;
import io.landfall.replication.loop.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Finds a path to a node that does not answer, and one back from it.
///
/// A search is three probes: there, back, and there again. Each records the nodes that it passes, and tells its
/// receiver
/// the path by which the one before it arrived. So each direction is found by itself, and a link that works only one
/// way is used that way. The probes first try the direct link alone. If that fails they are flooded among a few
/// *helpers*, each of which passes a probe on once.
///
/// A wrong path only loses messages, which their senders repeat. All but [#start] and [#stopsTo] runs on one loop.
final class PathSearch {
    /// So in a cluster of up to 12 nodes every path is tried. In a larger one, each search tries other helpers.
    private static final int MAX_HELPERS = 10;

    private static final long SEARCH_AGAIN_NANOS = MILLISECONDS.toNanos(400);
    private static final long DIRECT_ANSWER_NANOS = MILLISECONDS.toNanos(150);
    /// A flood is up to 300 small messages, and an overloaded node may doubt every other.
    private static final long FLOOD_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    /// Each helper waits this long, so that the shortest path arrives first.
    private static final long HELPER_DELAY_NANOS = MILLISECONDS.toNanos(20);
    /// A detour is searched for again, which ends it once the link is back. It lapses if nothing is found.
    private static final long RECHECK_NANOS = MILLISECONDS.toNanos(2_000);

    private static final long LAPSE_NANOS = MILLISECONDS.toNanos(6_000);
    private static final int MAX_REMEMBERED_PROBES = 4096;

    interface Sender {
        /// @param endToEnd whether this copy tests the way that messages take without a detour
        void send(int node, boolean endToEnd, byte[] probe);
    }

    private enum Trip implements Numbered {
        THERE(0),
        BACK(1),
        THERE_AGAIN(2);

        private static final Numbering<Trip> ALL = Numbering.of(values());

        private final int number;

        Trip(int number) {
            this.number = number;
        }

        @Override
        public int number() {
            return number;
        }
    }

    private record Name(int from, int to, long search, Trip trip) {}

    /// @param passed the helpers that this copy has passed, in order
    /// @param yourPath the helpers that the previous probe passed, on its way from this one's receiver
    private record Probe(Name name, List<Integer> helpers, List<Integer> passed, List<Integer> yourPath) {
        byte[] encode() {
            return new Encoder()
                    .number(name.from)
                    .number(name.to)
                    .signed(name.search)
                    .choice(name.trip)
                    .integers(helpers)
                    .integers(passed)
                    .integers(yourPath)
                    .toArray();
        }

        static Probe decode(byte[] bytes) {
            Decoder in = new Decoder(bytes);
            Name name = new Name(in.integer(), in.integer(), in.signed(), in.choice(Trip.ALL));
            return new Probe(name, nodes(in), nodes(in), nodes(in));
        }

        private static List<Integer> nodes(Decoder in) {
            List<Integer> nodes = in.integers();
            if (nodes.size() > MAX_HELPERS) {
                throw new Decoder.Malformed("a probe names too many nodes");
            }
            return nodes;
        }
    }

    private final int self;
    private final Loop loop;
    private final Supplier<Catalog> catalog;
    private final Sender sender;
    /// By destination. A node that is reached directly has no entry.
    private final Map<Integer, int[]> stops = new ConcurrentHashMap<>();

    private final Set<Integer> searchedLately = ConcurrentHashMap.newKeySet();
    /// The nodes that have yet to answer a direct probe, each with the helpers for a flood.
    private final Map<Integer, List<Integer>> unanswered = new HashMap<>();

    private final SequencedSet<Integer> floodsDue = new LinkedHashSet<>();
    private final SequencedSet<Name> seen = new LinkedHashSet<>();
    /// By destination, the latest of this node's searches that has come back.
    private final Map<Integer, Long> newestAnswered = new HashMap<>();

    private boolean floodedLately;
    private long lastSearch = Long.MIN_VALUE;
    private int nextHelper;

    PathSearch(int self, Loop loop, Supplier<Catalog> catalog, Sender sender) {
        this.self = self;
        this.loop = loop;
        this.catalog = catalog;
        this.sender = sender;
    }

    /// The nodes on the way to this one, or null if it is reached directly.
    int @Nullable [] stopsTo(int node) {
        return stops.isEmpty() ? null : stops.get(node);
    }

    /// Does nothing if a search for the node has just begun.
    void start(int node, int groupHere, int groupThere) {
        if (node >= 0 && node != self && searchedLately.add(node)) {
            loop.execute(() -> probeDirectly(node, helpers(node, groupHere, groupThere)));
        }
    }

    void receive(byte[] bytes) {
        Probe probe;
        try {
            probe = Probe.decode(bytes);
        } catch (Decoder.Malformed _) {
            return;
        }
        if (!seen.add(probe.name)) {
            return;
        }
        if (seen.size() > MAX_REMEMBERED_PROBES) {
            seen.removeFirst();
        }
        if (probe.name.to == self) {
            arrived(probe);
        } else {
            List<Integer> passed = new ArrayList<>(probe.passed);
            passed.add(self);
            loop.schedule(HELPER_DELAY_NANOS, () -> send(new Probe(probe.name, probe.helpers, passed, probe.yourPath)));
        }
    }

    /// The members of the two groups come first, because each leader has working links to most of its own.
    private List<Integer> helpers(int node, int groupHere, int groupThere) {
        Catalog known = catalog.get();
        SequencedSet<Integer> candidates = new LinkedHashSet<>(List.of(self, node));
        for (int group : new int[] {groupThere, groupHere}) {
            Catalog.Group placed = known.group(group);
            candidates.addAll(placed == null ? List.of() : placed.members());
        }
        List<Catalog.Node> nodes = known.nodes();
        for (int tried = 0; tried < nodes.size() && candidates.size() < MAX_HELPERS + 2; tried++) {
            nextHelper = (nextHelper + 1) % nodes.size();
            if (!nodes.get(nextHelper).retired()) {
                candidates.add(nodes.get(nextHelper).id());
            }
        }
        return candidates.stream().skip(2).limit(MAX_HELPERS).toList();
    }

    private void probeDirectly(int node, List<Integer> helpers) {
        unanswered.put(node, helpers);
        probe(node, List.of());
        loop.schedule(loop.patienceNanos(SEARCH_AGAIN_NANOS), () -> searchedLately.remove(node));
        loop.schedule(loop.patienceNanos(DIRECT_ANSWER_NANOS), () -> {
            floodsDue.add(node);
            floodIfDue();
        });
    }

    private void floodIfDue() {
        while (!floodedLately && !floodsDue.isEmpty()) {
            int node = floodsDue.removeFirst();
            List<Integer> helpers = unanswered.remove(node);
            if (helpers != null) {
                probe(node, helpers);
                floodedLately = true;
                loop.schedule(loop.patienceNanos(FLOOD_INTERVAL_NANOS), () -> {
                    floodedLately = false;
                    floodIfDue();
                });
            }
        }
    }

    /// Searches are numbered by the clock, so that helpers do not take one for a search from before a restart.
    private void probe(int node, List<Integer> helpers) {
        lastSearch = Math.max(lastSearch + 1, loop.nanoTime());
        send(new Probe(new Name(self, node, lastSearch, Trip.THERE), helpers, List.of(), List.of()));
    }

    private void arrived(Probe probe) {
        Name name = probe.name;
        if (name.trip == Trip.BACK && newestAnswered.merge(name.from, name.search, Math::max) > name.search) {
            return; // A probe that a later one has passed shows that its path is slow, and not that it is back.
        }
        if (name.trip != Trip.THERE) {
            adopt(name.from, probe.yourPath, probe.helpers);
        }
        if (name.trip != Trip.THERE_AGAIN) {
            Name reply = new Name(self, name.from, name.search, name.trip == Trip.THERE ? Trip.BACK : Trip.THERE_AGAIN);
            send(new Probe(reply, probe.helpers, List.of(), probe.passed));
        }
    }

    private void adopt(int node, List<Integer> path, List<Integer> helpers) {
        unanswered.remove(node);
        if (path.isEmpty()) {
            stops.remove(node);
            return;
        }
        int[] adopted = path.stream().mapToInt(Integer::intValue).toArray();
        stops.put(node, adopted);
        loop.schedule(loop.patienceNanos(LAPSE_NANOS), () -> stops.remove(node, adopted));
        loop.schedule(loop.patienceNanos(RECHECK_NANOS), () -> {
            if (stops.get(node) == adopted && searchedLately.add(node)) {
                probeDirectly(node, helpers);
            }
        });
    }

    private void send(Probe probe) {
        byte[] bytes = probe.encode();
        sender.send(probe.name.to, probe.passed.isEmpty(), bytes);
        for (int helper : probe.helpers) {
            if (!probe.passed.contains(helper)) {
                sender.send(helper, false, bytes);
            }
        }
    }
}
