package io.landfall.raft.faults;

import io.landfall.raft.faults.History.State;
import io.landfall.raft.harness.Flaw;
import io.microraft.QueryPolicy;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.NotLeaderException;
import java.util.Optional;

/// Writes and reads through any replica that claims to lead, and tells the [History] every answer.
@SuppressWarnings("FutureReturnValueIgnored") // An unknown outcome promises nothing, so there is nothing to check.
final class Client {
    private final World world;
    private final Cluster cluster;
    private final History history;
    private long nextValue;

    Client(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        history = world.history();
    }

    void write() {
        Replica replica = cluster.anyLeader();
        if (replica.writesInFlight == world.scenario().window()) {
            return;
        }
        replica.writesInFlight++;
        long value = nextValue++;
        long shown = history.highestShown();
        replica.raft.<State>replicate(value).whenComplete((answer, failure) -> {
            replica.writesInFlight--;
            if (answer != null) {
                history.acknowledged(shown, answer.getResult());
            } else if (failure instanceof NotLeaderException || failure instanceof CannotReplicateException) {
                history.refused(value);
            }
        });
    }

    void read() {
        long shown = history.highestShown();
        QueryPolicy policy = world.host().has(Flaw.LEASE_READS) ? QueryPolicy.LEADER_LEASE : QueryPolicy.LINEARIZABLE;
        cluster.anyLeader()
                .raft
                .<State>query(Replica.READ, policy, Optional.empty(), Optional.empty())
                .thenAccept(answer -> history.read(shown, answer.getResult()));
    }
}
