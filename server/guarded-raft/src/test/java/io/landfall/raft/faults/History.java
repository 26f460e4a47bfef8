package io.landfall.raft.faults;

import io.landfall.raft.faults.Violation.Kind;
import io.microraft.RaftEndpoint;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Watches one group from outside, and keeps the first violation that it sees.
final class History {
    /// A replica's whole state: the index of its last operation, and a hash of all its operations.
    record State(long index, long hash) {
        static final State EMPTY = new State(0, 0);

        State after(long nextIndex, Object operation) {
            return new State(nextIndex, (hash + nextIndex) * 0x9E3779B97F4A7C15L + operation.hashCode());
        }
    }

    private final long seed;
    private final Map<Long, Long> hashAt = new HashMap<>(Map.of(0L, 0L));
    private final Map<Integer, RaftEndpoint> leaderOfTerm = new HashMap<>();
    private final Set<Object> applied = new HashSet<>();
    private final Set<Object> refused = new HashSet<>();
    private final long[] counts = new long[Event.values().length];
    private long highestShown;
    private @Nullable Violation violation;

    History(long seed) {
        this.seed = seed;
    }

    Optional<Violation> violation() {
        return Optional.ofNullable(violation);
    }

    /// The highest index that any client has been shown.
    long highestShown() {
        return highestShown;
    }

    void count(Event event) {
        counts[event.ordinal()]++;
    }

    long total(Event event) {
        return counts[event.ordinal()];
    }

    void fail(Kind kind, String what) {
        if (violation == null) {
            violation = new Violation(seed, kind, what);
        }
    }

    void threw(Throwable thrown) {
        fail(
                Kind.EXCEPTION,
                thrown + " at " + Arrays.stream(thrown.getStackTrace()).limit(3).toList());
    }

    void leads(int term, RaftEndpoint leader) {
        if (!leaderOfTerm.computeIfAbsent(term, _ -> leader).equals(leader)) {
            fail(Kind.SAFETY, "two leaders in one term");
        }
    }

    void reached(State state) {
        if (hashAt.computeIfAbsent(state.index, _ -> state.hash) != state.hash) {
            fail(Kind.SAFETY, state.index <= highestShown ? "acknowledged history overwritten" : "replicas diverged");
        }
    }

    void applied(Object write) {
        if (applied.add(write) && refused.contains(write)) {
            fail(Kind.SAFETY, "refused write applied");
        }
    }

    void refused(Object write) {
        if (refused.add(write) && applied.contains(write)) {
            fail(Kind.SAFETY, "refused write applied");
        }
    }

    void acknowledged(long shownWhenAsked, State answer) {
        show(answer, shownWhenAsked + 1, "acknowledged history overwritten");
        count(Event.WRITE);
    }

    void read(long shownWhenAsked, State answer) {
        show(answer, shownWhenAsked, "stale read");
        count(Event.READ);
    }

    private void show(State answer, long leastIndex, String otherwise) {
        reached(answer);
        if (answer.index < leastIndex) {
            fail(Kind.SAFETY, otherwise);
        }
        highestShown = Math.max(highestShown, answer.index);
    }
}
