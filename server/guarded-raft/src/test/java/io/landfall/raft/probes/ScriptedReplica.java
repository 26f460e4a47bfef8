package io.landfall.raft.probes;

import io.landfall.raft.FailureHandler;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/// A replica of a [ScriptedGroup]. Its state is the list of the writes that it has applied.
final class ScriptedReplica implements RaftNodeExecutor, Transport, StateMachine, FailureHandler {
    private static final String NO_OP = "no-op";

    final RaftNode raft;

    private final ScriptedGroup group;
    private List<Object> applied = new ArrayList<>();
    private boolean stopped;
    private boolean diskBroken;
    private boolean toldOfFailure;

    ScriptedReplica(ScriptedGroup group, RaftNode.RaftNodeBuilder builder) {
        this.group = group;
        raft = builder.setExecutor(this)
                .setTransport(this)
                .setStateMachine(this)
                .build();
    }

    List<Object> applied() {
        return Collections.unmodifiableList(applied);
    }

    int term() {
        return raft.getTerm().getTerm();
    }

    boolean leads() {
        return raft.getLocalEndpoint().equals(raft.getTerm().getLeaderEndpoint());
    }

    void stop() {
        stopped = true;
    }

    void breakDisk() {
        diskBroken = true;
    }

    boolean wasToldOfFailure() {
        return toldOfFailure;
    }

    @Override
    public void failed(Throwable failure) {
        toldOfFailure = true;
        group.errors.add(failure);
    }

    @Override
    public void execute(Runnable task) {
        schedule(task, 0, TimeUnit.MILLISECONDS);
    }

    @Override
    public void submit(Runnable task) {
        execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        group.time.after(unit.toMillis(delay), () -> {
            try {
                if (!stopped) {
                    task.run();
                }
            } catch (RuntimeException | AssertionError e) {
                group.errors.add(e);
            }
        });
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        group.transmit(raft, target, message);
    }

    @Override
    public boolean isReachable(RaftEndpoint target) {
        return true;
    }

    @Override
    public Object runOperation(long index, Object operation) {
        if (!operation.equals(NO_OP)) {
            applied.add(operation);
        }
        return index;
    }

    /// Two chunks, so that a transfer has a middle.
    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        chunks.accept(List.copyOf(applied));
        chunks.accept(List.of());
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        if (diskBroken) {
            throw new IllegalStateException("the disk is broken");
        }
        applied = new ArrayList<>((List<?>) chunks.getFirst());
    }

    @Override
    public Object getNewTermOperation() {
        return NO_OP;
    }
}
