package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.require;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.MemoryAccount;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.core.runtime.RecentRows;
import io.landfall.core.runtime.Replica;
import io.landfall.core.runtime.SpareBuffers;
import org.jspecify.annotations.Nullable;

/// A real replica, and the node around it.
final class Member implements GroupContext {
    final int node;
    final Budget budget = new Budget();
    final Store store;
    final Replica replica;

    @Nullable
    Leadership leadership;

    boolean isDead;
    long storeIsBehindUntilNanos;

    private final Scene scene;
    private final Group group;
    private final RecentRows recentRows;
    private final SpareBuffers spareBuffers = new SpareBuffers(1 << 16);
    private final long clockOffsetNanos;

    Member(Scene scene, Group group, int node, Tables tables) {
        this.scene = scene;
        this.group = group;
        this.node = node;
        recentRows = new RecentRows(scene.mix.limits().cacheBytes());
        clockOffsetNanos = scene.dice.below(1L << 50);
        store = new Store(scene, this, tables);
        replica = group.isCollection()
                ? new CollectionReplica(this, tables)
                : new LedgerReplica(this, tables, Coordinator::new);
    }

    void catchUp() {
        while (replica.appliedIndex() < group.log.size()) {
            Group.Logged next = group.log.get((int) replica.appliedIndex());
            replica.apply(replica.appliedIndex() + 1, next.term(), next.entry());
        }
    }

    /// A leader ends its term before it applies an entry of a later one.
    void catchUpUnlessDeposed() {
        if (leadership == null || !leadership.isDeposed) {
            catchUp();
        }
    }

    void endLeadership() {
        if (leadership != null) {
            leadership.end();
        }
    }

    boolean owesAnAnswerTo(ReplyAddress asker) {
        return leadership != null && leadership.requests.containsKey(asker);
    }

    @Override
    public int group() {
        return group.id;
    }

    @Override
    public ProtocolSettings settings() {
        ProtocolSettings usual = ProtocolSettings.defaults();
        return new ProtocolSettings(
                scene.mix.shape().roundsInFlight(), usual.turn(), usual.patience(), usual.convoys());
    }

    @Override
    public GroupRows rows() {
        return store;
    }

    @Override
    public RecentRows recentRows() {
        return recentRows;
    }

    @Override
    public SpareBuffers spareBuffers() {
        return spareBuffers;
    }

    @Override
    public MemoryAccount memory() {
        return budget;
    }

    @Override
    public long nanoTime() {
        return clockOffsetNanos + scene.nowNanos();
    }

    @Override
    public long wallMillis() {
        return scene.wallMillis();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        scene.after(delayNanos, () -> {
            if (!isDead) {
                task.run();
            }
        });
    }

    @Override
    public void soon(Runnable task) {
        schedule(scene.dice.below(50_000), task);
    }

    @Override
    public void send(int to, Message message) {
        if (Scene.isCommit(message)) {
            scene.commitSentNanos.putIfAbsent(((ToCollection.Step) message).ticket(), scene.nowNanos());
        }
        scene.carry(message, arrived -> scene.group(to).deliver(address(), arrived));
    }

    @Override
    public void reply(ReplyAddress to, Message message) {
        if (message instanceof ToGateway.Locked) {
            return;
        }
        if (Gateway.sent(to)) {
            if (leadership != null) {
                leadership.requests.remove(to);
            }
            scene.note(() -> "group " + group.id + " answers call " + to.call() + " with " + message);
            scene.carry(message, arrived -> scene.gateway.answered(to, arrived));
            return;
        }
        scene.carry(message, arrived -> {
            Group asker = scene.group(to.inbox());
            Leadership there = asker.members.get(to.node()).leadership;
            if (there != null) {
                there.receive(address(), arrived);
            } else {
                asker.deliver(address(), arrived);
            }
        });
    }

    private ReplyAddress address() {
        return new ReplyAddress(node, group.id, 0);
    }

    @Override
    public int route(int to) {
        return scene.group(to).route;
    }

    @Override
    public void doubt(int to) {}

    @Override
    public void mark(Metric metric, long amount) {
        scene.mark(metric);
    }

    final class Budget implements MemoryAccount {
        long chargedBytes;
        long stagedBytes;
        long unsavedBytes;

        @Override
        public boolean tryCharge(int client, long bytes) {
            boolean fits = scene.faultsHaveEnded
                    || chargedBytes + bytes <= scene.mix.limits().budgetBytes();
            chargedBytes += fits ? bytes : 0;
            return fits;
        }

        @Override
        public void charge(int client, long bytes) {
            chargedBytes += bytes;
        }

        @Override
        public void release(int client, long bytes) {
            chargedBytes -= bytes;
            require(chargedBytes >= 0, "memory is released twice");
        }

        @Override
        public void addStaged(long bytes) {
            stagedBytes += bytes;
        }

        @Override
        public void addUnsaved(long bytes) {
            unsavedBytes += bytes;
        }

        @Override
        public long roomForUnsaved() {
            return scene.nowNanos() < storeIsBehindUntilNanos ? -1 : 1 << 24;
        }
    }
}
