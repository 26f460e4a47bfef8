package io.landfall.simulator.world;

import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.NettyNetwork.Invitations;
import io.landfall.replication.net.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// One process's end of the [Wires]. Like the real network, it sends a turn's messages when the turn ends.
///
/// A process with an address reaches only the nodes that it has located, each over a [Connection] that opens with a
/// hello. One without, as in the tests of replication alone, finds node N at site N.
public final class SimulatedNetwork implements Network {
    record Message(int toNode, int fromLoop, Channel channel, int key, byte[] bytes) {}

    enum Reply {
        WELCOME,
        NO_IDENTITY,
        REFUSED
    }

    private static final int NOBODY = -1;

    private final World world;
    private final SimulatedProcess process;
    private final int site;
    private final @Nullable String address;
    private final List<SimulatedLoop> loops;
    private final Map<Channel, Receiver> receivers = new EnumMap<>(Channel.class);
    private final Map<Integer, String> addresses = new HashMap<>();
    /// For each loop, this turn's messages by destination.
    private final List<Map<Integer, List<Message>>> unsent = new ArrayList<>();
    /// For each loop, by peer.
    private final List<Map<Integer, Connection>> connections = new ArrayList<>();

    private final ByteBuf scratch = Unpooled.buffer();
    private Invitations invitations = (_, _, _) -> {};
    private String cluster = "";
    private byte[] introduction = new byte[0];
    private int self;
    private boolean closed;

    SimulatedNetwork(
            World world, SimulatedProcess process, int site, @Nullable String address, List<SimulatedLoop> loops) {
        this.world = world;
        this.process = process;
        this.site = site;
        this.address = address;
        this.loops = loops;
        self = address == null ? site : NOBODY;
        for (int loop = 0; loop < loops.size(); loop++) {
            unsent.add(new LinkedHashMap<>());
            connections.add(new HashMap<>());
        }
    }

    public void whenInvited(Invitations listener) {
        invitations = listener;
    }

    /// Until this is called nothing is sent or received.
    public void identify(String cluster, int node, byte[] introduction) {
        this.cluster = cluster;
        this.self = node;
        this.introduction = introduction;
    }

    @Override
    public void send(Loop from, int toNode, Channel channel, int key, Consumer<ByteBuf> writer) {
        if (closed || self == NOBODY || toNode < 0) {
            return;
        }
        writer.accept(scratch.clear());
        Map<Integer, List<Message>> frames = unsent.get(from.index());
        if (frames.isEmpty()) {
            loops.get(from.index()).atTurnEnd(() -> {
                frames.forEach((to, frame) -> carry(from, to, frame));
                frames.clear();
            });
        }
        frames.computeIfAbsent(toNode, _ -> new ArrayList<>())
                .add(new Message(toNode, from.index(), channel, key, ByteBufUtil.getBytes(scratch)));
    }

    private void carry(Loop from, int toNode, List<Message> frame) {
        if (toNode == self) {
            frame.forEach(message -> loopFor(message).execute(() -> handle(self, message)));
        } else if (address != null) {
            connection(from, toNode).carry(frame);
        } else {
            Machine machine = world.wires().at(toNode);
            if (machine != null) {
                world.wires().carry(this, machine, frame);
            }
        }
    }

    @Override
    public boolean isAnswering(Loop from, int node) {
        if (address != null) {
            return node == self || connection(from, node).isAnswering();
        }
        Machine machine = world.wires().at(node);
        return machine != null && machine.isUp() && world.wires().isOpenBothWays(site, node);
    }

    private Connection connection(Loop from, int peer) {
        return connections.get(from.index()).computeIfAbsent(peer, _ -> new Connection(world, process, peer));
    }

    @Override
    public void listen(Channel channel, Receiver receiver) {
        receivers.put(channel, receiver);
    }

    @Override
    public void locate(int node, String address) {
        addresses.put(node, address);
    }

    int self() {
        return self;
    }

    int site() {
        return site;
    }

    @Nullable
    Machine machineOf(int node) {
        return world.wires().at(addresses.get(node));
    }

    /// Answers the hello of a peer that expects this process to be that node.
    Reply admit(SimulatedNetwork peer, int expected, boolean introduced) {
        if (self == NOBODY && introduced) {
            invitations.invited(peer.cluster, expected, peer.introduction);
        }
        if (self == NOBODY) {
            return Reply.NO_IDENTITY;
        }
        if (!cluster.equals(peer.cluster) || self != expected || self == peer.self || peer.address == null) {
            return Reply.REFUSED;
        }
        locate(peer.self, peer.address);
        return Reply.WELCOME;
    }

    /// A connection is read by the loop that matches its sender's, which hands other loops their messages as tasks.
    void receive(int fromNode, Message message) {
        if (message.toNode != self) {
            return;
        }
        SimulatedLoop loop = loopFor(message);
        if (loop.index() == message.fromLoop % loops.size()) {
            loop.readFromSocket(() -> handle(fromNode, message));
        } else {
            loop.execute(() -> handle(fromNode, message));
        }
    }

    private SimulatedLoop loopFor(Message message) {
        return loops.get(Math.floorMod(message.key, loops.size()));
    }

    private void handle(int fromNode, Message message) {
        Receiver receiver = receivers.get(message.channel);
        if (receiver != null) {
            ByteBuf buffer = Unpooled.wrappedBuffer(message.bytes);
            receiver.receive(loopFor(message), fromNode, message.key, buffer);
            buffer.release(); // so that a receiver that keeps it fails
        }
    }

    void disconnected(int node) {
        if (!closed) {
            world.pick(loops).execute(() -> receivers.values().forEach(receiver -> receiver.disconnected(node)));
        }
    }

    void close() {
        closed = true;
    }
}
