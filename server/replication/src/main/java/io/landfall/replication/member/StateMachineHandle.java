package io.landfall.replication.member;

import static java.util.Objects.requireNonNull;

import io.landfall.replication.Leadership;
import io.landfall.replication.StateMachine;
import io.landfall.replication.StateStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A member's state machine, which is closed while its state is replaced and once the member has retired.
final class StateMachineHandle {
    private final int group;
    private final RaftWorker worker;
    private final List<Runnable> saving = new ArrayList<>();
    private @Nullable StateMachine open;

    StateMachineHandle(int group, RaftWorker worker) {
        this.group = group;
        this.worker = worker;
    }

    void open() {
        open = worker.machines().open(group);
    }

    boolean isOpen() {
        return open != null;
    }

    long appliedIndex() {
        return open == null ? 0 : open.appliedIndex();
    }

    /// The last entry in the state.
    LogEnd applied() {
        return open == null ? LogEnd.EMPTY : new LogEnd(open.appliedTerm(), open.appliedIndex());
    }

    /// Skips the entry if the state is ahead of the log, as it can be after a restart.
    void apply(long index, int term, byte[] entry) {
        StateMachine machine = requireNonNull(open);
        long applied = machine.appliedIndex();
        if (index == applied + 1) {
            machine.apply(index, term, entry);
        } else if (index > applied) {
            throw new IllegalStateException("Group " + group + " got entry " + index + " after " + applied);
        }
    }

    void lead(Leadership leadership) {
        requireNonNull(open).lead(leadership);
    }

    void follow() {
        requireNonNull(open).follow();
    }

    boolean pinsVoters() {
        return open != null && open.pinsVoters();
    }

    boolean hasFragileWork() {
        return open != null && open.hasFragileWork();
    }

    boolean hasStuckWork() {
        return open != null && open.hasStuckWork();
    }

    boolean isBacklogged() {
        return open != null && open.isBacklogged();
    }

    void leaderChanged(int node) {
        requireNonNull(open).leaderChanged(node);
    }

    /// Also calls back, with nothing saved, if the machine is closed first. The log is always reset after that.
    void save(Runnable saved) {
        saving.add(saved);
        requireNonNull(open).save(() -> {
            if (saving.remove(saved)) {
                saved.run();
            }
        });
    }

    /// Closes the machine, and then makes the pages its whole state.
    void replaceState(StateStore.Import pages, Runnable replaced) {
        StateMachine closing = requireNonNull(open);
        open = null;
        closing.close(() -> worker.await(pages.finish(), _ -> {
            replaced.run();
            List<Runnable> unsaved = List.copyOf(saving);
            saving.clear();
            unsaved.forEach(Runnable::run);
        }));
    }
}
