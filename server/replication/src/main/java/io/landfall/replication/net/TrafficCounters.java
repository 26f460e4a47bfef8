package io.landfall.replication.net;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/// What a node has sent to its peers. Messages for each write show how well they batch. Any thread may call.
final class TrafficCounters {
    /// One loop's messages, by channel. Only that loop adds.
    static final class Messages {
        private final AtomicLongArray byChannel = new AtomicLongArray(Network.Channel.values().length);

        void add(Network.Channel channel) {
            byChannel.setOpaque(channel.number(), byChannel.getPlain(channel.number()) + 1);
        }
    }

    final LongAdder connectionsOpened = new LongAdder();
    final LongAdder connectionsClosed = new LongAdder();
    final LongAdder connectionsShared = new LongAdder();
    final LongAdder frames = new LongAdder();
    final LongAdder writes = new LongAdder();
    final List<Messages> byLoop;

    TrafficCounters(int loops) {
        byLoop = Stream.generate(Messages::new).limit(loops).toList();
    }

    Map<String, Long> byName() {
        Map<String, Long> counts = new TreeMap<>(Map.of(
                "peer_connections_opened",
                connectionsOpened.sum(),
                "peer_connections_closed",
                connectionsClosed.sum(),
                "peer_connections_shared",
                connectionsShared.sum(),
                "peer_frames",
                frames.sum(),
                "peer_writes",
                writes.sum()));
        for (Messages messages : byLoop) {
            for (Network.Channel channel : Network.Channel.values()) {
                long count = messages.byChannel.getOpaque(channel.number());
                counts.merge("peer_messages", count, Long::sum);
                counts.merge("peer_messages_" + channel.name().toLowerCase(Locale.ROOT), count, Long::sum);
            }
        }
        return counts;
    }
}
