package io.landfall.core.group;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.wire.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/// Packs a leader's decisions into log entries, and holds its answers until they are true.
///
/// Rounds that take longer than the pace overlap, and finish in the order in which they started.
///
/// Invariant: a held task runs only after every decision made before it has committed, and after a majority has
/// confirmed the leadership at some later moment than it was held. So an answer rests on the committed log alone,
/// and a read is up to date.
public final class Rounds {
    private static final int FULL_ENTRY_BYTES = 1 << 20;
    private static final int MAX_BYTES_IN_FLIGHT = 2 * FULL_ENTRY_BYTES;
    private static final int MAX_SEALED = 32;
    private static final int MAX_HELD = 100_000;

    /// A thread with time to spare takes up to this much off the pace, and nothing once it is fully strained.
    private static final long MOST_HASTE_NANOS = 4_000_000;

    private static final double EASY_STRAIN = 0.33;
    private static final double FULL_STRAIN = 0.65;

    private record Round(byte[] entry, List<Runnable> held) {}

    private final Host host;
    private final Replica replica;
    private final Log log;
    private final long paceNanos;
    private final Queue<Round> sealed = new ArrayDeque<>();
    private final Encoder decisions = new Encoder();
    private List<Runnable> held = new ArrayList<>();
    private Runnable beforeEach = () -> {};
    private long sealedEntries;
    private long lastStartNanos;
    /// Requests for a round since the last one started.
    private int demand;
    private int inFlight;
    private int bytesInFlight;
    private boolean hurried;
    private boolean startRequested;
    private boolean timerSet;
    private boolean ended;

    Rounds(Host host, Replica replica, Log log) {
        this.host = host;
        this.replica = replica;
        this.log = log;
        paceNanos = host.settings().pace().toNanos();
        sealedEntries = replica.appliedEntries();
        lastStartNanos = host.nanoTime() - paceNanos;
    }

    public int term() {
        return log.term();
    }

    /// Where to write a decision. All that is written before the next call commits together or not at all.
    public Encoder decide() {
        if (decisions.size() >= FULL_ENTRY_BYTES) {
            seal();
        }
        if (demand == 0) {
            request();
        }
        return decisions;
    }

    public void hold(Runnable task) {
        held.add(task);
        request();
    }

    public void answer(Address to, Message message) {
        hold(() -> host.reply(to, message));
    }

    /// Asks for [Leader#beforeRound] to be called.
    public void request() {
        demand++;
        if (hasRoom() && !startRequested && (!timerSet || skipsThePace())) {
            startSoon();
        }
    }

    /// Starts the next round without waiting for the pace. A key with a line of rivals serves one of them for every two
    /// rounds, so each wait would lower its rate.
    public void hurry() {
        hurried = true;
        request();
    }

    /// Whether new work should wait, because more has been decided than the next round can carry or the store is
    /// behind.
    public boolean isFull() {
        return !sealed.isEmpty() || replica.isBacklogged();
    }

    UnsavedWrites unsavedWrites() {
        return replica.unsavedWrites();
    }

    /// Whether rounds have been stuck for so long that taking any more in would exhaust memory.
    boolean isSwamped() {
        return sealed.size() >= MAX_SEALED || held.size() >= MAX_HELD;
    }

    public boolean hasEnded() {
        return ended;
    }

    /// The number of the entry that the latest decision went into, for [#isSaved].
    long openEntry() {
        return sealedEntries + 1;
    }

    boolean isSaved(long entry) {
        return replica.savedEntries() >= entry;
    }

    boolean isIdle() {
        return inFlight == 0 && demand == 0;
    }

    void beforeEach(Runnable task) {
        beforeEach = task;
    }

    void end() {
        ended = true;
    }

    private boolean hasRoom() {
        return inFlight < host.settings().depth() && bytesInFlight < MAX_BYTES_IN_FLIGHT;
    }

    private boolean skipsThePace() {
        return hurried || (inFlight == 0 && demand >= host.settings().fullRound());
    }

    private void startSoonIfWanted() {
        if (hasRoom() && !startRequested && (demand > 0 || !sealed.isEmpty())) {
            startSoon();
        }
    }

    private void startSoon() {
        startRequested = true;
        host.soon(() -> {
            startRequested = false;
            startIfDue();
        });
    }

    /// A round costs the same whatever it carries, so one that is far from full waits for the pace.
    private void startIfDue() {
        if (ended || !hasRoom() || (demand == 0 && sealed.isEmpty())) {
            return;
        }
        long early = lastStartNanos + currentPaceNanos() - host.nanoTime();
        if (early <= 0 || skipsThePace() || !sealed.isEmpty()) {
            start();
        } else if (!timerSet) {
            timerSet = true;
            host.schedule(early, () -> {
                timerSet = false;
                startSoon();
            });
        }
    }

    private long currentPaceNanos() {
        return paceNanos - host.hasteNanos(MOST_HASTE_NANOS, EASY_STRAIN, FULL_STRAIN);
    }

    private void start() {
        inFlight++;
        if (sealed.isEmpty()) {
            beforeEach.run();
            seal();
            demand = sealed.size() > 1 ? 1 : 0;
            hurried = false;
        }
        Round round = sealed.remove();
        if (round.entry.length == 0 && round.held.isEmpty()) {
            inFlight--;
            return;
        }
        host.mark(Mark.ROUND);
        long startNanos = host.nanoTime();
        lastStartNanos = startNanos;
        bytesInFlight += round.entry.length;
        if (round.entry.length > 0) {
            log.append(round.entry, () -> finish(round, startNanos));
        } else {
            log.confirm(() -> finish(round, startNanos));
        }
        startSoonIfWanted();
    }

    private void seal() {
        sealed.add(new Round(decisions.toArray(), held));
        sealedEntries += decisions.size() > 0 ? 1 : 0;
        decisions.recycle();
        held = new ArrayList<>();
    }

    private void finish(Round round, long startNanos) {
        host.mark(Mark.ROUND_MICROS, NANOSECONDS.toMicros(host.nanoTime() - startNanos));
        round.held.forEach(Runnable::run);
        inFlight--;
        bytesInFlight -= round.entry.length;
        startSoonIfWanted();
    }
}
