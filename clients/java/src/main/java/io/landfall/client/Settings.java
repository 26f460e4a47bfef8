package io.landfall.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a client behaves. Immutable: start from {@link #defaults()}, and each {@code with} method returns a copy.
 *
 * <p>The naive design is {@code withChecks(WHOLE_COLLECTION).withHold(ZERO).withTurns(NEVER)}.
 */
public final class Settings implements Cloneable {
    /** When a read inside {@code transact} waits its turn on its keys, so that it gets them next. */
    public enum Turns {
        NEVER,
        ON_RETRY,
        ALWAYS
    }

    /** What a read inside {@code transact} makes the transaction depend on. */
    public enum Checks {
        PER_KEY,
        // Loses the attempt if anything in a collection that it read has changed. That gains no speed: 71 and
        // 89 commits a second against 101 and 75, among 20 rivals. Off, because a collection then has one
        // winner a round trip. Turn it on if a decision rests on more of a collection than the keys that were
        // read. See journal/contention.md.
        WHOLE_COLLECTION
    }

    Duration deadline = Duration.ofSeconds(30);
    Duration patience = Duration.ofSeconds(2);
    Turns turns = Turns.ALWAYS;
    Checks checks = Checks.PER_KEY;

    @Nullable
    Duration hold;

    @Nullable
    Duration timeout;

    boolean atomic;
    Credentials credentials = Credentials.defaults();
    boolean discovery = true;
    boolean waitOutOverload = true;
    int maxOpenCalls = 400_000;
    int streamsPerNode = 1;

    /** A second. With the application's own work, a call takes a thread about 10 µs. This leaves room for bursts. */
    int callsPerStream = 50_000;

    @Nullable
    Duration linger;

    private Settings() {}

    public static Settings defaults() {
        return new Settings();
    }

    /**
     * Whether the client finds the cluster's other nodes through those that it is given, and calls them too. It does by
     * default. Turn it off if every call must pass through a proxy.
     */
    public Settings withDiscovery(boolean on) {
        Settings copy = clone();
        copy.discovery = on;
        return copy;
    }

    /** For a secured cluster. By default, {@link Credentials#defaults()}. */
    public Settings withCredentials(Credentials credentials) {
        Settings copy = clone();
        copy.credentials = credentials;
        return copy;
    }

    /**
     * How long a call, or a whole {@code transact}, keeps trying. 30 s by default. Large calls are sent a few at a
     * time, and waiting behind others that are being answered does not count. A {@code transact} keeps the last
     * quarter, and 2 s at most, for asking the ledger whether its name has landed: it starts no run or read then.
     */
    public Settings withDeadline(Duration deadline) {
        Settings copy = clone();
        copy.deadline = deadline;
        return copy;
    }

    /**
     * The longest line that a read inside {@code transact} joins: 2 s by default, and never more than half of the time
     * that is left. A key with a longer one fails the call at once, with a {@link LandfallException#saturatedKey}.
     * A call that is older than this also fails so if an attempt is lost on a saturated key.
     */
    public Settings withPatience(Duration patience) {
        Settings copy = clone();
        copy.patience = patience;
        return copy;
    }

    /** {@code ALWAYS} by default. */
    public Settings withTurns(Turns turns) {
        Settings copy = clone();
        copy.turns = turns;
        return copy;
    }

    /** {@code PER_KEY} by default. */
    public Settings withChecks(Checks checks) {
        Settings copy = clone();
        copy.checks = checks;
        return copy;
    }

    /** How long a part that {@code transact} staged is safe from rivals. By default the cluster decides. */
    public Settings withHold(Duration hold) {
        Settings copy = clone();
        copy.hold = hold;
        return copy;
    }

    /** Makes every {@code transact} and repair {@link Draft#atomic atomic}, which says why that is not the default. */
    public Settings withAtomic(boolean atomic) {
        Settings copy = clone();
        copy.atomic = atomic;
        return copy;
    }

    /** How long one attempt of {@code transact} may take to stage its parts. By default the cluster decides. */
    public Settings withTimeout(Duration timeout) {
        Settings copy = clone();
        copy.timeout = timeout;
        return copy;
    }

    /**
     * By default a call waits in the client while the cluster is overloaded, and one that a node refuses is sent again.
     * With {@code false} it fails with {@code RESOURCE_EXHAUSTED}, unless an earlier copy of it may have got through.
     */
    public Settings withWaitOutOverload(boolean waitOutOverload) {
        Settings copy = clone();
        copy.waitOutOverload = waitOutOverload;
        return copy;
    }

    /** Bounds memory: further calls fail with {@code RESOURCE_EXHAUSTED}, but streams go on. 400,000 by default. */
    public Settings withMaxOpenCalls(int maxOpenCalls) {
        Settings copy = clone();
        copy.maxOpenCalls = positive(maxOpenCalls);
        return copy;
    }

    /** Each stream has its own connection. By default a node has one, and up to five while it is sent very many calls. */
    public Settings withStreamsPerNode(int streamsPerNode) {
        Settings copy = clone();
        copy.streamsPerNode = positive(streamsPerNode);
        return copy;
    }

    /**
     * The least time between two messages on a stream, so that a busy one fills them. The node does the same with its
     * answers, up to 2 ms. By default it is a quarter of the measured trip to each node and back, and 1 ms at most.
     * It grows, up to 20 ms, while the process would otherwise send thousands of packets a second.
     */
    public Settings withLinger(Duration linger) {
        Settings copy = clone();
        copy.linger = linger;
        return copy;
    }

    private static int positive(int value) {
        if (value < 1) {
            throw new IllegalArgumentException("Must be at least 1, but was " + value + ".");
        }
        return value;
    }

    @Override
    protected Settings clone() {
        try {
            return (Settings) super.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }
}
