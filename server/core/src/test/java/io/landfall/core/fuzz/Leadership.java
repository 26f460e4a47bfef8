package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.MILLI;
import static io.landfall.core.fuzz.Scene.require;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToGateway;
import io.landfall.core.runtime.LeaderLog;
import io.landfall.core.runtime.LeaderRunner;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One member's term, and the log as it sees it.
final class Leadership implements LeaderLog {
    /// @param entry null if it only confirms the leader
    private record Round(byte @Nullable [] entry, Runnable done, long beganNanos, boolean appliesLater) {}

    final Member member;
    final LeaderRunner running;

    /// The gateway's requests that have yet to be answered.
    final Map<ReplyAddress, Message> requests = new HashMap<>();

    boolean isDeposed;

    private final Scene scene;
    private final Group group;
    private final int term;
    private final Deque<Round> rounds = new ArrayDeque<>();
    private long lastRoundEndsNanos;
    private boolean hasUnapplied;
    private boolean hasEnded;

    Leadership(Scene scene, Group group, Member member, int term) {
        this.scene = scene;
        this.group = group;
        this.member = member;
        this.term = term;
        member.leadership = this;
        running = new LeaderRunner(member, member.replica, this);
    }

    @Override
    public int term() {
        return term;
    }

    @Override
    public void append(byte[] entry, Runnable committed) {
        begin(new Round(entry, committed, scene.nowNanos(), false));
    }

    @Override
    public void appendToApplyLater(byte[] entry, Runnable committed) {
        begin(new Round(entry, committed, scene.nowNanos(), true));
    }

    @Override
    public void applyCommitted() {
        if (hasUnapplied) {
            hasUnapplied = false;
            member.catchUp();
        }
    }

    @Override
    public void confirm(Runnable confirmed) {
        begin(new Round(null, confirmed, scene.nowNanos(), false));
    }

    private void begin(Round round) {
        rounds.add(round);
        long endNanos =
                scene.nowNanos() + 1 + scene.dice.below(scene.mix.shape().roundMicros() * 1000L);
        lastRoundEndsNanos = Math.max(lastRoundEndsNanos, Math.max(group.stalledUntilNanos, endNanos));
        scene.after(lastRoundEndsNanos - scene.nowNanos(), this::finishRound);
    }

    private void finishRound() {
        if (isDeposed || hasEnded) {
            return;
        }
        Round round = rounds.remove();
        if (round.entry != null) {
            group.commit(term, round.entry, round.beganNanos);
            if (!hasUnapplied && round.appliesLater) {
                scene.after(50 * MILLI, this::applyCommitted);
            }
            hasUnapplied = true;
        }
        if (!round.appliesLater) {
            applyCommitted();
        }
        round.done.run();
    }

    /// Some of its entries that were in flight survive the election, and it never learns which.
    void depose() {
        applyCommitted();
        for (int surviving = scene.dice.below(rounds.size() + 1); surviving > 0; surviving--) {
            Round round = rounds.remove();
            if (round.entry != null) {
                group.commit(term, round.entry, round.beganNanos);
            }
        }
        isDeposed = true;
    }

    void end() {
        if (hasEnded) {
            return;
        }
        hasEnded = true;
        hasUnapplied = false;
        running.end();
        group.lingering.remove(this);
        member.leadership = null;
        require(member.budget.chargedBytes == 0, "memory stays charged after a term", member.budget.chargedBytes);
    }

    void receive(ReplyAddress from, Message message) {
        if (Gateway.sent(from)) {
            Message earlier = requests.get(from);
            if (message instanceof ToGateway.Cancel) {
                if (earlier != null) {
                    running.cancelled(from, earlier);
                }
                return;
            }
            if (earlier != null) {
                running.askedAgain(message);
                return;
            }
            requests.put(from, message);
        }
        scene.note(() -> "group " + group.id + " in term " + term + " gets " + message);
        if (!running.receive(from, message)) {
            requests.remove(from);
        }
    }

    /// A round that has been stalled may hold work which nothing else shows.
    boolean isIdle() {
        return running.open() == 0
                && requests.isEmpty()
                && member.budget.chargedBytes == 0
                && rounds.stream().allMatch(round -> scene.nowNanos() - round.beganNanos < 200 * MILLI);
    }

    @Override
    public String toString() {
        return running.open() + " open, " + member.budget.chargedBytes + " bytes charged, asked " + requests.values();
    }
}
