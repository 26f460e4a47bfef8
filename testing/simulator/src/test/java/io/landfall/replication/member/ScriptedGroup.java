package io.landfall.replication.member;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.Groups;
import io.landfall.replication.Leadership;
import io.landfall.replication.LossWarning;
import io.landfall.replication.RaftGroups;
import io.landfall.replication.RaftSettings;
import io.landfall.replication.StateMachine;
import io.landfall.replication.StateStore;
import io.landfall.replication.net.Network;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.SimulatedProcess;
import io.landfall.simulator.world.World;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.RaftMessage;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A group with one real member, node 0, which starts on an empty disk. The test speaks for the other four.
final class ScriptedGroup {
    static final int GROUP = 0;
    static final List<Integer> FOUNDERS = List.of(0, 1, 2, 3, 4);
    static final List<Integer> OTHERS = FOUNDERS.subList(1, 5);

    /// The run in which the others speak, unless a test says otherwise.
    static final long OTHERS_RUN = 7;

    /// It does not name the member's run, so the member has to be confirmed.
    static final Groups.Birth BIRTH = new Groups.Birth(FOUNDERS, Collections.nCopies(5, OTHERS_RUN), true);

    /// A row of a batch that the member has sent. A heartbeat has no entry.
    record Row(int to, int term, long previous, boolean hasEntry, long check) {}

    /// A row of an acknowledgement that the member has sent.
    record Acknowledgement(long run, int term, long index, long check) {}

    private final World world = new World(1);
    private final List<Machine> machines =
            FOUNDERS.stream().map(world::addMachine).toList();
    private final List<Object> sent = new ArrayList<>();
    private final LongFunction<Groups.Birth> births;
    /// How long the world runs after each message or call.
    Duration step = Duration.ofMillis(30);

    /// What the member's state has applied when it is next opened.
    LogEnd savedState = LogEnd.EMPTY;

    private long candidacy;
    private @Nullable Leadership leadership;
    private Fences fences = Fences.NONE;
    private @Nullable RaftGroups groups;

    ScriptedGroup() {
        this(_ -> BIRTH);
    }

    /// @param births gives the birth, from the run that the member has drawn
    ScriptedGroup(LongFunction<Groups.Birth> births) {
        this.births = births;
        for (int node : OTHERS) {
            machines.get(node).boot(process -> {
                process.network().listen(Network.Channel.RAFT, (_, from, _, in) -> record(from, in));
                process.network().listen(Network.Channel.RAFT_BATCH, (_, _, _, in) -> recordBatch(node, in));
                return process;
            });
        }
        boot();
    }

    void restart() {
        machines.getFirst().crash();
        boot();
    }

    void restartAfterAPowerCut() {
        machines.getFirst().losePower();
        boot();
    }

    /// The directory no longer places the group as it was born.
    void restartAfterAPowerCut(List<Integer> members, Groups.Tie tie) {
        Groups.Birth birth = births.apply(run());
        machines.getFirst().losePower();
        boot(_ -> new Groups.Placement(1, birth, members, 1, tie));
    }

    void proceedWithout(int node) {
        requireNonNull(groups).proceedWithout(Set.of(node));
    }

    long run() {
        return requireNonNull(groups).run();
    }

    Groups.Status status() {
        return statuses().getFirst();
    }

    /// Empty while the member is retired.
    List<Groups.Status> statuses() {
        var status = requireNonNull(groups).status();
        world.runFor(Duration.ofMillis(30));
        return status.resultNow();
    }

    void runFor(Duration time) {
        world.runFor(time);
    }

    long count(RaftEvent event) {
        return requireNonNull(requireNonNull(groups).counters().get(event.name().toLowerCase(Locale.ROOT)));
    }

    /// Multiplies the time that the member's disk takes, which is usually under a millisecond.
    void slowDisk(int factor) {
        machines.getFirst().slowDisk(factor);
    }

    /// Calls the leadership as its state machine would.
    void lead(Consumer<Leadership> call) {
        machines.getFirst().process().loops().getFirst().execute(() -> call.accept(requireNonNull(leadership)));
        world.runFor(step);
    }

