package io.landfall.raft.probes;

import static io.microraft.MembershipChangeMode.ADD_LEARNER;
import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static java.util.Objects.requireNonNull;

import io.landfall.raft.harness.Host;
import io.landfall.raft.harness.Peer;
import io.landfall.raft.harness.SwallowedErrors;
import io.landfall.raft.harness.VirtualTime;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.message.RaftMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// One Raft group in virtual time, for a probe to steer step by step. Replica 0 leads at the start.
/// A message takes 1 ms, and is lost if it would cross a partition.
final class ScriptedGroup {
    /// @param startGapMillis with none, the replicas' timers fire together and their votes split
    record Settings(Host host, int voters, int snapshotEvery, long startGapMillis) {
        static final Settings DEFAULT = new Settings(Host.SOUND, 5, 50_000, 170);

        Settings withHost(Host host) {
            return new Settings(host, voters, snapshotEvery, startGapMillis);
        }

        Settings withVoters(int voters) {
            return new Settings(host, voters, snapshotEvery, startGapMillis);
        }

        Settings withSnapshotEvery(int snapshotEvery) {
            return new Settings(host, voters, snapshotEvery, startGapMillis);
        }

        Settings startingTogether() {
            return new Settings(host, voters, snapshotEvery, 0);
        }
    }

    static final long PATIENCE_MILLIS = 60_000;

    final VirtualTime time = new VirtualTime();
    /// The exceptions that MicroRaft logged or threw to its executor.
    final List<Throwable> errors = new ArrayList<>();

    private final Settings settings;
    private final Random random = new Random(1);
    private final Map<RaftEndpoint, ScriptedReplica> replicas = new HashMap<>();
    private final Map<RaftEndpoint, Integer> sides = new HashMap<>();
    private Predicate<RaftMessage> lost = _ -> false;

    ScriptedGroup(Settings settings) {
        this.settings = settings;
        SwallowedErrors.watch(errors::add);
        for (int index = 0; index < settings.voters; index++) {
            startEmpty(index);
            run(settings.startGapMillis);
        }
        int first = awaitLeader(IntStream.range(0, settings.voters).boxed().toList())
                .orElseThrow();
        run(2_000);
        await(raft(first).transferLeadership(new Peer(0)));
        run(2_000);
        if (!replica(0).leads()) {
            throw new IllegalStateException("replica 0 did not take the lead");
        }
    }

    ScriptedReplica replica(int index) {
        return requireNonNull(replicas.get(new Peer(index)));
    }

    RaftNode raft(int index) {
        return replica(index).raft;
    }

    /// Starts a replica with no state, in place of any that had this index.
    void startEmpty(int index) {
        start(
                index,
                RaftNode.newBuilder()
                        .setLocalEndpoint(new Peer(index))
                        .setInitialGroupMembers(Peer.first(settings.voters)));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure to start is logged, and so is among the errors.
    void start(int index, RaftNode.RaftNodeBuilder builder) {
        RaftConfig config = RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(5)
                .setCommitCountToTakeSnapshot(settings.snapshotEvery)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
        ScriptedReplica replica = new ScriptedReplica(
                this,
                builder.setGroupId(0).setConfig(config).setClock(time.clock()).setRandom(random));
        ScriptedReplica previous = replicas.put(new Peer(index), replica);
        if (previous != null) {
            previous.stop();
        }
        replica.raft.start();
    }

    /// Cuts the given replicas off from all the others, in place of any earlier partition.
    void isolate(int... indices) {
        heal();
        Arrays.stream(indices).forEach(index -> sides.put(new Peer(index), -1));
    }

    void isolateEveryone() {
        replicas.keySet().forEach(peer -> sides.put(peer, ((Peer) peer).index()));
    }

    void heal() {
        sides.clear();
    }

    /// Waits for the next message of a type, and takes it off the network. [#deliver] can put it back later.
    RaftMessage intercept(Class<? extends RaftMessage> type) {
        List<RaftMessage> caught = new ArrayList<>();
        lost = message -> type.isInstance(message) && caught.add(message);
        time.runUntil(PATIENCE_MILLIS, () -> !caught.isEmpty());
        lost = _ -> false;
        return caught.getFirst();
    }

    void deliver(int receiver, RaftMessage message) {
        settings.host.deliver(raft(receiver), message);
    }

    void transmit(RaftNode sender, RaftEndpoint target, RaftMessage plain) {
        RaftMessage message = settings.host.outbound(sender, target, plain);
        time.after(1, () -> {
            boolean connected = sides.getOrDefault(target, 0).equals(sides.getOrDefault(message.getSender(), 0));
            if (replicas.containsKey(target) && connected && !lost.test(message)) {
                deliver(((Peer) target).index(), message);
            }
        });
    }

    void run(long millis) {
        time.run(millis);
    }

    Optional<Integer> awaitLeader(List<Integer> among) {
        time.runUntil(
                PATIENCE_MILLIS,
                () -> among.stream().anyMatch(index -> replica(index).leads()));
        return among.stream().filter(index -> replica(index).leads()).findFirst();
    }

    /// Returns whether the future succeeded.
    boolean await(CompletableFuture<?> future) {
        return time.runUntil(PATIENCE_MILLIS, future::isDone) && !future.isCompletedExceptionally();
    }

    /// Returns whether the write was acknowledged.
    boolean write(int leader, Object operation) {
        return await(raft(leader).replicate(operation));
    }

    /// Commits this many writes through replica 0, one after another.
    void writeMany(int count) {
        for (int i = 0; i < count; i++) {
            if (!write(0, i)) {
                throw new IllegalStateException("replica 0 failed a write");
            }
        }
    }

    /// Asks replica 0 for a membership change.
    CompletableFuture<?> change(int index, MembershipChangeMode mode) {
        return raft(0).changeMembership(
                        new Peer(index), mode, raft(0).getCommittedMembers().getLogIndex());
    }

    void addLearner(int index) {
        startEmpty(index);
        await(change(index, ADD_LEARNER));
        run(2_000);
    }

    void addVoter(int index) {
        addLearner(index);
        await(change(index, ADD_OR_PROMOTE_TO_FOLLOWER));
        run(2_000);
    }
}
