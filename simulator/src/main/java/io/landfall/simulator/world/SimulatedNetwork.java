package io.landfall.simulator.world;

import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/// One process's end of the [Wires]. Like the real network, it sends a turn's messages when the turn ends.
final class SimulatedNetwork implements Network {
    record Message(Channel channel, int key, byte[] bytes) {}

    private final Wires wires;
    private final int self;
    private final List<SimulatedLoop> loops;
    private final Map<Channel, Receiver> receivers = new EnumMap<>(Channel.class);
    /// For each loop, this turn's messages by destination.
    private final List<Map<Integer, List<Message>>> unsent = new ArrayList<>();

    private final ByteBuf scratch = Unpooled.buffer();
    private boolean closed;

    SimulatedNetwork(Wires wires, int self, List<SimulatedLoop> loops) {
        this.wires = wires;
        this.self = self;
        this.loops = loops;
        loops.forEach(_ -> unsent.add(new LinkedHashMap<>()));
    }

    @Override
    public void send(Loop from, int toNode, Channel channel, int key, Consumer<ByteBuf> writer) {
        if (closed) {
            return;
        }
        writer.accept(scratch.clear());
        Map<Integer, List<Message>> frames = unsent.get(from.index());
        if (frames.isEmpty()) {
            loops.get(from.index()).atTurnEnd(() -> {
                frames.forEach((to, frame) -> wires.carry(self, to, frame));
                frames.clear();
            });
        }
        frames.computeIfAbsent(toNode, _ -> new ArrayList<>())
                .add(new Message(channel, key, ByteBufUtil.getBytes(scratch)));
    }

    @Override
    public boolean isAnswering(Loop from, int node) {
        return wires.join(self, node);
    }

    @Override
    public void listen(Channel channel, Receiver receiver) {
        receivers.put(channel, receiver);
    }

    @Override
    public void locate(int node, String address) {}

    void receive(int fromNode, Message message) {
        Loop loop = loops.get(Math.floorMod(message.key, loops.size()));
        loop.execute(() -> {
            Receiver receiver = receivers.get(message.channel);
            if (receiver != null) {
                ByteBuf buffer = Unpooled.wrappedBuffer(message.bytes);
                receiver.receive(loop, fromNode, message.key, buffer);
                buffer.release(); // so that a receiver that keeps it fails
            }
        });
    }

    void disconnected(int node) {
        loops.getLast().execute(() -> receivers.values().forEach(receiver -> receiver.disconnected(node)));
    }

    void close() {
        closed = true;
    }
}
