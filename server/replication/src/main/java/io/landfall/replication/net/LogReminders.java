package io.landfall.replication.net;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// Lets peers tell a node that its machine has gone back in time, which nothing on that machine can show.
///
/// Such a machine has lost its connections, so each peer calls it anew, and its hello repeats the furthest [LogMark]
/// that it has heard from there. See journal/bugs/memory-snapshot.md. Any thread may call.
///
/// Invariant: the judge has seen a hello's mark before any frame of that peer reaches a member.
///
/// Invariant: this process tells a peer no mark before that peer's first hello. So the mark in that hello is an
/// earlier process's, and none of this one has taken its place.
final class LogReminders {
    private final Map<Integer, LogMark> ofPeers = new ConcurrentHashMap<>();

    /// This node's, by the peer that named it. Peers call while the log is still being replayed.
    private final Map<Integer, LogMark> own = new ConcurrentHashMap<>();

    private final Set<Integer> greeters = ConcurrentHashMap.newKeySet();

    private volatile LogMark.Judge judge = (_, _) -> {};

    void remember(int peer, LogMark mark) {
        ofPeers.merge(peer, mark, (known, _) -> known.isBeyond(mark) ? known : mark);
    }

    @Nullable
    LogMark of(int peer) {
        return ofPeers.get(peer);
    }

    /// Call for every hello that is admitted, also if it has no mark.
    void remindedBy(int peer, @Nullable LogMark mark) {
        if (mark != null) {
            own.put(peer, mark);
            judge.judge(mark, !greeters.contains(peer));
        }
        greeters.add(peer);
    }

    boolean mayTell(int peer) {
        return greeters.contains(peer);
    }

    /// Call before this process has told any mark.
    void judgeBy(LogMark.Judge task) {
        judge = task;
        own.values().forEach(mark -> task.judge(mark, true));
    }
}
