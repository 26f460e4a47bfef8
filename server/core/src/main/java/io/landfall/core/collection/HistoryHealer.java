package io.landfall.core.collection;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Change;
import io.landfall.core.runtime.GroupContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Fills the holes in one member's history with changes from the others.
///
/// Only an erasure alters a committed change, so Raft has no part in this. A copy of a whole state would not do, since
/// every member may have holes of its own.
///
/// Invariant: what is filled in comes from a member that has carried out every erasure which this one has applied.
/// This one's own sweep may have passed the hole already.
final class HistoryHealer {
    private static final int MOST_CHANGES_AT_ONCE = 1000;

    private record Waiter(Runnable readAgain, Consumer<ToGateway.Missing> unhealed) {}

    private final GroupContext context;
    private final LongSupplier erasures;
    private final BooleanSupplier isClosed;
    /// By the first revision that is missing.
    private final Map<Long, Search> searches = new HashMap<>();

    private long lastWarnedOf;

    /// @param erasures how many this member has applied
    HistoryHealer(GroupContext context, LongSupplier erasures, BooleanSupplier isClosed) {
        this.context = context;
        this.erasures = erasures;
        this.isClosed = isClosed;
    }

    /// Calls back once, unless this member closes meanwhile.
    ///
    /// @param readAgain runs once the rows have the hole's first revision, or the search must begin again
    /// @param unhealed is given the part of the hole that no member has supplied
    void heal(ToGateway.Missing hole, Runnable readAgain, Consumer<ToGateway.Missing> unhealed) {
        Search search = searches.computeIfAbsent(hole.first(), _ -> new Search(hole));
        search.waiters.add(new Waiter(readAgain, unhealed));
        if (search.waiters.size() == 1) {
            search.begin();
        }
    }

    private final class Search {
        final List<Waiter> waiters = new ArrayList<>();
        private final long first;
        private long last;
        private final long erasuresAsked = erasures.getAsLong();
        private int awaited;
        private boolean allLackIt = true;
        private boolean isFound;

        Search(ToGateway.Missing hole) {
            first = hole.first();
            last = hole.last();
        }

        void begin() {
            List<Integer> others = context.otherMembers();
            awaited = others.size();
            var share =
                    new ToCollection.ShareChanges(first - 1, (int) Math.min(last - first + 1, MOST_CHANGES_AT_ONCE));
            Message request = erasuresAsked == 0 ? share : new ToCollection.ShareErased(erasuresAsked, share);
            others.forEach(node -> context.askMember(node, request, this::heard));
            if (others.isEmpty()) {
                giveUp();
            }
        }

        private void heard(@Nullable Message answer) {
            if (isFound || isClosed.getAsBoolean()) {
                return;
            }
            if (answer instanceof ToGateway.Changes page && !page.changes().isEmpty()) {
                fill(page.changes());
                return;
            }
            if (answer instanceof ToGateway.Missing theirs) {
                last = Math.min(last, theirs.last());
            } else {
                allLackIt = false;
            }
            if (--awaited == 0) {
                giveUp();
            }
        }

        private void fill(List<Change> changes) {
            isFound = true;
            if (erasures.getAsLong() > erasuresAsked) {
                searches.remove(first);
                waiters.forEach(waiter -> waiter.readAgain.run());
                return;
            }
            context.rows().rewrite((rows, out) -> HistoryRows.fill(changes, rows, out), filled -> {
                context.warn("its history is damaged, and another member has restored revisions %d to %d"
                        .formatted(first, filled));
                searches.remove(first);
                if (!isClosed.getAsBoolean()) {
                    waiters.forEach(waiter -> waiter.readAgain.run());
                }
            });
        }

        private void giveUp() {
            if (allLackIt && last != lastWarnedOf) {
                lastWarnedOf = last;
                context.warn("its history is damaged, and no member has revisions %d to %d. Its keys are intact"
                        .formatted(first, last));
            }
            searches.remove(first);
            waiters.forEach(waiter -> waiter.unhealed.accept(new ToGateway.Missing(first, last, allLackIt)));
        }
    }
}