    /// Starts a group in which the member is a founder that has missed nothing.
    static ScriptedGroup born() {
        return new ScriptedGroup(
                run -> new Groups.Birth(FOUNDERS, List.of(run, OTHERS_RUN, OTHERS_RUN, OTHERS_RUN, OTHERS_RUN), true));
    }

    /// Starts a second group on the member's loop, with the same birth.
    void addGroup(int group) {
        requireNonNull(groups).place(group, new Groups.Placement(0, births.apply(run()), FOUNDERS, 1));
        world.runFor(Duration.ofMillis(100));
    }

    /// Has the directory say that the birth is not recorded. Otherwise a cold start on empty logs is refused.
    void unborn() {
        Groups.Placement placement =
                new Groups.Placement(1, new Groups.Birth(FOUNDERS, BIRTH.runs(), false), FOUNDERS, 0);
        requireNonNull(groups).place(GROUP, placement);
        groups.consult((_, fetched) -> fetched.accept(placement));
    }

    void place(int version, List<Integer> members, Groups.Tie tie) {
        requireNonNull(groups).place(GROUP, new Groups.Placement(version, births.apply(run()), members, 1, tie));
        world.runFor(Duration.ofMillis(100));
    }

    /// Node 1 leads that term, and sends the operations as its entries after `previous`.
    void tellEntries(int term, LogEnd previous, long committed, Object... operations) {
        List<LogEntry> entries = IntStream.range(0, operations.length)
                .mapToObj(i -> RaftMessageCodec.MODELS
                        .createLogEntryBuilder()
                        .setIndex(previous.index() + 1 + i)
                        .setTerm(term)
                        .setOperation(operations[i])
                        .build())
                .toList();
        tell(
                1,
                RaftMessageCodec.MODELS
                        .createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP)
                        .setSender(new Peer(1))
                        .setTerm(term)
                        .setPreviousLogTerm(previous.term())
                        .setPreviousLogIndex(previous.index())
                        .setCommitIndex(committed)
                        .setLogEntries(entries)
                        .build(),
                0);
    }

    /// What the member has sent of this kind, to anyone.
    <T> List<T> sent(Class<T> kind) {
        return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /// Waits until there is one.
    <T> T lastSent(Class<T> kind) {
        return lastSent(kind, Duration.ofSeconds(5));
    }

    <T> T lastSent(Class<T> kind, Duration patience) {
        assertThat(world.runUntil(() -> !sent(kind).isEmpty(), patience))
                .as("a %s is sent", kind.getSimpleName())
                .isTrue();
        return sent(kind).getLast();
    }

    <T> void awaitSent(Class<T> kind, Predicate<T> test) {
        assertThat(world.runUntil(() -> sent(kind).stream().anyMatch(test), Duration.ofSeconds(5)))
                .as("such a %s is sent", kind.getSimpleName())
                .isTrue();
    }

    /// The one that the member last named.
    long candidacy() {
        return candidacy;
    }

    /// Those that came with the member's last note.
    Fences fences() {
        return fences;
    }

    void tell(int from, ControlMessage note) {
        tell(from, OTHERS_RUN, note, Fences.NONE);
    }

    void tell(int from, long run, ControlMessage note, Fences fences) {
        tell(from, run, new FencedMessage(note, fences)::write);
    }

    void tell(int from, RaftMessage message, long namedCandidacy) {
        int group = (Integer) message.getGroupId();
        send(from, Network.Channel.RAFT, group, out -> {
            RaftMessageCodec.write(new Fencing.Header(OTHERS_RUN).write(out), message);
            if (RaftMessageCodec.namesCandidacy(message)) {
                out.writeLong(namedCandidacy);
            }
        });
    }

    /// Sends a batch of one row, with an entry unless that is null.
    void tellRow(int from, long run, int group, LogEnd previous, long committed, byte @Nullable [] entry, long check) {
        tellBatch(from, out -> {
            ValueCodec.writeInt(out.writeByte(0).writeLong(run), group);
            ValueCodec.writeEnd(out, previous.term(), previous.index());
            ValueCodec.writeLong(out, previous.index() - committed);
            if (entry == null) {
                ValueCodec.writeLong(out.writeByte(0), check);
            } else {
                ValueCodec.writeInt(out, entry.length + 1);
                out.writeBytes(entry);
            }
        });
    }

    void tellAcknowledgement(int from, Acknowledgement row) {
        tellBatch(from, out -> {
            ValueCodec.writeInt(out.writeByte(1).writeLong(row.run), GROUP);
            ValueCodec.writeEnd(out, row.term, row.index);
            ValueCodec.writeLong(out, row.check);
        });
    }

    void tellBatch(int from, Consumer<ByteBuf> batch) {
        send(from, Network.Channel.RAFT_BATCH, GROUP, batch);
    }

    private void tell(int from, long run, Consumer<ByteBuf> message) {
        send(from, Network.Channel.RAFT, GROUP, out -> message.accept(new Fencing.Header(run).write(out)));
    }

    private void send(int from, Network.Channel channel, int group, Consumer<ByteBuf> message) {
        SimulatedProcess process = machines.get(from).process();
        var loop = process.loops().getFirst();
        loop.execute(() -> process.network().send(loop, 0, channel, group, message));
        world.runFor(step);
    }

    private void recordBatch(int to, ByteBuf in) {
        boolean isAcknowledgement = in.readBoolean();
        long run = in.readLong();
        while (in.isReadable()) {
            var _ = ValueCodec.readInt(in);
            LogEnd end = ValueCodec.readEnd(in);
            long checkOrUncommitted = ValueCodec.readLong(in);
            if (isAcknowledgement) {
                sent.add(new Acknowledgement(run, end.term(), end.index(), checkOrUncommitted));
            } else {
                int size = ValueCodec.readInt(in) - 1;
                in.skipBytes(Math.max(0, size));
                sent.add(new Row(to, end.term(), end.index(), size >= 0, size < 0 ? ValueCodec.readLong(in) : 0));
            }
        }
    }

    private void record(int from, ByteBuf in) {
        var _ = Fencing.Header.read(in);
        boolean isNote = in.getByte(in.readerIndex()) >= ControlMessage.FIRST_KIND;
        sent.add(isNote ? ControlMessage.read(in) : RaftMessageCodec.read(in, GROUP, new Peer(from)));
        if (isNote) {
            fences = Fences.read(in);
        }
        if (sent.getLast() instanceof RaftMessage raft && RaftMessageCodec.namesCandidacy(raft)) {
            candidacy = in.readLong();
        }
    }

    private void boot() {
        boot(run -> new Groups.Placement(0, births.apply(run), FOUNDERS, 0));
    }

    private void boot(LongFunction<Groups.Placement> placement) {
        groups = machines.getFirst()
                .boot(process -> RaftGroups.start(
                        0,
                        NodeIncarnation.draw(process.random()),
                        process.loops(),
                        process.network(),
                        process.log(),
                        new Stateless(),
                        _ -> new Stateless(),
                        RaftSettings.defaults(),
                        process.random()));

        groups.place(GROUP, placement.apply(groups.run()));
        world.runFor(Duration.ofMillis(100));
    }

    /// The logs here are too short to be trimmed, so no state is ever copied.
    private final class Stateless implements StateMachine, StateStore {
        private long applied = savedState.index();
        private int appliedTerm = savedState.term();

        @Override
        public void warn(LossWarning warning) {}

        @Override
        public CompletableFuture<Void> flush() {
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<Export> export(int group) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Import startImport(int group) {
            return new Import() {
                @Override
                public CompletableFuture<Void> add(byte[] page) {
                    throw new UnsupportedOperationException();
                }

                @Override
                public CompletableFuture<Void> finish() {
                    return CompletableFuture.allOf();
                }

                @Override
                public void abandon() {}
            };
        }

        @Override
        public long appliedIndex() {
            return applied;
        }

        @Override
        public int appliedTerm() {
            return appliedTerm;
        }

        @Override
        public CompletableFuture<Void> setAside(int group, byte[] entries) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void apply(long index, int term, byte[] entry) {
            applied = index;
            appliedTerm = term;
        }

        @Override
        public void lead(Leadership begun) {
            leadership = begun;
        }

        @Override
        public void follow() {}

        @Override
        public void leaderChanged(int node) {}

        @Override
        public void save(Runnable saved) {
            saved.run();
        }

        @Override
        public void close(Runnable closed) {
            closed.run();
        }
    }
}
