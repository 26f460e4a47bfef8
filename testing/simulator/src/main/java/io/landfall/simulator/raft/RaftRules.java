package io.landfall.simulator.raft;

import io.landfall.replication.member.RaftObservation;
import io.landfall.replication.net.Network;
import io.landfall.simulator.world.ProcessWatcher;
import io.landfall.simulator.world.SimulatedProcess;
import io.landfall.simulator.world.World;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/// Holds each process to Raft's rules, by what it sends, receives and writes. See [MemberRules].
///
/// A broken rule costs data only if the right machines then fail within a millisecond or so, which random faults
/// seldom arrange. So it is reported at once. A process is judged only by what it has seen itself, which makes the
/// rules hold also beyond the faults that a group survives.
public final class RaftRules implements ProcessWatcher {
    private final World world;
    private final SimulatedProcess process;
    private final Map<Integer, MemberRules> members = new HashMap<>();

    private RaftRules(World world, SimulatedProcess process) {
        this.world = world;
        this.process = process;
    }

    /// Applies to every process that starts from now on.
    public static void enforceIn(World world) {
        world.watchProcesses(process -> new RaftRules(world, process));
    }

    @Override
    public void sent(int toNode, Network.Channel channel, int key, byte[] message) {
        RaftObservation.inMessage(
                channel,
                key,
                Unpooled.wrappedBuffer(message),
                seen -> member(seen).sent(toNode, seen));
    }

    @Override
    public void received(int fromNode, Network.Channel channel, int key, byte[] message) {
        RaftObservation.inMessage(
                channel,
                key,
                Unpooled.wrappedBuffer(message),
                seen -> member(seen).received(fromNode, seen));
    }

    @Override
    public void replayed(byte[] block) {
        forEachRecord(block, MemberRules::replayed);
    }

    @Override
    public void appended(byte[] block) {
        forEachRecord(block, MemberRules::appended);
    }

    @Override
    public void synced(byte[] block) {
        forEachRecord(block, MemberRules::synced);
    }

    private void forEachRecord(byte[] block, BiConsumer<MemberRules, RaftObservation> event) {
        RaftObservation.inBlock(Unpooled.wrappedBuffer(block), seen -> event.accept(member(seen), seen));
    }

    private MemberRules member(RaftObservation seen) {
        return members.computeIfAbsent(seen.group(), _ -> new MemberRules(process.network()::self, this::report));
    }

    /// Throws in an event of its own, because the process might swallow the error, or take it for a reason to stop.
    private void report(String rule, RaftObservation seen) {
        AssertionError broken = new AssertionError(
                "%s: node %d, %s".formatted(rule, process.network().self(), seen));
        world.after(0, () -> {
            throw broken;
        });
    }
}
