package io.landfall.replication.member;

import io.landfall.replication.log.SharedLog;
import io.landfall.replication.net.Network;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides which run of its node this process is. A run, also called an incarnation, is a stretch of a node's
/// life in which it has forgotten nothing that it made durable.
///
/// A process continues a run only if the note outside the disk names that run and matches the log. Otherwise it
/// begins a new one, in which no member is trusted yet. A run's number is a count followed by random bits, so a
/// later run is normally higher, and two processes never choose the same. A process that hears of a higher run of
/// its own node has been fenced by its peers, and begins a run above that one.
///
/// Any thread may call, unless a method says otherwise.
public final class NodeRun {
    public static final long NONE = 0;

    private static final Logger LOG = LoggerFactory.getLogger(NodeRun.class);
    private static final int RANDOM_BITS = 40;
    private static final int RUNS_REMEMBERED = 16;

    /// Peers refuse this process every few hundred milliseconds for as long as they hear from a higher run.
    private static final int FENCED_TICKS = 12 * Ticks.HEARTBEAT;

    /// A process that has been running waits this long for such a refusal before it outbids a higher run.
    private static final int OUTBID_AFTER_TICKS = 4 * Ticks.HEARTBEAT;

    private final SharedLog log;
    private final Network network;
    private final boolean resumed;
    private final boolean knownToHaveForgotten;
    private final AtomicLong highestHeardOf = new AtomicLong();

    /// The runs that this disk has served, oldest first. The last one is the present run.
    private volatile List<Long> runs;

    private volatile int fencedTicks;
    private int supersededTicks;

    /// @param earlier the runs that the log names
    /// @param drawn the run to begin if the log names none; see [#draw]
    public NodeRun(
            SharedLog log,
            SharedLog.Condition condition,
            List<Long> earlier,
            long drawn,
            Network network,
            RandomGenerator random) {
        this.log = log;
        this.network = network;
        long last = earlier.isEmpty() ? NONE : earlier.getLast();
        // A note for an earlier run than the log's last was left on this machine while the disk ran on another.
        boolean noteApplies = log.notedRun() != NONE && log.notedRun() >= last;
        resumed = noteApplies && condition == SharedLog.Condition.CURRENT;
        knownToHaveForgotten = condition == SharedLog.Condition.DAMAGED || (noteApplies && !resumed);
        runs = knownToHaveForgotten ? List.of() : earlier;
        begin(resumed ? log.notedRun() : last == NONE ? drawn : above(last, random));
    }

    /// A run for a process that may turn out to have an empty disk. It must never be given to a second process.
    public static long draw(RandomGenerator random) {
        return above(NONE, random);
    }

    private static long above(long run, RandomGenerator random) {
        return ((run >> RANDOM_BITS) + 1) << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
    }

    private void begin(long run) {
        List<Long> next = new ArrayList<>(runs);
        next.remove(Long.valueOf(run));
        next.add(run);
        runs = List.copyOf(next.subList(Math.max(0, next.size() - RUNS_REMEMBERED), next.size()));
        log.vouch(run);
        network.runAs(run);
    }

    public long current() {
        return runs.getLast();
    }

    /// Whether this process continued the run of the one before it.
    public boolean wasResumed() {
        return resumed;
    }

    /// Whether the log was found damaged, or older than the note says that it was.
    boolean isKnownToHaveForgotten() {
        return knownToHaveForgotten;
    }

    /// Whether this disk served that run, with no sign that it has lost anything since.
    boolean wasOnThisDisk(long run) {
        return runs.contains(run);
    }

    /// Whether peers are refusing this process because another live process is a higher run of its node.
    public boolean isFenced() {
        return fencedTicks > 0;
    }

    public void refusedByPeer() {
        fencedTicks = FENCED_TICKS;
    }

    void heardOf(long run) {
        highestHeardOf.accumulateAndGet(run, Math::max);
    }

    /// Begins a higher run if this one is superseded and its rival seems to be dead. Two live processes would
    /// otherwise outbid each other for ever, which would be safe but would keep both from voting.
    ///
    /// Call at each tick of the first loop. Returns whether the run has changed.
    @SuppressWarnings("NonAtomicVolatileUpdate") // A refusal that is missed here is repeated.
    boolean tick(long now, RandomGenerator random) {
        if (fencedTicks > 0) {
            fencedTicks--;
        }
        long highest = highestHeardOf.get();
        supersededTicks = highest > current() ? supersededTicks + 1 : 0;
        if (supersededTicks == 0 || isFenced() || supersededTicks < Math.min(now / 2, OUTBID_AFTER_TICKS)) {
            return false;
        }
        LOG.info("Peers know of a later run of this node. It will recover from them before it takes part.");
        begin(above(highest, random));
        return true;
    }

    void write(LogWriter writer) {
        var _ = writer.begin();
        ByteBuf out = RecordKind.RUNS.begin(writer.bytes(), 0);
        List<Long> all = runs;
        Wire.writeInt(out, all.size());
        all.forEach(out::writeLong);
    }

    static List<Long> read(ByteBuf in) {
        List<Long> runs = new ArrayList<>();
        for (int left = Wire.readCount(in); left > 0; left--) {
            runs.add(in.readLong());
        }
        return runs;
    }
}
