package io.landfall.replication.member;

import io.landfall.replication.RaftSettings;
import io.landfall.replication.StateMachine;
import io.landfall.replication.StateStore;
import io.landfall.replication.health.HealthMonitor;
import io.landfall.replication.log.SharedLog;
import io.landfall.replication.net.Network;

/// What all the members on one node share.
public record RaftServices(
        int self,
        NodeIncarnation run,
        Network network,
        SharedLog log,
        StateStore store,
        StateMachine.Factory machines,
        RaftSettings settings,
        SnapshotRateLimiter snapshotRate,
        WritePause writePause,
        DiskMonitor disk,
        HealthMonitor health,
        GroupChangeLog changes,
        UnappliedEntries unapplied,
        RaftCounters counters) {}
