package io.landfall.replication.member;

import io.landfall.replication.log.SharedLog;
import io.landfall.replication.loop.Halt;
import io.landfall.replication.net.LogMark;
import io.landfall.replication.net.Network;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides which run of its node this process is. A run, also called an incarnation, is a stretch of a node's
/// life in which it has forgotten nothing that it made durable.
///
/// A process continues a run only if the note outside the disk names that run and matches the log. Otherwise it
/// begins a new one, in which no member is trusted yet. A process that hears of a higher run of its own node has
/// been fenced by its peers, and begins a run above that one.
///
/// A run is one number with three fields. A count comes first, so that a later run is normally higher. Then comes
/// the disk, which is drawn anew whenever the log is found empty, damaged, or older than its note or than peers
/// remember it. Random bits come last, so that two copies of one disk do not begin the same run.
///
/// A later run of the same disk that peers remember is no evidence of loss, since it may have run on a worse copy. So
/// the disk keeps its earlier number beside the new one, and each group judges by its own [Fences#showsAsOld].
///
/// Any thread may call, unless a method says otherwise.
public final class NodeIncarnation {
    public static final long NONE = 0;

    /// What the log holds of its node's latest run.
    ///
    /// @param disks the numbers that the disk has had since it was last known to have forgotten anything
    /// @param earlier the latest runs that it has had since then, before this one
    public record Saved(long run, List<Integer> disks, List<Long> earlier) {
        static final Saved NOTHING = new Saved(NONE, List.of(), List.of());
        static final int MOST_EARLIER = 32;

        static Saved read(RecordKind kind, ByteBuf in) {
            long run = in.readLong();
            List<Integer> disks = ValueCodec.readNodes(in);
            int earlier = kind == RecordKind.RUNS ? ValueCodec.readCount(in) : 0;
            return new Saved(
                    run, disks, Stream.generate(in::readLong).limit(earlier).toList());
        }

        void write(ByteBuf out) {
            ValueCodec.writeNodes(RecordKind.RUNS.begin(out, 0).writeLong(run), disks);
            ValueCodec.writeInt(out, earlier.size());
            earlier.forEach(out::writeLong);
        }

        /// None of its numbers, since a member that was confirmed under one would take itself to have lost nothing.
        int anotherDisk(RandomGenerator random) {
            int disk;
            do {
                disk = (diskOf(run) + random.nextInt(1, 1 << DISK_BITS)) % (1 << DISK_BITS);
            } while (disks.contains(disk));
            return disk;
        }

