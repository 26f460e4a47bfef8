package io.landfall.server.messaging;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Carries the protocol's messages through other nodes, while the link between two is broken. The leaders at both ends
/// may keep their majorities then, so no election would help, and a COMMIT could outlast its hold.
///
/// [PathSearch] finds the way. A message names the nodes that it has yet to visit, so those keep no state for it.
///
/// ```
/// message = CARRIED:1 from:4 count:1 node:4*count bytes | SEARCH:1 bytes
/// ```
public final class DetourRouter {
    private static final byte CARRIED = 0;
    private static final byte SEARCH = 1;

    private final int self;
    private final Loop first;
    private final Network direct;
    private final Network usual;
    private final Supplier<Catalog> catalog;
    private final PathSearch search;
    private volatile Network.@Nullable Receiver receiver;

    /// @param first the node's loop number 0
    /// @param usual how messages go without a detour, which in a large cluster is through the [Relay]
    public DetourRouter(int self, Loop first, Network direct, Network usual, Supplier<Catalog> catalog) {
        this.self = self;
        this.first = first;
        this.direct = direct;
        this.usual = usual;
        this.catalog = catalog;
        search = new PathSearch(self, first, catalog, this::sendProbe);
    }

    /// The receiver is told who first sent a message, as if it had come directly.
    public void listen(Network.Receiver own) {
        receiver = own;
        usual.listen(Network.Channel.DETOUR, this::arrived);
    }

    /// Says that a group here has had no answer from a group on that node. Any thread may call.
    void doubt(int node, int asker, int asked) {
        search.start(node, asker, asked);
    }

    /// Sends the message by a detour if one is in use for it, and says whether it did.
    boolean carry(Loop loop, int node, int inbox, Consumer<ByteBuf> writer) {
        int[] stops = search.stopsTo(node);
        if (stops == null) {
            return false;
        }
        networkTo(stops[0]).send(loop, stops[0], Network.Channel.DETOUR, inbox, frame -> {
            frame.writeByte(CARRIED).writeInt(self).writeByte(stops.length);
            for (int i = 1; i < stops.length; i++) {
                frame.writeInt(stops[i]);
            }
            writer.accept(frame.writeInt(node));
        });
        return true;
    }

    private void sendProbe(int node, boolean endToEnd, byte[] probe) {
        Network network = endToEnd ? usual : networkTo(node);
        network.send(
                first,
                node,
                Network.Channel.DETOUR,
                0,
                frame -> frame.writeByte(SEARCH).writeBytes(probe));
    }

    /// The relay reaches a node over one link alone, which may be the broken one. So a detour goes directly within a
    /// cell, whose nodes have connections to each other anyway.
    private Network networkTo(int node) {
        List<Catalog.Node> nodes = catalog.get().nodes();
        boolean sameCell = Math.max(self, node) < nodes.size()
                && nodes.get(self).cell() == nodes.get(node).cell();
        return sameCell ? direct : usual;
    }

    private void arrived(Loop loop, int neighbour, int key, ByteBuf message) {
        byte kind = message.isReadable() ? message.readByte() : -1;
        if (kind == SEARCH && key == 0) {
            byte[] bytes = new byte[message.readableBytes()];
            message.readBytes(bytes);
            search.receive(bytes);
        } else if (kind == CARRIED && message.isReadable(Integer.BYTES + 1)) {
            passOn(loop, message.readInt(), message.readUnsignedByte(), key, message);
        }
    }

    private void passOn(Loop loop, int from, int nodesLeft, int key, ByteBuf message) {
        Network.Receiver own = receiver;
        if (nodesLeft == 0 && own != null && from >= 0) {
            own.receive(loop, from, key, message);
        } else if (nodesLeft > 0 && message.isReadable(Integer.BYTES)) {
            int next = message.readInt();
            if (next >= 0) {
                networkTo(next)
                        .send(
                                loop,
                                next,
                                Network.Channel.DETOUR,
                                key,
                                frame -> frame.writeByte(CARRIED)
                                        .writeInt(from)
                                        .writeByte(nodesLeft - 1)
                                        .writeBytes(message));
            }
        }
    }
}
