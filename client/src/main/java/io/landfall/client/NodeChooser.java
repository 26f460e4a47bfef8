package io.landfall.client;

import io.landfall.api.CallOrBuilder;
import io.landfall.api.Route;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Picks the node for a call: the one that last led its collection or ledger shard, which saves a round trip, or else
 * any that answers. Any node accepts any call, so a wrong guess costs only that round trip.
 */
final class NodeChooser {
    private final List<Link> links;
    /** By collection name or shard number. */
    private final Map<Object, Integer> leaders = new ConcurrentHashMap<>();

    private volatile int ledgerShards = 1;

    NodeChooser(List<Link> links) {
        this.links = links;
    }

    /**
     * Returns null if no node answers.
     *
     * @param avoid where the call was last tried; chosen only if no other node answers
     */
    @Nullable
    Link choose(CallOrBuilder call, @Nullable Link avoid) {
        Object group = groupOf(call);
        Integer leader = group == null ? null : leaders.get(group);
        Link chosen = leader == null ? null : anyThatAnswers(avoid, leader);
        chosen = chosen != null ? chosen : anyThatAnswers(avoid, null);
        return chosen == null && avoid != null && avoid.isUp() ? avoid : chosen;
    }

    void learn(CallOrBuilder call, Route route) {
        ledgerShards = Math.max(1, route.getLedgerShards());
        Object group = groupOf(call);
        if (group != null) {
            leaders.put(group, route.getNode());
        }
    }

    private @Nullable Object groupOf(CallOrBuilder call) {
        if (call.hasRead()) {
            return call.getRead().getCollection();
        }
        return call.hasSubmit() ? shardOf(call.getSubmit().getId(), ledgerShards) : null;
    }

    /** As {@link Route} defines it. */
    static int shardOf(String id, int shards) {
        long hash = 0xCBF29CE484222325L;
        for (byte next : id.getBytes(StandardCharsets.UTF_8)) {
            if (next == '~') {
                break;
            }
            hash = (hash ^ (next & 0xFF)) * 0x100000001B3L;
        }
        return Math.floorMod(hash ^ (hash >>> 32), shards);
    }

    private @Nullable Link anyThatAnswers(@Nullable Link avoid, @Nullable Integer node) {
        Link chosen = null;
        int seen = 0;
        for (Link link : links) {
            if (link.isUp()
                    && (node == null || link.node() == node)
                    && (avoid == null || !link.address().equals(avoid.address()))
                    && ThreadLocalRandom.current().nextInt(++seen) == 0) {
                chosen = link;
            }
        }
        return chosen;
    }
}
