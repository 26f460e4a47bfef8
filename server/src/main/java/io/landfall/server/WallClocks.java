package io.landfall.server;

import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToGateway;
import io.landfall.server.post.Post;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
/// A wall time that no minority of nodes can push ahead, for decisions that cannot be undone.
///
/// The node asks the members of one group that it belongs to, so the cost does not grow with the cluster. A reading is
/// from the past by the time it is used, so a delay only makes the result earlier.
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

final class WallClocks {
    private static final int INBOX = -1;

    private final Post post;
    private final Supplier<Catalog> catalog;
    private final LongSupplier wallMicros;

    /// These belong to the post's loop.
    private final Map<Integer, Long> readings = new HashMap<>();

    private List<Integer> asked = List.of();

    WallClocks(Post post, Supplier<Catalog> catalog, LongSupplier wallMicros) {
        this.post = post;
        this.catalog = catalog;
        this.wallMicros = wallMicros;
    }

    /// Gives the latest time that this node's clock and a majority of the last round's readings have all reached, or
    /// nothing if too few answered. It then starts the next round. Call on the post's loop.
    OptionalLong agreeAndAskAgain() {
        OptionalLong agreed = readings.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(asked.size() / 2)
                .mapToLong(millis -> Math.min(millis, ownMillis()))
                .findFirst();
        readings.clear();
        asked = catalog.get().groups().stream()
                .map(Catalog.Group::members)
                .filter(members -> members.contains(post.self()))
                .findFirst()
                .orElse(List.of());
        asked.forEach(node -> send(node, new ToGateway.AskClock()));
        return agreed;
    }

    void asked(Address from) {
        post.loop().execute(() -> send(from.node(), new ToGateway.Clock(ownMillis())));
    }

    void answered(int node, long wallMillis) {
        post.loop().execute(() -> {
            if (asked.contains(node)) {
                readings.put(node, wallMillis);
            }
        });
    }

    private void send(int node, ToGateway message) {
        post.sendTo(node, INBOX, new Address(post.self(), INBOX, 0), message);
    }

    private long ownMillis() {
        return wallMicros.getAsLong() / 1000;
    }
}
