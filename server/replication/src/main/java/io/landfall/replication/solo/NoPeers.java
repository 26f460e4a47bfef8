package io.landfall.replication.solo;

import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/// The network of a node that is alone and has one loop, whose messages to itself never become bytes. It opens no port.
public final class NoPeers implements Network {
    @Override
    public void send(Loop from, int toNode, Channel channel, int key, Consumer<ByteBuf> writer) {
        throw new IllegalStateException("a message for node " + toNode + " has left the only loop of the only node");
    }

    @Override
    public void listen(Channel channel, Receiver receiver) {}

    @Override
    public void locate(int node, String address) {}
}
