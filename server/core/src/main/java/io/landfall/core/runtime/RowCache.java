package io.landfall.core.runtime;

import static java.util.Objects.requireNonNull;

import io.landfall.core.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Arrays;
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
///
/// A row is also put among the [RecentRows] when it has been fetched, and whenever it is written. Only this leader
/// writes in its term, so what is found there for a row that is not here is what the store has.
public final class RowCache<R extends CachedRow> {
    private record Unsaved<R>(R row, long entry, int bytes) {}

    private static final int LARGE_BYTES_PER_ROUND = 1 << 20;

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final Function<Bytes, R> newRow;
    private final RecentRows.Scope recent;
    private Map<Bytes, R> rows = new HashMap<>();
    private Queue<Unsaved<R>> uncommitted = new ArrayDeque<>();
    private Queue<Unsaved<R>> unsaved = new ArrayDeque<>();
    /// Rows that are needed whole, and proved longer than their [CachedRow#mostBytes].
    private final Queue<R> large = new ArrayDeque<>();

    private boolean fetchingLarge;
    /// Set while this group has one of the node's places for large rows.
    private @Nullable Runnable leavePlace;

    public RowCache(GroupContext context, ProposalBatcher proposals, RecentRows recent, Function<Bytes, R> newRow) {
        this.recent = recent.newScope();
        this.context = context;
        this.proposals = proposals;
        this.newRow = newRow;
        proposals.atEnd(this::leavePlace);
    }

    /// The row may be used only once [#whenLoaded] says so.
    public R pin(Bytes key) {
        R row = rows.get(key);
        if (row == null) {
            row = newRow.apply(key);
            row.pins++;
            rows.put(key, row);
            fetch(row);
        } else {
            row.pins++;
        }
        return row;
    }

    public void unpin(R row) {
        if (--row.pins == 0) {
            rows.remove(row.key);
        }
    }

    /// The whole of a row as it was last fetched or written, or null.
    ///
    /// @param headBytes its [CachedRow#mostBytes]. A row of exactly that length may have been cut
    public byte @Nullable [] recall(Bytes key, int headBytes) {
        byte[] found = recent.get(key, Integer.MAX_VALUE);
        return found == null || found.length == headBytes ? null : found;
    }

    /// Runs the task when all the rows are loaded, which may be at once.
    public void whenLoaded(List<R> needed, Runnable task) {
        whenLoaded(needed, 0, task);
    }

    /// Call just after logging a decision that writes the row.
    public void written(R row) {
        row.pins++;
        row.unsavedWrites++;
        if (recent.fits(row.key, 0)) {
            remember(row, row.encode(), row.existed);
        }
        row.existed = true;
        int bytes = row.heapBytes();
        uncommitted.add(new Unsaved<>(row, proposals.openEntry(), bytes));
        proposals.unsavedWrites().rowDecided(bytes);
    }

    /// Lets go of rows whose writes are saved, and says whether any rows remain.
    public boolean trim() {
        while (!uncommitted.isEmpty() && proposals.isApplied(uncommitted.element().entry)) {
            proposals.unsavedWrites().rowCommitted(uncommitted.element().bytes);
            unsaved.add(uncommitted.remove());
        }
        while (!unsaved.isEmpty() && proposals.isSaved(unsaved.element().entry)) {
            Unsaved<R> saved = unsaved.remove();
            unpin(saved.row);
            proposals.unsavedWrites().rowSaved(saved.bytes);
            if (--saved.row.unsavedWrites == 0) {
                saved.row.saved();
            }
        }
        proposals.unsavedWrites().report();
        return !rows.isEmpty();
    }

    /// See [LeaderRole#shrink].
    public void shrink() {
        if (rows.isEmpty()) {
            // Each unsaved write pins its row, so the queues are empty too.
            rows = new HashMap<>();
            uncommitted = new ArrayDeque<>();
            unsaved = new ArrayDeque<>();
        }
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

    /// Of a row that is too large, the head is kept. That is enough to check it or overwrite it.
    private void remember(R row, byte @Nullable [] stored, boolean isReused) {
        boolean isCut = stored != null && stored.length > row.mostBytes() && !recent.fits(row.key, stored.length);
        recent.put(row.key, isCut ? Arrays.copyOf(requireNonNull(stored), row.mostBytes()) : stored, isReused);
    }

    private void fetch(R row) {
        byte[] cached = recent.get(row.key, row.mostBytes());
        if (cached != null) {
            context.mark(Metric.CACHE_HIT);
            take(row, cached);
            return;
        }
        context.rows().lookUp(row.key, row.mostBytes(), stored -> {
            if (proposals.hasEnded()) {
                return;
            }
            // A row that was let go meanwhile may have been fetched again, and written.
            if (stored != null && row.pins > 0) {
                context.mark(Metric.CACHE_MISS);
                remember(row, stored, true);
            }
            take(row, stored);
        });
    }

    private void take(R row, byte @Nullable [] head) {
        if (head == null || head.length < row.mostBytes() || !row.needsWholeRow()) {
            load(row, head);
        } else {
            large.add(row);
            if (!fetchingLarge) {
                awaitPlace();
            }
        }
    }

    /// Nobody has been charged for a large row, and an answer keeps it on the heap until its round ends. So large rows
    /// are fetched one at a time, up to [#LARGE_BYTES_PER_ROUND], and the next wait for those answers to leave.
    /// A node may lead hundreds of groups, so each first waits for a place.
    private void awaitPlace() {
        fetchingLarge = !proposals.hasEnded() && !large.isEmpty();
        if (fetchingLarge) {
            context.whenLongRowsFit(leave -> {
                leavePlace = leave;
                fetchLarge(0);
            });
        }
    }

    private void leavePlace() {
        Runnable leave = leavePlace;
        leavePlace = null;
        if (leave != null) {
            leave.run();
        }
    }

    private void fetchLarge(long bytesSoFar) {
        if (proposals.hasEnded()) {
            leavePlace();
        } else if (bytesSoFar >= LARGE_BYTES_PER_ROUND || large.isEmpty()) {
            proposals.hold(() -> context.soon(() -> {
                leavePlace();
                awaitPlace();
            }));
        } else {
            R row = large.remove();
            context.rows().lookUp(row.key, Integer.MAX_VALUE, stored -> {
                if (!proposals.hasEnded()) {
                    load(row, stored);
                    context.soon(() -> fetchLarge(bytesSoFar + (stored == null ? 0 : stored.length)));
                }
            });
        }
    }

    private void load(R row, byte @Nullable [] stored) {
        List<Runnable> waiting = requireNonNull(row.waiting);
        row.waiting = null;
        row.existed = stored != null;
        row.load(stored);
        waiting.forEach(Runnable::run);
    }
}
