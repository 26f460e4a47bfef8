package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.function.BooleanSupplier;

/// Slowly reads, once, the changes that were stored in formats up to 9, and has their holes healed while other members
/// can still do that. No checksum shows those holes. See `journal/bugs/holes-in-the-history.md`.
final class HistoryScrubber {
    /// The revision that it has reached. It goes with a copy of the state, as the holes after it do.
    private static final Bytes PROGRESS_ROW = Bytes.of("scrubbed");

    private static final int PAGE = 1000;
    private static final long LEAST_REST_NANOS = MILLISECONDS.toNanos(20);
    private static final int REST_PER_READING_TIME = 20;
    private static final long BETWEEN_PASSES_NANOS = SECONDS.toNanos(10);

    private final GroupContext context;
    private final HistoryHealer healer;
    private final BooleanSupplier isClosed;
    private final long lastSuspect;

    /// Each change up to this one is whole, pruned or lost on all members.
    private long scrubbedThrough;

    /// Ahead of that once a pass has gone beyond a hole that a silent member may yet fill.
    private long position;

    HistoryScrubber(GroupContext context, GroupRows.View saved, HistoryHealer healer, BooleanSupplier isClosed) {
        this.context = context;
        this.healer = healer;
        this.isClosed = isClosed;
        lastSuspect = CommitHistory.lastSuspect(saved);
        byte[] progress = saved.get(GroupRows.Table.STATE, PROGRESS_ROW.array());
        scrubbedThrough = progress == null ? 0 : new Decoder(progress).number();
    }

    void start() {
        beginPassAfter(LEAST_REST_NANOS);
    }

    private void beginPassAfter(long nanos) {
        position = scrubbedThrough;
        if (position < lastSuspect) {
            context.schedule(nanos, this::readPage);
        }
    }

    private void readPage() {
        if (isClosed.getAsBoolean()) {
            return;
        }
        var request = new ToCollection.ListChanges(position, PAGE, true);
        long beganNanos = context.nanoTime();
        context.rows().read(rows -> CommitHistory.changes(rows, request, context.sizes()), page -> {
            if (!isClosed.getAsBoolean()) {
                judge(page, Math.max(LEAST_REST_NANOS, REST_PER_READING_TIME * (context.nanoTime() - beganNanos)));
            }
        });
    }

    private void judge(ToGateway page, long restNanos) {
        switch (page) {
            case ToGateway.Missing hole ->
                healer.heal(
                        hole,
                        () -> context.schedule(restNanos, this::readPage),
                        left -> passTo(left.last(), left.isLost(), restNanos));
            case ToGateway.Pruned(long through) -> passTo(through, true, restNanos);
            case ToGateway.Changes whole -> passTo(whole.changes().getLast().revision(), true, restNanos);
            default -> throw new IllegalStateException("not a page of changes: " + page);
        }
    }

    private void passTo(long revision, boolean isSettled, long restNanos) {
        if (isSettled && position == scrubbedThrough) {
            scrubbedThrough = revision;
            byte[] progress = new Encoder().number(revision).toArray();
            context.rows().write(rows -> rows.put(GroupRows.Table.STATE, PROGRESS_ROW.array(), progress), () -> {});
        }
        position = revision;
        if (position < lastSuspect) {
            context.schedule(restNanos, this::readPage);
        } else {
            beginPassAfter(BETWEEN_PASSES_NANOS);
        }
    }
}
