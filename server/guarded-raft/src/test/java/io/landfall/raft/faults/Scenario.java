package io.landfall.raft.faults;

import io.microraft.RaftConfig;

/// The settings of one run, and how strong each of its faults is.
///
/// @param window the most writes that a client keeps in flight at one replica
/// @param ambush the probability that a fault strikes just as a role, membership or snapshot changes
record Scenario(
        int voters,
        int window,
        int latencyMillis,
        int syncMillis,
        double loss,
        double duplication,
        double longDelay,
        double ambush,
        int chunksPerSnapshot,
        RaftConfig config) {

    static Scenario draw(Dice dice) {
        int voters = dice.oneOf(3, 5, 5, 5);
        int window = dice.oneOf(1, 4, 30);
        int latencyMillis = dice.oneOf(2, 10, 80);
        int syncMillis = dice.oneOf(2, 20, 150);
        double loss = dice.oneOf(0.0, 0.01, 0.05, 0.2);
        double duplication = dice.oneOf(0.0, 0.02, 0.2);
        double longDelay = dice.oneOf(0.0, 0.005, 0.05);
        double ambush = dice.oneOf(0.0, 0.3, 0.8);
        int chunksPerSnapshot = dice.oneOf(1, 1, 3);
        RaftConfig config = RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(dice.oneOf(2, 2, 5))
                .setLeaderElectionTimeoutMillis(dice.oneOf(300, 1_000))
                .setCommitCountToTakeSnapshot(dice.oneOf(5, 20, 100, 1_000))
                .setMaxPendingLogEntryCount(window * dice.oneOf(1, 10))
                .setAppendEntriesRequestBatchSize(dice.oneOf(1, 5, 100))
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
        return new Scenario(
                voters,
                window,
                latencyMillis,
                syncMillis,
                loss,
                duplication,
                longDelay,
                ambush,
                chunksPerSnapshot,
                config);
    }
}
