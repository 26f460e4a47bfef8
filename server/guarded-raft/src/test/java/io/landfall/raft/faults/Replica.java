package io.landfall.raft.faults;

import io.landfall.raft.faults.History.State;
import io.landfall.raft.harness.Flaw;
import io.landfall.raft.harness.ModelDisk;
import io.landfall.raft.harness.Peer;
import io.landfall.raft.harness.VirtualTime;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/// One life of a replica, from start to crash. Its disk syncs in the background, under two rules:
///
/// 1. A message waits until all that the replica wrote before it is durable. A leader's AppendEntries need not.
/// 2. The leader's flush task, which counts its own log towards the quorum, runs only while no write is outstanding.
final class Replica implements RaftNodeExecutor, Transport, StateMachine {
    private record Waiter(long records, Runnable task) {}

    static final String READ = "read";
    private static final int SLOW_SYNC_MILLIS = 3_000;

    final RaftEndpoint self;
    final ModelDisk disk;
    final RaftNode raft;
    int writesInFlight;

    private final World world;
    private final Cluster cluster;
    private final VirtualTime time;
    private final Queue<Runnable> ready = new ArrayDeque<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private State state = State.EMPTY;
    private long pausedUntilMillis;
    private boolean syncing;
    private boolean slowDisk;
    private boolean stopped;

    @SuppressWarnings("FutureReturnValueIgnored") // A failure to start is logged, and that fails the run.
    Replica(World world, Cluster cluster, RaftEndpoint self, ModelDisk disk) {
        this.world = world;
        this.cluster = cluster;
        this.self = self;
        this.disk = disk;
        time = world.time();
        RaftNode.RaftNodeBuilder builder = RaftNode.newBuilder()
                .setGroupId(0)
                .setConfig(world.scenario().config())
                .setStore(disk)
                .setClock(time.clock())
                .setRandom(world.dice().random)
                .setRaftNodeReportListener(cluster::reported)
                .setExecutor(this)
                .setTransport(this)
                .setStateMachine(this);
        disk.recover()
                .map(world.host()::restore)
                .ifPresentOrElse(
                        builder::setRestoredState,
                        () -> builder.setLocalEndpoint(self)
                                .setInitialGroupMembers(
                                        Peer.first(world.scenario().voters())));
        raft = builder.build();
        raft.start();
    }

    State state() {
        return state;
    }

    boolean leads() {
        return !stopped && self.equals(raft.getTerm().getLeaderEndpoint());
    }

    boolean isStopped() {
        return stopped;
    }

    void stop() {
        stopped = true;
    }

    void pause(long millis) {
        pausedUntilMillis = time.nowMillis() + millis;
        time.after(millis, this::work);
    }

    void slowDownDisk(long millis) {
        slowDisk = true;
        time.after(millis, () -> slowDisk = false);
    }

    private void work() {
        while (!stopped && time.nowMillis() >= pausedUntilMillis && !ready.isEmpty()) {
            ready.remove().run();
            sync();
        }
    }

    private void sync() {
        if (syncing || disk.isDurable()) {
            return;
        }
        syncing = true;
        long records = disk.writtenRecords();
        int faultyMillis = slowDisk ? SLOW_SYNC_MILLIS : world.scenario().syncMillis();
        time.after(1L + world.dice().below(world.dice().isCalm() ? 2 : faultyMillis), () -> synced(records));
    }

    private void synced(long records) {
        if (stopped) {
            return;
        }
        syncing = false;
        disk.syncUntil(records);
        while (!waiters.isEmpty() && waiters.element().records <= records) {
            execute(waiters.remove().task);
        }
        sync();
    }

    @Override
    public void execute(Runnable task) {
        ready.add(task);
        time.after(0, this::work);
    }

    /// Rule 2. The flush task is the only one that MicroRaft submits.
    @Override
    public void submit(Runnable task) {
        execute(() -> {
            if (disk.isDurable() || world.host().has(Flaw.EARLY_FLUSH)) {
                task.run();
            } else {
                waiters.add(new Waiter(disk.writtenRecords(), () -> submit(task)));
            }
        });
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        time.after(unit.toMillis(delay), () -> execute(task));
    }

    /// Rule 1.
    @Override
    public void send(RaftEndpoint target, RaftMessage plain) {
        RaftMessage message = world.host().outbound(raft, target, plain);
        if (message instanceof AppendEntriesRequest
                || disk.isDurable()
                || world.host().has(Flaw.EARLY_MESSAGES)) {
            cluster.transmit(target, message);
        } else {
            waiters.add(new Waiter(disk.writtenRecords(), () -> cluster.transmit(target, message)));
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint target) {
        return true;
    }

    @Override
    public Object runOperation(long index, Object operation) {
        if (!operation.equals(READ)) {
            state = state.after(index, operation);
            world.history().applied(operation);
            world.history().reached(state);
        }
        return state;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        Collections.nCopies(world.scenario().chunksPerSnapshot(), state).forEach(chunks);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        state = (State) chunks.getFirst();
        chunks.forEach(chunk -> world.history().reached((State) chunk));
        world.history().count(Event.SNAPSHOT_LOAD);
    }

    @Override
    public Object getNewTermOperation() {
        return "no-op of term " + raft.getTerm().getTerm();
    }
}
