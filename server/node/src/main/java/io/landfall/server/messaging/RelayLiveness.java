package io.landfall.server.messaging;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// Which of the [Relay]'s next stops can pass a message on. A node that can be called may be unable to call, so a sound
/// link to it proves nothing. A stop that is in use is therefore pinged, and it answers as it would pass a message on:
/// over a connection of its own. Any thread may call.
final class RelayLiveness {
    private static final byte PING = 0;
    private static final byte PONG = 1;

    /// Between two pings, and also how long an answer may take.
    private static final long PERIOD_NANOS = SECONDS.toNanos(1);

    /// Two loops may race on these, which at worst sends a ping too many or passes over a sound stop until the next.
    private static final class Neighbour {
        volatile long pingedNanos;
        volatile long owesSinceNanos;
        volatile boolean owesAnswer;

        Neighbour(long pingedNanos) {
            this.pingedNanos = pingedNanos;
        }
    }

    private final Network network;
    private final Map<Integer, Neighbour> byNode = new ConcurrentHashMap<>();

    RelayLiveness(Network network) {
        this.network = network;
    }

    boolean passesOn(Loop loop, int node, int key) {
        if (!network.isAnswering(loop, node)) {
            return false;
        }
        long now = loop.nanoTime();
        Neighbour stop = byNode.get(node);
        if (stop == null) {
            stop = byNode.computeIfAbsent(node, _ -> new Neighbour(now - PERIOD_NANOS));
        }
        if (now - stop.pingedNanos >= PERIOD_NANOS) {
            stop.pingedNanos = now;
            if (!stop.owesAnswer) {
                stop.owesSinceNanos = now;
                stop.owesAnswer = true;
            }
            send(loop, node, key, PING);
        }
        return !stop.owesAnswer || now - stop.owesSinceNanos < PERIOD_NANOS;
    }

    /// Call with every relayed frame. Any of them is as good as an answer, which may be waiting behind it.
    void heard(Loop loop, int node, int key, ByteBuf frame) {
        Neighbour stop = byNode.get(node);
        if (stop != null && stop.owesAnswer) {
            stop.owesAnswer = false;
        }
        if (frame.readableBytes() == 1 && frame.readByte() == PING) {
            send(loop, node, key, PONG);
        }
    }

    private void send(Loop loop, int node, int key, byte kind) {
        network.send(loop, node, Network.Channel.RELAYED, key, frame -> frame.writeByte(kind));
    }
}
