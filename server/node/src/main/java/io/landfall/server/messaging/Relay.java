package io.landfall.server.messaging;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import io.landfall.server.common.RelaySettings;
import io.landfall.server.messaging.RelayGrid.Stop;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Carries the protocol's messages through the [RelayGrid] while the [RelayDemand] of either end calls for it. Every
/// coordinator talks to every
/// collection, so in a large and busy cluster each message would otherwise have a packet to itself.
///
/// A stop that does not answer, or cannot send, is passed over, and each hop leaves a message fewer stops. So nodes
/// need not agree on the grid, and a failure on the way only loses messages, which their senders repeat.
///
/// A stop that reaches none of the later ones cannot tell whether they are dead or its own links are broken. So it also
/// returns the message to the node before it, which sends it straight to the destination.
public final class Relay implements Network {
    private static final Stop[] STOPS = Stop.values();

    /// In place of a next stop: the message has come back, and may go only to its destination.
    private static final int RETURNED = STOPS.length + 1;

    private static final List<Channel> CARRIED = List.of(Channel.APPLICATION, Channel.DETOUR);

    /// Added to a message's channel.
    private static final int SENDER_NEEDS_RELAY = 0x80;

    /// A layout looks at every group, and the catalog may change for each in turn.
    private static final long LAYOUT_LASTS_NANOS = SECONDS.toNanos(1);

    private record Journey(int from, int to, Channel channel, boolean senderNeedsRelay) {}

    /// @param grid null in a cluster that is too small for one
    private record Layout(
            Catalog of, long madeNanos, @Nullable RelayGrid grid) {}

    private final int self;
    private final Network network;
    private final Supplier<Catalog> catalog;
    private final int aboveNodes;
    private final RelayLiveness neighbours;
    private final RelayDemand demand;
    private volatile @Nullable Layout layout;
    private final Map<Channel, Receiver> receivers = new ConcurrentHashMap<>();

    /// Passes other nodes' messages on from now, even before this node has started.
    public Relay(int self, Network network, Supplier<Catalog> catalog, RelaySettings settings) {
        this.self = self;
        this.network = network;
        this.catalog = catalog;
        this.aboveNodes = settings.aboveNodes();
        demand = new RelayDemand(settings.aboveWrites());
        neighbours = new RelayLiveness(network);
        network.listen(Channel.RELAYED, this::arrived);
    }

    @Override
    public void send(Loop loop, int toNode, Channel channel, int key, Consumer<ByteBuf> writer) {
        if (toNode != self && toNode >= 0 && CARRIED.contains(channel) && grid(loop) != null) {
            long now = loop.nanoTime();
            boolean needsRelay = demand.countAndJudge(toNode, now);
            if (needsRelay || demand.isNeededBy(toNode, now)) {
                var _ = passOn(
                        loop, new Journey(self, toNode, channel, needsRelay), Stop.FIRST_PORTER.ordinal(), key, writer);
                return;
            }
        }
        network.send(loop, toNode, channel, key, writer);
    }

    @Override
    public int maxMessageBytes() {
        return network.maxMessageBytes();
    }

    /// ```
    /// relayed = from:4 to:4 channel:1 nextStop:1 bytes | ping or pong:1
    /// ```
    private void arrived(Loop loop, int neighbour, int key, ByteBuf message) {
        neighbours.heard(loop, neighbour, key, message);
        if (message.readableBytes() < 2 * Integer.BYTES + 2) {
            return;
        }
        int from = message.readInt();
        int to = message.readInt();
        int marked = message.readUnsignedByte();
        int channel = marked & ~SENDER_NEEDS_RELAY;
        int nextStop = message.readUnsignedByte();
        if (from < 0 || to < 0 || channel >= CARRIED.size()) {
            return;
        }
        Receiver own = receivers.get(CARRIED.get(channel));
        if (to == self) {
            if (marked != channel) {
                demand.heardNeedOf(from, loop.nanoTime());
            }
            if (own != null) {
                own.receive(loop, from, key, message);
            }
            return;
        }
        Journey journey = new Journey(from, to, CARRIED.get(channel), marked != channel);
        Consumer<ByteBuf> writer = frame -> frame.writeBytes(message, message.readerIndex(), message.readableBytes());
        if (nextStop == RETURNED) {
            carry(loop, to, journey, STOPS.length, key, writer);
        } else if (nextStop < STOPS.length && !passOn(loop, journey, nextStop, key, writer)) {
            carry(loop, neighbour, journey, RETURNED, key, writer);
        }
    }

    /// Returns false if no later stop answers. The message is then sent to its destination all the same.
    private boolean passOn(Loop loop, Journey journey, int firstStop, int key, Consumer<ByteBuf> writer) {
        int from = journey.from;
        int to = journey.to;
        RelayGrid grid = grid(loop);
        for (int stop = firstStop; stop < STOPS.length; stop++) {
            int node = grid == null ? to : grid.nodeAt(STOPS[stop], from, to);
            if (node == self) {
                continue;
            }
            if (node == to ? network.isAnswering(loop, node) : neighbours.passesOn(loop, node, key)) {
                carry(loop, node, journey, stop + 1, key, writer);
                return true;
            }
            int first = grid == null ? self : grid.nodeAt(Stop.FIRST_PORTER, from, to);
            if (STOPS[stop] == Stop.LAST_PORTER
                    && first != self
                    && from != self
                    && neighbours.passesOn(loop, first, key)) {
                // The fault may lie only between this hub and that machine, so the first porter tries from there.
                carry(loop, first, journey, Stop.DESTINATION.ordinal(), key, writer);
                return true;
            }
        }
        carry(loop, to, journey, STOPS.length, key, writer);
        return false;
    }

    private void carry(Loop loop, int via, Journey journey, int nextStop, int key, Consumer<ByteBuf> writer) {
        network.send(
                loop,
                via,
                Channel.RELAYED,
                key,
                frame -> writer.accept(frame.writeInt(journey.from)
                        .writeInt(journey.to)
                        .writeByte(
                                CARRIED.indexOf(journey.channel) | (journey.senderNeedsRelay ? SENDER_NEEDS_RELAY : 0))
                        .writeByte(nextStop)));
    }

    private @Nullable RelayGrid grid(Loop loop) {
        Layout known = layout;
        Catalog latest = catalog.get();
        if (known == null || (!known.of.equals(latest) && loop.nanoTime() - known.madeNanos >= LAYOUT_LASTS_NANOS)) {
            known = new Layout(latest, loop.nanoTime(), layOut(latest));
            layout = known;
        }
        return known.grid;
    }

    private @Nullable RelayGrid layOut(Catalog of) {
        if (of.nodes().stream().filter(Catalog.Node::isActive).count() <= aboveNodes) {
            return null;
        }
        BitSet leaders = new BitSet();
        of.groups().stream()
                .mapToInt(Catalog.Group::home)
                .filter(home -> home >= 0)
                .forEach(leaders::set);
        return new RelayGrid(of.nodes(), leaders);
    }

    @Override
    public void listen(Channel channel, Receiver listener) {
        receivers.put(channel, listener);
        network.listen(channel, listener);
    }

    @Override
    public void locate(int node, String address) {
        network.locate(node, address);
    }
}
