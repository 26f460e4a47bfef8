package io.landfall.server.process;

import static com.google.common.collect.Comparators.max;

import io.landfall.api.PacketBudget;
import io.landfall.core.directory.BalancingSettings;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.replication.RaftSettings;
import io.landfall.replication.loop.NettyLoops;
import io.landfall.server.common.NodeSettings;
import io.landfall.server.common.RelaySettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// [NodeSettings] as options of `landfall node`. The hidden ones are for tests, and for repeating the
/// journal's comparisons.
final class SettingsOptions {
    private static final NodeSettings USUAL = NodeSettings.defaults();
    private static final int MIB_SHIFT = 20;
    private static final int BEATS_PER_TURN = 40;

    @Option(
            names = "--max-timeout",
            paramLabel = "S",
            description = "The longest timeout that a transaction may ask for (${DEFAULT-VALUE} seconds).")
    long maxTimeoutSeconds = USUAL.maxTimeout().toSeconds();

    @Option(
            names = "--max-hold",
            paramLabel = "S",
            description = "The longest hold that a transaction may ask for (${DEFAULT-VALUE} seconds).")
    long maxHoldSeconds = USUAL.maxHold().toSeconds();

    @Option(
            names = "--heartbeat",
            paramLabel = "MS",
            description = "Five missed heartbeats start an election (${DEFAULT-VALUE} ms). The same on all nodes.")
    long heartbeatMillis = USUAL.raft().heartbeat().toMillis();

    @Option(
            names = "--kept-log",
            paramLabel = "MIB",
            description = "Log kept on disk for members that fall behind (1024 MiB, or less with a heap under 3 GiB).")
    @Nullable
    Long keptLogMiB;

    @Option(
            names = "--pinned-log",
            paramLabel = "MIB",
            description = "A copy starts again rather than keep more log than this (${DEFAULT-VALUE} MiB).")
    long pinnedLogMiB = USUAL.raft().pinnedLogBytes() >> MIB_SHIFT;

    @Option(
            names = "--copy-rate",
            paramLabel = "MIB",
            description = "The most state sent each second to members that need a copy (${DEFAULT-VALUE} MiB).")
    long copyMiBPerSecond = USUAL.raft().copyBytesPerSecond() >> MIB_SHIFT;

    @Option(
            names = "--replace-after",
            paramLabel = "S",
            description = "Others take the groups of a node that is silent this long (${DEFAULT-VALUE} seconds)."
                    + " 0 is never. The same on all nodes.")
    long replaceAfterSeconds = USUAL.balancing().replaceAfter().toSeconds();

    @Option(
            names = "--moves",
            paramLabel = "N",
            description = "The most groups on their way to one node at once (${DEFAULT-VALUE}).")
    int movesPerNode = USUAL.balancing().movesPerNode();

    /// Saves the handovers and copies that follow a change of load. The one comparison showed no gain: the
    /// spikes that we had blamed on moves stayed (journal/network-thread.md). Off, because two hot collections
    /// could then stay on one node. Turn it on to rule moves out as the cause of a delay. See
    /// journal/placement.md.
    @Option(names = "--ignore-load", description = "Moves no leader or collection because of its load.")
    boolean ignoreLoad;

    /// Gathers a cell's leaders on one node, which commits in one round and one fsync, so that a transaction waits
    /// about a quarter as long while the load fits that node. Off, because a group that loses its majority together
    /// with that node then stops the others, and because a load that outgrows the node is shed while the leaders
    /// spread. Turn it on if the peak fits one node and the wait matters more than those risks. See
    /// journal/two-rounds-by-default.md.
    @Option(
            names = "--convoys",
            negatable = true,
            defaultValue = "false",
            fallbackValue = "true",
            description = "Gathers leaders on one node, which commits in one round (off). Transactions wait less, but a"
                    + " group without a majority can stop the others. The same on all nodes.")
    boolean convoys = USUAL.protocol().convoys();

    /// Saves connections and packets in a cluster whose load would not yet call for relays. Off, because each relayed
    /// message waits for another hop. Turn it on to test relays on a few nodes. See journal/hubs.md.
    @Option(
            names = "--relay-above",
            paramLabel = "N",
            description = "Clusters of more nodes always relay their messages (only busy nodes of over 128 do).")
    @Nullable
    Integer relayAbove;

    @Option(
            names = "--beat",
            paramLabel = "MS",
            description =
                    "How long a busy node gathers work (${DEFAULT-VALUE} ms). Longer saves CPU, and adds waiting.")
    double beatMillis = NettyLoops.USUAL_BEAT.toNanos() / 1e6;