        /// A later run, in which the disk still holds all that it did.
        private Saved followedBy(long next) {
            return new Saved(
                    next,
                    Stream.concat(disks.stream(), Stream.of(diskOf(next)))
                            .distinct()
                            .toList(),
                    run == NONE
                            ? List.of()
                            : Stream.concat(Stream.of(run), earlier.stream())
                                    .limit(MOST_EARLIER)
                                    .toList());
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(NodeIncarnation.class);
    private static final int RANDOM_BITS = 27;
    private static final int DISK_BITS = 16;

    /// Peers refuse this process every few hundred milliseconds for as long as they hear from a higher run.
    private static final int FENCED_TICKS = 12 * TimeoutTicks.HEARTBEAT;

    /// A process that has been running waits this long for such a refusal before it outbids a higher run.
    private static final int OUTBID_AFTER_TICKS = 4 * TimeoutTicks.HEARTBEAT;

    private final SharedLog log;
    private final Network network;
    private final long replayedEnd;

    private final AtomicLong highestHeardOf = new AtomicLong();

    private volatile Saved current = Saved.NOTHING;

    /// The last run whose record is durable.
    private volatile long recorded;

    private volatile long closed;
    private volatile int fencedTicks;
    private int supersededTicks;

    /// @param saved the last run that the log names, if any
    /// @param drawn the run to begin if the log names none; see [#draw]
    public NodeIncarnation(
            SharedLog log,
            SharedLog.Condition condition,
            Saved saved,
            long drawn,
            Network network,
            RandomGenerator random) {
        this.log = log;
        this.network = network;
        replayedEnd = log.end();

        long last = saved.run;
        // A note for an earlier run than the log's last was left on this machine while the disk ran on another.
        boolean noteApplies = log.notedRun() != NONE && log.notedRun() >= last;
        boolean resumed = noteApplies && condition == SharedLog.Condition.CURRENT;
        // A note of another disk is no evidence: the node may only have been started once without this one
        // mounted.
        boolean knownToHaveForgotten = condition == SharedLog.Condition.DAMAGED
                || (noteApplies && !resumed && diskOf(log.notedRun()) == diskOf(last));
        if (resumed) {
            begin(log.notedRun() == last ? saved : Saved.NOTHING.followedBy(log.notedRun()));
        } else if (last == NONE) {
            begin(Saved.NOTHING.followedBy(drawn));
        } else if (knownToHaveForgotten) {
            begin(Saved.NOTHING.followedBy(above(last, saved.anotherDisk(random), random)));
        } else {
            begin(saved.followedBy(above(last, diskOf(last), random)));
        }
        // A note of a later run on the same disk is evidence of loss, so it waits until the disk has recorded that run.
        if (resumed || last == NONE || knownToHaveForgotten) {
            log.vouch(current());
        }
    }

    /// A run for a process that may turn out to have an empty disk. It must never be given to a second process.
    public static long draw(RandomGenerator random) {
        return above(NONE, random.nextInt(1 << DISK_BITS), random);
    }

    private static long above(long run, int disk, RandomGenerator random) {
        return ((countOf(run) + 1) << DISK_BITS | disk) << RANDOM_BITS | random.nextInt(1 << RANDOM_BITS);
    }

    private static long countOf(long run) {
        return run >> (DISK_BITS + RANDOM_BITS);
    }

    /// Whether a run is the known one, or can have come after it. Two with one count began from the same copy of
    /// a disk, or from empty ones, so the second to be heard of has to outbid the first.
    static boolean isOrFollows(long run, long known) {
        return run == known || countOf(run) > countOf(known);
    }

    /// Two runs with the same disk have no sign between them that anything was lost.
    static int diskOf(long run) {
        return (int) (run >> RANDOM_BITS) & ((1 << DISK_BITS) - 1);
    }

    private void begin(Saved next) {
        current = next;
        network.runAs(next.run);
    }

    public long current() {
        return current.run;
    }

    public LogMark mark() {
        return new LogMark(current(), log.end());
    }

    /// Stops the node if a peer remembers more of this run's log than there is. Without its note, the next process
    /// begins a new run. What this process has logged cannot make up for what an earlier one had.
    public void requireNotBehind(LogMark remembered, boolean isOfEarlierProcess) {
        if (remembered.isBeyond(isOfEarlierProcess ? new LogMark(current(), replayedEnd) : mark())) {
            log.stopVouching();
            throw Halt.because(
                    "a peer remembers more of its log than it has, so its machine was restored from a snapshot. Start"
                            + " it again, and it will catch up before it votes or answers",
                    null);
        }
    }

    /// Whether the log has been found empty, damaged or older than its note since that run.
    boolean hasForgottenSince(long run) {
        return !current.disks.contains(diskOf(run));
    }

    /// Whether that run was on this disk, with no sign since that anything was lost. The number alone would not do,
    /// since an empty disk can draw that of an earlier one. A run of long ago counts as another disk's.
    boolean isOnThisDisk(long run) {
        Saved own = current;
        return diskOf(run) == diskOf(own.run) && (run == own.run || own.earlier.contains(run));
    }

    /// Peers must not record a run before the disk has, or a power cut would make the disk look older than it is.
    public boolean isRecorded(long run) {
        return recorded == run;
    }

    /// Whether peers are refusing this process because another live process is a higher run of its node.
    public boolean isFenced() {
        return fencedTicks > 0;
    }

    public void refusedByPeer() {
        fencedTicks = FENCED_TICKS;
    }

    /// Whether peers have named a later run of this node, which this process has yet to outbid.
    boolean hasHeardOfALaterRun() {
        return !isOrFollows(current(), highestHeardOf.get());
    }

    void close(long run) {
        closed = run;
    }

    void heardOf(long run) {
        if (!isOrFollows(current(), run)) {
            highestHeardOf.accumulateAndGet(run, Math::max);
        }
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
        long run = current();
        if (closed == run) {
            LOG.info("The operator went on without this node. It will recover from its peers before it takes part.");
            giveUpFor(above(run, diskOf(run), random));
            return true;
        }
        long highest = highestHeardOf.get();
        supersededTicks = !isOrFollows(run, highest) ? supersededTicks + 1 : 0;
        if (supersededTicks == 0 || isFenced() || supersededTicks < Math.min(now / 2, OUTBID_AFTER_TICKS)) {
            return false;
        }
        LOG.info("Peers know of a later run of this node. It will recover from them before it takes part.");
        // Two copies of one disk take different numbers, so that the note of one says nothing about the other.
        int disk = diskOf(highest) == diskOf(run) ? current.anotherDisk(random) : diskOf(run);
        giveUpFor(above(highest, disk, random));
        return true;
    }

    /// The disk may be slow to record the next run. If the note outlived a crash until then, the next process would
    /// resume the run that was given up, and its status would say that it has nothing to catch up on.
    private void giveUpFor(long next) {
        log.stopVouching();
        begin(current.followedBy(next));
    }

    void write(LogWriter writer) {
        long run = current();
        LogBlock block = writer.begin();
        current.write(writer.bytes());
        block.whenDurable(() -> {
            log.forgetDamage();
            if (run == current()) {
                log.vouch(run);
            }
            recorded = run;
        });
    }
}
