package io.landfall.replication.net;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/// What a node has sent to its peers. Messages for each frame show how well they batch. Any thread may call.
final class TrafficCounters {
    final LongAdder connectionsOpened = new LongAdder();
    final LongAdder connectionsClosed = new LongAdder();
    final LongAdder messages = new LongAdder();
    final LongAdder frames = new LongAdder();

    Map<String, Long> byName() {
        return Map.of(
                "peer_connections_opened", connectionsOpened.sum(),
                "peer_connections_closed", connectionsClosed.sum(),
                "peer_messages", messages.sum(),
                "peer_frames", frames.sum());
    }
}
