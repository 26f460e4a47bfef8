package io.landfall.simulator;

import io.landfall.core.directory.BalancingSettings;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.replication.RaftSettings;
import io.landfall.server.common.NodeSettings;
import io.landfall.server.common.RelaySettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// What one seed does. Each picks its own few kinds of fault, because some bugs need one kind many times over, and
/// others hide when a harsher fault is present.
///
/// @param keys how many keys of each sort a collection has; fewer make more rivals
/// @param shortHolds the share of transactions whose hold is zero or short
/// @param retention whether an operator has outcomes and changes pruned, and most names are UUIDv7s
/// @param faultGap the longest time between two faults
record Plan(
        int nodes,
        int ledgerShards,
        List<String> collections,
        int keys,
        int clients,
        double shortHolds,
        List<Fault> faults,
        Duration faultGap,
        Duration length,
        int segmentBytes,
        NodeSettings settings,
        boolean retention) {

    static Plan draw(World world) {
        var random = world.random();
        double share = world.pick(List.of(0.15, 0.4, 1.0));
        int nodes = drawNodes(world);
        int moreCells = nodes / 5 - 1;
        List<Fault> faults = world.chance(0.35)
                ? Fault.OF_RECOVERY.stream().filter(_ -> world.chance(0.35)).toList()
                : Arrays.stream(Fault.values()).filter(_ -> world.chance(share)).toList();
        return new Plan(
                nodes,
                random.nextInt(1, 4) + moreCells / 2,
                IntStream.range(0, random.nextInt(2, 5) + moreCells)
                        .mapToObj(i -> "c" + i)
                        .toList(),
                random.nextInt(1, 5),
                random.nextInt(2, 7),
                world.pick(List.of(0.0, 0.3, 0.8)),
                faults,
                Duration.ofMillis(world.pick(List.of(500, 1500, 4000))),
                Duration.ofSeconds(world.pick(List.of(5, 8, 8, 20))),
                world.pick(List.of(2 << 10, 16 << 10)),
                drawSettings(world),
                world.chance(0.4));
    }

    /// Half have five nodes, which is cheapest. A fifth have one larger cell, and the rest two to six cells.
    private static int drawNodes(World world) {
        double draw = world.random().nextDouble();
        if (draw < 0.7) {
            return draw < 0.5 ? 5 : world.random().nextInt(6, 10);
        }
        return draw < 0.95
                ? world.pick(List.of(10, 10, 10, 11, 12, 15))
                : world.random().nextInt(13, 31);
    }

    /// So little log that even a short run trims it, and members catch up from disk and by copy.
    private static NodeSettings drawSettings(World world) {
        NodeSettings usual = NodeSettings.defaults();
        ProtocolSettings protocol = usual.protocol();
        int checkpointBytes = world.pick(List.of(2 << 10, 8 << 10, 1 << 20));
        return new NodeSettings(
                new ProtocolSettings(
                        protocol.depth(),
                        protocol.turn(),
                        // A patient part outwaits short holds, and so meets revocations more often.
                        world.chance(0.5) ? Duration.ofMillis(world.pick(List.of(0, 600))) : protocol.patience(),
                        protocol.convoys()),
                new RaftSettings(
                        usual.raft().heartbeat(),
                        world.pick(List.of(8 << 10, 1 << 20)),
                        world.pick(List.of(16, 2048)),
                        checkpointBytes,
                        (long) checkpointBytes * world.pick(List.of(1, 4)),
                        usual.raft().pinnedLogBytes(),
                        world.pick(List.of(32 << 10, 4 << 20)),
                        world.pick(List.of(0.0, 0.0, 0.02, 0.3))),
                usual.maxTimeout(),
                usual.maxHold(),
                // So impatient that an ordinary outage gets a node replaced, and any load moves leaders.
                world.chance(0.3)
                        ? usual.balancing()
                        : new BalancingSettings(
                                Duration.ofSeconds(world.pick(List.of(1, 2, 4))), world.pick(List.of(1, 8)), 1),
                usual.relaying());
    }

    /// The same, with messages relayed as in a large cluster.
    ///
    /// @param aboveWrites see [RelaySettings]. A small number has nodes begin and cease to relay all through a run
    Plan relayed(int aboveWrites) {
        return withSettings(settings.withRelaying(new RelaySettings(0, aboveWrites)));
    }

    /// The same, with so few credits that even a few clients' calls wait for them.
    Plan withCredits(int most) {
        return withSettings(settings.withMostCredits(most));
    }

    /// The same for a run with the side loads, which make four times as many groups and many times the data. Tight
    /// limits are there so that faults meet copies and moves. If they did not grow with the work, a sound cluster
    /// could need minutes for it. See `journal/bugs/two-seeds-with-more-work-than-a-minute.md`.
    Plan withLimitsForSideLoads() {
        RaftSettings raft = settings.raft();
        BalancingSettings balancing = settings.balancing();
        return withSettings(new NodeSettings(
                settings.protocol(),
                new RaftSettings(
                        raft.heartbeat(),
                        raft.heapLogBytes(),
                        raft.heapLogEntries(),
                        raft.checkpointBytes(),
                        raft.keptLogBytes(),
                        raft.pinnedLogBytes(),
                        Math.max(raft.copyBytesPerSecond(), 256 << 10),
                        raft.handBackShare()),
                settings.maxTimeout(),
                settings.maxHold(),
                new BalancingSettings(
                        balancing.replaceAfter(), Math.max(balancing.movesPerNode(), 4), balancing.leastLoad()),
                settings.relaying()));
    }

    /// The same on two or three cells, whose directory gathers collections after ten seconds.
    Plan withSeveralCells(World world) {
        int cells = world.pick(List.of(2, 2, 3));
        return new Plan(
                5 * cells,
                cells + world.random().nextInt(3),
                collections,
                keys,
                clients,
                shortHolds,
                faults,
                Duration.ofSeconds(world.pick(List.of(2, 6))),
                Duration.ofSeconds(15),
                segmentBytes,
                new NodeSettings(
                        settings.protocol(),
                        settings.raft(),
                        settings.maxTimeout(),
                        settings.maxHold(),
                        new BalancingSettings(
                                Duration.ofSeconds(4), settings.balancing().movesPerNode(), 1),
                        settings.relaying()),
                retention);
    }

    Plan withSettings(NodeSettings next) {
        return new Plan(
                nodes,
                ledgerShards,
                collections,
                keys,
                clients,
                shortHolds,
                faults,
                faultGap,
                length,
                segmentBytes,
                next,
                retention);
    }

    Plan withConvoys(boolean next) {
        return withSettings(settings.withConvoys(next));
    }

    /// The same with five founders, few groups and no faults.
    Plan calm() {
        return new Plan(
                5,
                1,
                collections.subList(0, 2),
                keys,
                clients,
                shortHolds,
                List.of(),
                faultGap,
                Duration.ofSeconds(1),
                segmentBytes,
                settings,
                retention);
    }

    @Override
    public String toString() {
        return "%d nodes, %d shards, %d collections, %d clients, %s%d s of %s"
                .formatted(
                        nodes,
                        ledgerShards,
                        collections.size(),
                        clients,
                        settings.protocol().convoys() ? "convoys, " : "",
                        length.toSeconds(),
                        faults);
    }
}