    @Option(
            names = "--packet-budget",
            paramLabel = "N",
            description = "Beyond this many socket writes a second, messages wait to share one"
                    + " (5,000, and 500 for each core; less while cores are short; eight times that on loopback).")
    @Nullable
    Integer packetBudget;

    /// Makes a short test reach the flushes, trims and copies that otherwise take gigabytes, and sets
    /// `--hand-back` to 5%. What it costs was not measured. Off, because a member that falls a little behind
    /// then needs a whole copy. Turn it on only in fault tests. See journal/link-batches.md.
    @Option(names = "--tiny-log", hidden = true, description = "Flushes, trims and copies after very little work.")
    boolean tinyLog;

    /// Exercises the change from the fast path to MicroRaft, and at 1 leaves the fast path out. Off, because it
    /// gains no speed: at 1, p99 was 215 ms against 87 and 72, with the same CPU. Turn it on in fault tests, or
    /// to see whether a bug is in the fast path. See journal/link-batches.md.
    @Option(names = "--hand-back", hidden = true, description = "The share of replication that skips the fast path.")
    @Nullable
    Double handBackShare;

    /// Keeps a busy machine from changing leaders under a scripted scene. Off, because a frozen leader then costs
    /// 3 s and not a quarter of one, and a slow one keeps its groups. Turn it on only in tests that are not about
    /// finding such nodes. See journal/chance-failures.md.
    @Option(
            names = "--steady-leaders",
            hidden = true,
            description = "Replaces no leader for being slow or for a pause.")
    boolean steadyLeaders;

    @Option(names = "--depth", hidden = true, description = "The most rounds that a group has in flight.")
    int depth = USUAL.protocol().depth();

    Duration beat() {
        if (!(beatMillis >= 0 && beatMillis <= heartbeatMillis / 5.0)) {
            throw new StartupException("--beat must be from 0 to a fifth of --heartbeat");
        }
        return Duration.ofNanos(Math.round(beatMillis * 1e6));
    }

    int writesPerSecond(String peerAddress) {
        return packetBudget == null
                ? PacketBudget.usualWritesPerSecond(PacketBudget.isLoopback(peerAddress))
                : (int) within("--packet-budget", packetBudget, 100, 100_000_000);
    }

    NodeSettings toSettings(String peerAddress) {
        ProtocolSettings protocol = new ProtocolSettings(
                (int) within("--depth", depth, 1, 512),
                max(USUAL.protocol().turn(), beat().multipliedBy(BEATS_PER_TURN)),
                USUAL.protocol().patience(),
                convoys);
        RaftSettings sizes = tinyLog
                ? RaftSettings.tiny()
                : USUAL.raft().forHeap(Runtime.getRuntime().maxMemory());
        RaftSettings raft = new RaftSettings(
                Duration.ofMillis(within("--heartbeat", heartbeatMillis, 10, 60_000)),
                sizes.heapLogBytes(),
                sizes.heapLogEntries(),
                sizes.checkpointBytes(),
                keptLogMiB == null ? sizes.keptLogBytes() : within("--kept-log", keptLogMiB, 1, 1 << 20) << MIB_SHIFT,
                within("--pinned-log", pinnedLogMiB, 1, 1 << 24) << MIB_SHIFT,
                within("--copy-rate", copyMiBPerSecond, 1, 1 << 20) << MIB_SHIFT,
                handBackShare == null ? sizes.handBackShare() : handBackShare,
                sizes.indexedEntries(),
                steadyLeaders);
        return new NodeSettings(
                protocol,
                raft,
                Duration.ofSeconds(within("--max-timeout", maxTimeoutSeconds, 1, 3600)),
                Duration.ofSeconds(within("--max-hold", maxHoldSeconds, 1, 3600)),
                new BalancingSettings(
                                Duration.ofSeconds(
                                        replaceAfterSeconds == 0
                                                ? 0
                                                : within("--replace-after", replaceAfterSeconds, 5, 1 << 24)),
                                (int) within("--moves", movesPerNode, 1, 1000),
                                ignoreLoad
                                        ? Double.MAX_VALUE
                                        : USUAL.balancing().leastLoad())
                        .forHeap(Runtime.getRuntime().maxMemory()),
                relayAbove == null
                        ? RelaySettings.whenNeeded(writesPerSecond(peerAddress))
                        : RelaySettings.alwaysAbove((int) within("--relay-above", relayAbove, 0, 1_000_000)));
    }

    private static long within(String option, long value, long least, long most) {
        if (value < least || value > most) {
            throw new StartupException("%s must be from %d to %d", option, least, most);
        }
        return value;
    }
}
