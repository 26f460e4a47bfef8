package io.landfall.api;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;

/**
 * Shares the socket writes that a process may make each second among its connections. It is used by the Java client
 * and the node, and is of no use to applications. Any thread may call. See {@code journal/packet-budget.md}.
 *
 * <p>Each connection keeps a <i>gap</i> between two writes, so the first message after a pause leaves at once. Gaps go
 * by one over the square root of a connection's messages, which gives the least total wait for so many writes. They are
 * zero while the process stays under its budget, and never longer than the connection's share of the budget calls for.
 * So a crowd of thin connections, which no gap can batch, exceeds the budget and does not stop the busy ones.
 *
 * <p>Packets can take most of a small machine's cores. So the budget may shrink as those run short.
 */
public final class PacketBudget {
    public static final long LONGEST_GAP_NANOS = 20_000_000;

    /** Even the smallest machine has this many while it has time to spare. */
    public static final int BASE_WRITES_PER_SECOND = 5_000;

    /** A timer is too coarse for a shorter wait. */
    private static final long LEAST_GAP_NANOS = 100_000;

    private static final long PERIOD_NANOS = 25_000_000;

    /** Rates are averaged over about this long. */
    private static final double AVERAGED_SECONDS = 0.1;

    /** The share of a period's excess, or of its slack, that the next period corrects. */
    private static final double GAIN = 0.25;

    private static final int WRITES_PER_CORE = 500;

    /** With the packets that come back, these take a sixth to a third of a core where the network is tunnelled. */
    private static final int LEAST_WRITES_PER_CORE = 1_000;

    /** A packet that stays on its machine passes no device, queue or tunnel. */
    private static final int LOOPBACK_FACTOR = 8;

    private final int writesPerSecond;
    private final LongAdder writes = new LongAdder();
    private final LongAdder gapsNanos = new LongAdder();

    /** The period's writes, each counted as many times as its gap was stretched. */
    private final DoubleAdder spent = new DoubleAdder();

    private final DoubleAdder weightSeconds = new DoubleAdder();
    private final AtomicLong periodStartNanos;
    private volatile double totalWeight;
    private volatile double stretch = 1;

    /** From 0, with no gaps, to 1, at which connections that always have something to send just use the budget. */
    private volatile double tightness;

    public PacketBudget(int writesPerSecond, long nowNanos) {
        this.writesPerSecond = writesPerSecond;
        periodStartNanos = new AtomicLong(nowNanos);
    }

    /** The default for this process. */
    public static int usualWritesPerSecond(boolean overLoopback) {
        int writes =
                BASE_WRITES_PER_SECOND + WRITES_PER_CORE * Runtime.getRuntime().availableProcessors();
        return overLoopback ? LOOPBACK_FACTOR * writes : writes;
    }

    /** Judges HOST:PORT by its text alone, since looking a name up may block. */
    public static boolean isLoopback(String address) {
        String host = HostAndPort.fromString(address).getHost();
        return InetAddresses.isInetAddress(host)
                ? !host.contains("%") && InetAddresses.forString(host).isLoopbackAddress()
                : host.equals("localhost");
    }

    /**
     * Lengthens the gaps in step with the shortage, until the budget is what that many cores can afford when busy.
     *
     * @param shortage from 0, with cores to spare, to 1
     */
    public void setCoreShortage(double shortage, int cores) {
        double mostStretch = Math.max(1, (double) writesPerSecond / cores / LEAST_WRITES_PER_CORE);
        stretch = 1 + shortage * (mostStretch - 1);
    }

    /** How many times as long the gaps are for the shortage of cores. */
    public double stretch() {
        return stretch;
    }

    /** For a new connection. It need not be given back. */
    public Share newShare() {
        return new Share();
    }

    /** By all connections, since the start. */
    public long writes() {
        return writes.sum();
    }

    /** The sum of the gaps that followed those writes. */
    public long gapsNanos() {
        return gapsNanos.sum();
    }

    private void reviewIfDue(long nowNanos) {
        long start = periodStartNanos.get();
        if (nowNanos - start < PERIOD_NANOS || !periodStartNanos.compareAndSet(start, nowNanos)) {
            return;
        }
        double seconds = (nowNanos - start) / 1e9;
        double used = spent.sumThenReset() / seconds / writesPerSecond;
        double weightBefore = totalWeight;
        totalWeight = average(weightBefore, weightSeconds.sumThenReset(), seconds);
        // A long period was a pause, and gives back as much as all the short ones in it would have.
        double excess = used > 1 ? Math.min(used - 1, 1) : (used - 1) * (nowNanos - start) / PERIOD_NANOS;
        double tightnessBefore = tightness;
        tightness = Math.max(0, Math.min(1, tightnessBefore + GAIN * excess));
    }

    private static double average(double rate, double added, double seconds) {
        return (rate * AVERAGED_SECONDS + added) / (AVERAGED_SECONDS + seconds);
    }

    /** One connection's part of the budget. Use it on one thread at a time. */
    public final class Share {
        private double messagesPerSecond;
        private long wroteNanos;

        private Share() {}

        /** Records a write, and returns how many nanoseconds should pass before the next. */
        public long wrote(int messages, long nowNanos) {
            return wrote(messages, 1, nowNanos);
        }

        /** @param peerStretch the other end's {@link #stretch}, which holds if it is greater */
        public long wrote(int messages, double peerStretch, long nowNanos) {
            double times = Math.max(stretch, peerStretch);
            double seconds = messagesPerSecond == 0 ? 0 : (nowNanos - wroteNanos) / 1e9;
            wroteNanos = nowNanos;
            messagesPerSecond = average(messagesPerSecond, Math.max(1, messages), seconds);
            double weight = Math.sqrt(messagesPerSecond);
            weightSeconds.add(weight * Math.min(seconds, AVERAGED_SECONDS));
            writes.increment();
            spent.add(times);
            reviewIfDue(nowNanos);
            long gap = (long)
                    Math.min(LONGEST_GAP_NANOS, 1e9 * times * tightness * totalWeight / weight / writesPerSecond);
            if (gap < LEAST_GAP_NANOS) {
                return 0;
            }
            gapsNanos.add(gap);
            return gap;
        }
    }
}
