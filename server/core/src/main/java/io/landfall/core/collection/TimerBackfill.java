package io.landfall.core.collection;

import static io.landfall.core.runtime.GroupRows.Table.KEYS;

import io.landfall.core.model.DatedTimer;
import io.landfall.core.model.Timer;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.PageBudget;
import io.landfall.core.runtime.RowSweep;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/// Copies timers into those [KeyRows] that lack them, because an earlier build wrote them or a restore loaded them.
/// Each member does that by itself, and no key is read from its rows meanwhile.
final class TimerBackfill {
    private final RowSweep sweep;
    private final List<Runnable> waiting = new ArrayList<>(0);
    private boolean isDone;

    TimerBackfill(GroupContext context, BooleanSupplier isClosed, boolean isDone) {
        sweep = RowSweep.growing(context, isClosed);
        this.isDone = isDone;
    }

    /// Whether each key's row has its timer.
    boolean isDone() {
        return isDone;
    }

    void becomesNeeded() {
        isDone = false;
    }

    /// Call once all rows that may lack their timers are saved.
    void start() {
        sweep.run(TimerBackfill::step, () -> {
            isDone = true;
            waiting.forEach(Runnable::run);
            waiting.clear();
        });
    }

    void whenDone(Runnable task) {
        if (isDone) {
            task.run();
        } else {
            waiting.add(task);
        }
    }

    private static RowSweep.Progress step(GroupRows.View saved, GroupRows.Writer writer, Bytes from) {
        Bytes[] next = {Bytes.EMPTY};
        PageBudget budget = new PageBudget(RowSweep.STEP_ROWS, SizeLimits.USUAL);
        saved.scan(KEYS, (from.isEmpty() ? Timer.row(0, Bytes.EMPTY) : from).array(), (stored, timerRow) -> {
            Bytes row = new Bytes(stored);
            if (!Timer.isRow(row) || budget.isSpent()) {
                next[0] = Timer.isRow(row) ? row : Bytes.EMPTY;
                return false;
            }
            Bytes key = Timer.keyOf(row);
            byte[] keyRow = saved.get(KEYS, key.array());
            budget.spend(timerRow.length + (keyRow == null ? 0 : keyRow.length));
            if (keyRow != null && KeyRows.revision(keyRow) == KeyRows.revision(timerRow)) {
                DatedTimer timer =
                        DatedTimer.of(row, KeyRows.state(row, timerRow).value());
                Encoder whole = new Encoder();
                KeyRows.writeRow(key, KeyRows.state(key, keyRow).expiring(timer), KeyRows.isOnlyCopy(keyRow), whole);
                writer.put(KEYS, key.array(), whole);
            }
            return true;
        });
        return new RowSweep.Progress(next[0], 0);
    }
}
