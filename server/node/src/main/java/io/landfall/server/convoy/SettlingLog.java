package io.landfall.server.convoy;

import io.landfall.core.runtime.Convoy;
import io.landfall.core.runtime.ConvoyLog;
import io.landfall.core.runtime.LeaderLog;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Keeps the answers of a group's own log in line until the blocks that they rest on are settled.
final class SettlingLog implements ConvoyLog {
    /// Running it says that the group's own log has answered it.
    private final class Call implements Runnable {
        final long block = appendedBlock;
        final Runnable callback;
        boolean isCommitted;

        Call(Runnable callback) {
            this.callback = callback;
        }

        @Override
        public void run() {
            isCommitted = true;
            member.sharesCommitted(block);
            answer();
        }
    }

    private final LeaderLog log;
    private final ConvoyMember member;
    private final Queue<Call> calls = new ArrayDeque<>(0);

    /// The last block of which a share has been appended, or 0.
    private long appendedBlock;

    private long releasedBlock;
    private boolean isCutOff;

    SettlingLog(LeaderLog log, ConvoyMember member) {
        this.log = log;
        this.member = member;
    }

    @Override
    public int term() {
        return log.term();
    }

    @Override
    public @Nullable Convoy convoy() {
        return member.convoy();
    }

    /// The last block that the replica has been told of.
    @Override
    public long mark() {
        return releasedBlock;
    }

    @Override
    public void nextCarries(long block) {
        appendedBlock = block;
    }

    @Override
    public void append(byte[] entry, Runnable committed) {
        if (!isCutOff) {
            log.append(entry, inLine(committed));
        }
    }

    @Override
    public void appendToApplyLater(byte[] entry, Runnable committed) {
        if (!isCutOff) {
            log.appendToApplyLater(entry, inLine(committed));
        }
    }

    @Override
    public void confirm(Runnable confirmed) {
        if (!isCutOff) {
            log.confirm(inLine(confirmed));
        }
    }

    @Override
    public void applyCommitted() {
        log.applyCommitted();
    }

    @Override
    public boolean isHandingOver() {
        return isCutOff || log.isHandingOver();
    }

    private Runnable inLine(Runnable callback) {
        if (calls.isEmpty() && appendedBlock <= releasedBlock) {
            return callback;
        }
        Call call = new Call(callback);
        calls.add(call);
        return call;
    }

    /// The replica has been told that all blocks through this one are settled.
    void released(long block) {
        releasedBlock = block;
        answer();
    }

    private void answer() {
        while (!calls.isEmpty() && calls.element().isCommitted && calls.element().block <= releasedBlock) {
            calls.remove().callback.run();
        }
    }

    /// Takes no more calls in this term, because the role's memory rests on a share that will be discarded.
    void cutOff() {
        isCutOff = true;
    }

    /// For the next convoy, which numbers its blocks anew. All shares so far must have been released.
    void startOver() {
        if (appendedBlock > releasedBlock || calls.stream().anyMatch(call -> call.block > 0)) {
            throw new IllegalStateException("a call still waits for block " + appendedBlock + " of the last convoy");
        }
        appendedBlock = 0;
        releasedBlock = 0;
    }

    /// No share is ahead of later calls.
    void convoyEnded() {
        appendedBlock = 0;
    }
}
