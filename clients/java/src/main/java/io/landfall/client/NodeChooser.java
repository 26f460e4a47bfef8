package io.landfall.client;

import io.landfall.api.CallOrBuilder;
import io.landfall.api.Route;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the node for a call: the one that last led its collection or ledger shard, which saves a round trip, or else
 * any that is fit, in the nearest zone first. Any node accepts any call, so a wrong guess costs only that round trip.
 */
final class NodeChooser {
    private static final int RANDOM_TRIES = 4;
    private static final int NAMES_FOR_A_BLIND_ONE = 256;

    private final Supplier<List<Link>> links;
    private final List<Link> given;
    private final IntConsumer unreached;
    /** By collection name or shard number. */
    private final Map<Object, Integer> leaders = new ConcurrentHashMap<>();

    /** The links that have reached each node. One that has since reached another is skipped. */
    private final Map<Integer, List<Link>> byNode = new ConcurrentHashMap<>();

    private volatile int ledgerShards = 1;

    /** @param unreached is told of each leader that no link is up to */
    NodeChooser(Supplier<List<Link>> links, List<Link> given, IntConsumer unreached) {
        this.given = given;
        this.unreached = unreached;
        this.links = links;
    }

    /**
     * Returns null if no node answers.
     *
     * @param avoid where the call was last tried; chosen only if no other node is fit
     */
    @Nullable
    Link choose(CallOrBuilder call, @Nullable Link avoid) {
        // A node's own copy is that of a node which the application has named.
        boolean isLocal = call.getChanges().getLocal() || call.getScan().getLocal();
        List<Link> among = isLocal ? given : links.get();
        Object group = groupOf(call);
        Integer leader = group == null ? null : leaders.get(group);
        Link chosen = leader == null ? null : any(byNode.get(leader), avoid, leader, NodeChooser::isPrompt);
        chosen = chosen != null ? chosen : any(among, avoid, null, link -> link.isNear() && isPrompt(link));
        chosen = chosen != null ? chosen : any(among, avoid, null, NodeChooser::isPrompt);
        chosen = chosen != null ? chosen : any(among, avoid, null, Link::isFit);
        chosen = chosen == null && avoid != null && avoid.isFit() ? avoid : chosen;
        chosen = chosen != null ? chosen : any(among, avoid, null, Link::isUp);
        return chosen == null && avoid != null && avoid.isUp() ? avoid : chosen;
    }

    private static boolean isPrompt(Link link) {
        return link.isFit() && !link.isSlow();
    }

    void reached(int node, Link link) {
        byNode.merge(
                node,
                List.of(link),
                (old, one) -> old.contains(link)
                        ? old
                        : Stream.concat(old.stream(), one.stream()).toList());
    }

    void forget(Link link) {
        byNode.replaceAll(
                (node, old) -> old.stream().filter(other -> !other.equals(link)).toList());
    }

    void learn(CallOrBuilder call, Route route) {
        ledgerShards = Math.max(1, route.getLedgerShards());
        Object group = groupOf(call);
        if (group != null) {
            leaders.put(group, route.getNode());
            if (any(byNode.get(route.getNode()), null, route.getNode(), Link::isUp) == null) {
                unreached.accept(route.getNode());
            }
        }
    }

    /**
     * Where the collections have several leaders nothing can fuse, and any shard will do. So it will now and then
     * anyway, since only a shard's answers say that its leader has changed.
     */
    String nameNear(String prefix, List<String> collections) {
        Integer leader = null;
        boolean isOne = ThreadLocalRandom.current().nextInt(NAMES_FOR_A_BLIND_ONE) != 0;
        for (String collection : collections) {
            Integer known = leaders.get(collection);
            isOne &= known == null || leader == null || known.equals(leader);
            leader = known == null ? leader : known;
        }
        if (leader == null) {
            return NearNames.plain(prefix);
        }
        Integer wanted = isOne ? leader : null;
        return NearNames.near(
                prefix, ledgerShards, shard -> wanted == null || wanted.equals(leaders.getOrDefault(shard, wanted)));
    }

    private @Nullable Object groupOf(CallOrBuilder call) {
        if (call.hasRead()) {
            return call.getRead().getCollection();
        }
        if (call.hasScan() && !call.getScan().getLocal()) {
            return call.getScan().getCollection();
        }
        if (call.hasChanges() && !call.getChanges().getLocal()) {
            return call.getChanges().getCollection();
        }
        if (call.hasTransact()) {
            return shardOf(call.getTransact().getRun().getName(), ledgerShards);
        }
        if (call.hasDecline()) {
            return shardOf(call.getDecline().getName(), ledgerShards);
        }
        return call.hasSubmit() ? shardOf(call.getSubmit().getId(), ledgerShards) : null;
    }

    /** As {@link Route} defines it. */
    static int shardOf(String id, int shards) {
        return shardOf(hash(id), shards);
    }

    static int shardOf(long hash, int shards) {
        return Math.floorMod(hash ^ (hash >>> 32), shards);
    }

    static long hash(long before, int nextByte) {
        return (before ^ nextByte) * 0x100000001B3L;
    }

    static long hash(String id) {
        long hash = 0xCBF29CE484222325L;
        for (byte next : id.getBytes(StandardCharsets.UTF_8)) {
            if (next == '~') {
                break;
            }
            hash = hash(hash, next & 0xFF);
        }
        return hash;
    }

    /** A few random tries spread the load evenly, and cost the same however many links there are. */
    private static @Nullable Link any(
            @Nullable List<Link> among, @Nullable Link avoid, @Nullable Integer node, Predicate<Link> willDo) {
        if (among == null || among.isEmpty()) {
            return null;
        }
        int index = 0;
        for (int tried = 0; tried < RANDOM_TRIES + among.size(); tried++) {
            index = tried < RANDOM_TRIES
                    ? ThreadLocalRandom.current().nextInt(among.size())
                    : (index + 1) % among.size();
            Link link = among.get(index);
            if (willDo.test(link)
                    && (node == null || link.node() == node)
                    && (avoid == null || !link.address().equals(avoid.address()))) {
                return link;
            }
        }
        return null;
    }
}
