package io.landfall.core.group;

import static java.util.Objects.requireNonNull;

import io.landfall.core.wire.Bytes;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The rows that a leader is working with.
///
/// Invariant: a row stays here while it is pinned, and from any write until that write is saved. So a row that is not
/// here is up to date in the store, and nothing can write it while it is being fetched.
public final class RowCache<R extends CachedRow> {
    private record Unsaved<R>(R row, long entry, int bytes) {}

    private static final int LARGE_BYTES_PER_ROUND = 1 << 20;

    private final Host host;
    private final Rounds rounds;
    private final Function<Bytes, R> newRow;
    private final Map<Bytes, R> rows = new HashMap<>();
    private final Queue<Unsaved<R>> unsaved = new ArrayDeque<>();
    /// Rows that are needed whole, and proved longer than their [CachedRow#mostBytes].
    private final Queue<R> large = new ArrayDeque<>();

    private boolean fetchingLarge;

    public RowCache(Host host, Rounds rounds, Function<Bytes, R> newRow) {
        this.host = host;
        this.rounds = rounds;
        this.newRow = newRow;
    }

    /// The row may be used only once [#whenLoaded] says so.
    public R pin(Bytes key) {
        R row = rows.get(key);
        if (row == null) {
            row = newRow.apply(key);
            rows.put(key, row);
            fetch(row);
        }
        row.pins++;
        return row;
    }

    public void unpin(R row) {
        if (--row.pins == 0) {
            rows.remove(row.key);
        }
    }

    /// Runs the task when all the rows are loaded, which may be at once.
    public void whenLoaded(List<R> needed, Runnable task) {
        whenLoaded(needed, 0, task);
    }

    /// Call just after logging a decision that writes the row.
    public void written(R row) {
        row.pins++;
        int bytes = row.heapBytes();
        unsaved.add(new Unsaved<>(row, rounds.openEntry(), bytes));
        rounds.unsavedWrites().addLeadersRows(bytes);
    }

    /// Lets go of rows whose writes are saved, and says whether any rows remain.
    public boolean trim() {
        while (!unsaved.isEmpty() && rounds.isSaved(unsaved.element().entry)) {
            Unsaved<R> saved = unsaved.remove();
            unpin(saved.row);
            rounds.unsavedWrites().addLeadersRows(-saved.bytes);
        }
        rounds.unsavedWrites().report();
        return !rows.isEmpty();
    }

    private void whenLoaded(List<R> needed, int from, Runnable task) {
        for (int i = from; i < needed.size(); i++) {
            List<Runnable> waiting = needed.get(i).waiting;
            if (waiting != null) {
                int next = i + 1;
                waiting.add(() -> whenLoaded(needed, next, task));
                return;
            }
        }
        task.run();
    }

    private void fetch(R row) {
        host.rows().lookUp(row.key, row.mostBytes(), stored -> {
            if (rounds.hasEnded()) {
                return;
            }
            if (stored == null || stored.length < row.mostBytes() || !row.needsWholeRow()) {
                load(row, stored);
            } else {
                large.add(row);
                if (!fetchingLarge) {
                    fetchLarge(0);
                }
            }
        });
    }

    /// Nobody has been charged for a large row, and an answer keeps it on the heap until its round ends. So large rows
    /// are fetched one at a time, up to [#LARGE_BYTES_PER_ROUND], and the next wait for those answers to leave.
    private void fetchLarge(long bytesSoFar) {
        fetchingLarge = !rounds.hasEnded() && (bytesSoFar > 0 || !large.isEmpty());
        if (fetchingLarge && (bytesSoFar >= LARGE_BYTES_PER_ROUND || large.isEmpty())) {
            rounds.hold(() -> host.soon(() -> fetchLarge(0)));
        } else if (fetchingLarge) {
            R row = large.remove();
            host.rows().lookUp(row.key, Integer.MAX_VALUE, stored -> {
                if (!rounds.hasEnded()) {
                    load(row, stored);
                    host.soon(() -> fetchLarge(bytesSoFar + (stored == null ? 0 : stored.length)));
                }
            });
        }
    }

    private void load(R row, byte @Nullable [] stored) {
        List<Runnable> waiting = requireNonNull(row.waiting);
        row.waiting = null;
        row.load(stored);
        waiting.forEach(Runnable::run);
    }
}
