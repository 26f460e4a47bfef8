package io.landfall.server.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.api.PacketBudget;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.replication.net.LinkPace;
import io.landfall.replication.net.VersionPin;

/// Paces the link to one peer by the budgets of both its ends. A packet costs its receiver as much as its sender, so a
/// node that is short of cores says how far it has stretched its gaps, and the peer stretches this link's as far.
final class BudgetedPace implements LinkPace {
    private static final int PERCENT = 100;

    /// Less is not worth a message.
    private static final int LEAST_TOLD_PERCENT = 110;

    private static final long TELLING_NANOS = MILLISECONDS.toNanos(100);

    /// A peer that has cores to spare again says nothing.
    private static final long BELIEVED_NANOS = 5 * TELLING_NANOS;

    private record Heard(int percent, long untilNanos) {}

    private final PacketBudget budget;
    private final PacketBudget.Share share;
    private final VersionPin pin;
    private volatile Heard heard;
    private long tellAtNanos;

    BudgetedPace(PacketBudget budget, VersionPin pin, long nowNanos) {
        this.budget = budget;
        this.pin = pin;
        share = budget.newShare();
        heard = new Heard(PERCENT, nowNanos);
        tellAtNanos = nowNanos;
    }

    @Override
    public long wrote(int messages, long nowNanos) {
        Heard last = heard;
        return share.wrote(messages, last.untilNanos - nowNanos > 0 ? (double) last.percent / PERCENT : 1, nowNanos);
    }

    @Override
    public int stretchToTell(long nowNanos) {
        int percent = (int) (PERCENT * budget.stretch());
        if (percent < LEAST_TOLD_PERCENT
                || tellAtNanos - nowNanos > 0
                || pin.versions().pinned() < ClusterVersion.TOLD_STRETCH) {
            return 0;
        }
        tellAtNanos = nowNanos + TELLING_NANOS;
        return percent;
    }

    @Override
    public void heardStretch(int percent, long nowNanos) {
        heard = new Heard(percent, nowNanos + BELIEVED_NANOS);
    }
}
