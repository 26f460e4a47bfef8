package io.landfall.replication.net;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Lets peers tell a node that its machine has gone back in time, which nothing on that machine can show.
///
/// Such a machine has lost its connections, so each peer calls it anew, and its hello repeats the furthest [LogMark]
/// that it has heard from there. See journal/bugs/memory-snapshot.md. Any thread may call.
///
/// Invariant: the judge has seen a hello's mark before any frame of that peer reaches a member.
final class LogReminders {
    private final Map<Integer, LogMark> ofPeers = new ConcurrentHashMap<>();

    /// This node's, by the peer that named it. Peers call while the log is still being replayed.
    private final Map<Integer, LogMark> own = new ConcurrentHashMap<>();

    private volatile Consumer<LogMark> judge = _ -> {};

    void remember(int peer, LogMark mark) {
        ofPeers.merge(peer, mark, (known, _) -> known.isBeyond(mark) ? known : mark);
    }

    @Nullable
    LogMark of(int peer) {
        return ofPeers.get(peer);
    }

    void remindedBy(int peer, LogMark mark) {
        own.put(peer, mark);
        judge.accept(mark);
    }

    void judgeBy(Consumer<LogMark> task) {
        judge = task;
        own.values().forEach(task);
    }
}
