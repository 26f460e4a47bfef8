package io.landfall.server.post;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import io.landfall.server.post.Grid.Stop;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Carries the protocol's messages through the [Grid] once a cluster is large. Every coordinator talks to every
/// collection, so sent directly each message would have a packet, and each pair of nodes a connection, to itself.
///
/// A stop that does not answer is passed over, and each hop leaves a message fewer stops. So nodes need not agree
/// on the grid, and a failure on the way only loses messages, which their senders repeat.
public final class Relay implements Network {
    private static final Stop[] STOPS = Stop.values();

    /// @param grid null in a cluster that is too small for one
    private record Layout(Catalog of, @Nullable Grid grid) {}

    private final int self;
    private final Network network;
    private final Supplier<Catalog> catalog;
    private final int aboveNodes;
    private volatile Layout layout;
    private volatile @Nullable Receiver receiver;

    /// Passes other nodes' messages on from now, even before this node has started.
    ///
    /// @param aboveNodes a cluster of no more nodes than this sends directly
    public Relay(int self, Network network, Supplier<Catalog> catalog, int aboveNodes) {
        this.self = self;
        this.network = network;
        this.catalog = catalog;
        this.aboveNodes = aboveNodes;
        layout = layOut(catalog.get());
        network.listen(Channel.RELAYED, this::arrived);
    }

    @Override
    public void send(Loop loop, int toNode, Channel channel, int key, Consumer<ByteBuf> writer) {
        if (channel != Channel.APPLICATION || toNode == self || grid() == null) {
            network.send(loop, toNode, channel, key, writer);
        } else {
            passOn(loop, self, toNode, Stop.FIRST_PORTER.ordinal(), key, writer);
        }
    }

    /// ```
    /// relayed = from:4 to:4 nextStop:1 bytes
    /// ```
    private void arrived(Loop loop, int neighbour, int key, ByteBuf message) {
        if (message.readableBytes() < 2 * Integer.BYTES + 1) {
            return;
        }
        int from = message.readInt();
        int to = message.readInt();
        int nextStop = message.readUnsignedByte();
        Receiver own = receiver;
        if (from < 0 || to < 0) {
            return;
        }
        if (to != self) {
            passOn(loop, from, to, nextStop, key, frame -> frame.writeBytes(message));
        } else if (own != null) {
            own.receive(loop, from, key, message);
        }
    }

    private void passOn(Loop loop, int from, int to, int firstStop, int key, Consumer<ByteBuf> writer) {
        Grid grid = grid();
        for (int stop = firstStop; stop < STOPS.length; stop++) {
            int node = grid == null ? to : grid.nodeAt(STOPS[stop], from, to);
            if (node == self) {
                continue;
            }
            if (network.isAnswering(loop, node)) {
                carry(loop, node, from, to, stop + 1, key, writer);
                return;
            }
            int first = grid == null ? self : grid.nodeAt(Stop.FIRST_PORTER, from, to);
            if (STOPS[stop] == Stop.LAST_PORTER && first != self && from != self && network.isAnswering(loop, first)) {
                // The fault may lie only between this corner and that machine, so the first porter tries from there.
                carry(loop, first, from, to, Stop.DESTINATION.ordinal(), key, writer);
                return;
            }
        }
        if (firstStop < STOPS.length) {
            carry(loop, to, from, to, STOPS.length, key, writer);
        }
    }

    private void carry(Loop loop, int via, int from, int to, int nextStop, int key, Consumer<ByteBuf> writer) {
        network.send(
                loop,
                via,
                Channel.RELAYED,
                key,
                frame -> writer.accept(frame.writeInt(from).writeInt(to).writeByte(nextStop)));
    }

    private @Nullable Grid grid() {
        Layout known = layout;
        Catalog latest = catalog.get();
        if (!known.of.equals(latest)) {
            known = known.of.nodes().equals(latest.nodes()) ? new Layout(latest, known.grid) : layOut(latest);
            layout = known;
        }
        return known.grid;
    }

    private Layout layOut(Catalog of) {
        List<Catalog.Node> nodes = of.nodes();
        return new Layout(
                of, nodes.stream().filter(Catalog.Node::isActive).count() > aboveNodes ? new Grid(nodes) : null);
    }

    @Override
    public void listen(Channel channel, Receiver listener) {
        if (channel == Channel.APPLICATION) {
            receiver = listener;
        }
        network.listen(channel, listener);
    }

    @Override
    public void locate(int node, String address) {
        network.locate(node, address);
    }
}
