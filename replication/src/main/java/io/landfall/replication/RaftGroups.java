package io.landfall.replication;

import io.landfall.replication.log.SharedLog;
import io.landfall.replication.loop.Loop;
import io.landfall.replication.net.Network;
import java.util.List;
import java.util.random.RandomGenerator;

/// MicroRaft groups on shared loops, one shared log and one network.
public abstract class RaftGroups implements Groups {
    /// Replays the log and starts the members found in it.
    public static RaftGroups start(
            int self,
            List<Loop> loops,
            Network network,
            SharedLog log,
            StateStore store,
            StateMachine.Factory machines,
            RaftSettings settings,
            RandomGenerator random) {
        throw new UnsupportedOperationException("not written yet");
    }
}
