package io.landfall.replication.member;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Finds a successor for a leader whose [SlowStoreDetector] is slow. It tells its voters at each heartbeat how slow,
/// and those answer whose disks are far faster. So if all are about as slow, or messages are lost, the leader stays.
final class SlowLeader {
    private static final int BEATS_BEFORE_SUCCEEDING = 3;

    private final RaftMember member;
    private final RaftWorker worker;
    private final ProgressTracker followers;
    /// When each voter last said that it is far faster.
    private final Map<Integer, Long> fasterAt = new TreeMap<>();

    /// When each voter last said that it is slow too.
    private final Map<Integer, Long> slowAt = new TreeMap<>();

    SlowLeader(RaftMember member, ProgressTracker followers) {
        this.member = member;
        this.followers = followers;
        worker = member.worker();
    }

    /// Call at each heartbeat.
    void askIfSlow(Configuration members) {
        if (worker.storePace().isSlow()) {
            ControlMessage slow = new ControlMessage.Slow(worker.storePace().meanWait());
            members.voters().stream()
                    .filter(voter -> voter != worker.self())
                    .forEach(voter -> member.send(voter, slow));
        }
    }

    void heardFaster(int voter) {
        fasterAt.put(voter, worker.now());
    }

    void heardSlow(int voter) {
        slowAt.put(voter, worker.now());
    }

    boolean isSlow(int voter) {
        return isRecent(slowAt.get(voter));
    }

    /// There is none if most voters are slow, since the group would then be slow under any leader.
    Optional<Integer> successor(Configuration members) {
        List<Integer> others = members.voters().stream()
                .filter(voter -> voter != worker.self() && !isSlow(voter))
                .toList();
        if (!worker.storePace().isSlow() || others.size() <= members.voters().size() / 2) {
            return Optional.empty();
        }
        List<Integer> faster = others.stream()
                .filter(voter -> isRecent(fasterAt.get(voter)))
                .filter(voter ->
                        followers.goodBeats(voter) >= BEATS_BEFORE_SUCCEEDING || followers.followsFromAfar(voter))
                .toList();
        return followers.fittest(faster, member.group());
    }

    private boolean isRecent(@Nullable Long at) {
        return at != null && worker.now() - at < TimeoutTicks.QUORUM_TIMEOUT;
    }
}
