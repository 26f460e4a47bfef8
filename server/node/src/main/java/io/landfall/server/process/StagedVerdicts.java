package io.landfall.server.process;

import io.landfall.core.collection.OfflineRivals;
import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.server.process.UnderWay.Begun;
import io.landfall.server.process.UnderWay.Ended;
import io.landfall.server.process.UnderWay.Group;
import io.landfall.server.process.UnderWay.Receipt;
import io.landfall.server.process.UnderWay.Staged;
import io.landfall.server.process.UnderWay.Standing;
import io.landfall.server.process.UnderWay.Unknown;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/// Decides which staged parts of exported copies land, much as a new coordinator would, from all that the surviving
/// folders know. Unlike a coordinator, it may be looking at copies that lack committed entries.
public final class StagedVerdicts {
    public enum Verdict {
        LANDS,
        /// It was lost, or nobody can have been told otherwise as far as these copies go.
        LEFT_OUT,
        /// It may have been confirmed, or has landed elsewhere, but is not known to be whole.
        IN_DOUBT
    }

    public static final Comparator<Group> BY_LOG_END =
            Comparator.comparingInt(Group::term).thenComparingLong(Group::index);

    /// Stands for a part whose checks the file lacks.
    private static final Part RIVAL_OF_ALL =
            new Part(0, List.of(new Part.Touch(Bytes.of("any"), Part.UNCHECKED, new Action.Put(new Value.Int(0)))));

    private record LedgerView(Group shard, UnderWay fact) {}

    /// A COMMIT is sent only once it is decided, so even an entry that never committed proves it.
    private final Set<Ticket> committed = new HashSet<>();
    private final Set<Ticket> refused = new HashSet<>();
    private final Map<Ticket, Set<Integer>> stagedIn = new HashMap<>();
    private final Set<Ticket> ruledOut = new HashSet<>();
    private final Set<Ticket> dispensable = new HashSet<>();
    /// By name. It runs again only after a loss, or if its BEGIN was lost, so only its last ticket can land.
    private final Map<Bytes, Ticket> lastTickets = new HashMap<>();
    private final Map<Ticket, LedgerView> ledger = new HashMap<>();
    private final Map<Integer, Group> newestCopies = new HashMap<>();
    private final Map<Integer, Group> chosenCopies = new HashMap<>();
    /// The chosen copies that end in their drop, after which nothing is staged.
    private final Set<Integer> droppedCopies = new HashSet<>();
    private final Predicate<Group> isComplete;

    /// @param isComplete whether a copy that ends there is known to have every committed entry
    public StagedVerdicts(Predicate<Group> isComplete) {
        this.isComplete = isComplete;
    }

    /// Takes in what any file says.
    public void consider(List<UnderWay> facts) {
        for (UnderWay fact : facts) {
            switch (fact) {
                case Group copy -> newestCopies.merge(copy.group(), copy, BinaryOperator.maxBy(BY_LOG_END));
                case Receipt receipt when receipt.committed() -> committed.add(receipt.ticket());
                case Begun begun -> consider(begun.ticket(), begun.shard(), fact);
                case Ended ended -> consider(ended.ticket(), ended.shard(), fact);
                case Unknown unknown -> consider(unknown.ticket(), unknown.shard(), fact);
                case Receipt _,
                        Staged _,
                        Standing _,
                        UnderWay.Forgotten _,
                        UnderWay.Binding _,
                        UnderWay.Horizon _,
                        UnderWay.Log _,
                        UnderWay.Counter _,
                        UnderWay.Convoy _,
                        UnderWay.Dropped _,
                        UnderWay.Target _,
                        UnderWay.Restore _,
                        UnderWay.Directory _ -> {}
            }
        }
    }

    private void consider(Ticket ticket, Group shard, UnderWay fact) {
        ledger.merge(
                ticket,
                new LedgerView(shard, fact),
                BinaryOperator.maxBy(Comparator.comparing(LedgerView::shard, BY_LOG_END)));
    }

    /// Takes in a copy that will be loaded. A refusal in a worse one may have been overwritten.
    public void choose(List<UnderWay> copy) {
        int group = groupOf(copy);
        for (UnderWay fact : copy) {
            if (fact instanceof Group end) {
                chosenCopies.put(group, end);
            } else if (fact instanceof UnderWay.Dropped) {
                droppedCopies.add(group);
            } else if (fact instanceof Staged part) {
                stagedIn.computeIfAbsent(part.ticket(), _ -> new HashSet<>()).add(group);
                lastTickets.merge(part.parsedId().name(), part.ticket(), BinaryOperator.maxBy(Ticket::compareTo));
            } else if (fact instanceof Receipt receipt && !receipt.committed()) {
                refused.add(receipt.ticket());
            }
        }
    }

    /// The collections show that something has taken the place of this ticket's staged parts.
    public void ruleOut(Ticket ticket) {
        ruledOut.add(ticket);
    }

    /// Nothing is lost without this ticket, so it is left out where another would be in doubt.
    public void dispenseWith(Ticket ticket) {
        dispensable.add(ticket);
    }

    /// -1 for a file of format 1.
    public static int groupOf(List<UnderWay> copy) {
        return !copy.isEmpty() && copy.getFirst() instanceof Group first ? first.group() : -1;
    }

    /// For each part of a chosen copy that writes anything, in the order in which they land.
    ///
    /// @param revision that which the copy has reached
    public Map<Staged, Verdict> of(List<UnderWay> copy, long revision) {
        Map<Staged, Verdict> verdicts = new LinkedHashMap<>();
        Set<Ticket> overtaken = overtaken(copy, revision);
        for (UnderWay fact : copy) {
            if (fact instanceof Staged part && part.part().getActionsCount() > 0) {
                boolean givesWay = overtaken.contains(part.ticket());
                verdicts.put(part, givesWay ? Verdict.LEFT_OUT : of(part, groupOf(copy), revision));
            }
        }
        return verdicts;
    }

    private boolean isRecorded(Ticket ticket, int group) {
        return ledger.get(ticket) instanceof LedgerView view
                && view.fact instanceof Ended ended
                && ended.revisions().getOrDefault(group, 0L) != Ended.UNKNOWN;
    }

    /// The revoked parts of a chosen copy that give way to a part which may land. Of two that are revoked, the first
    /// stays. A check that has contested one counts as landed, unless the part's own outcome shows otherwise.
    public Set<Ticket> overtaken(List<UnderWay> copy, long revision) {
        Map<Ticket, Part> bodies = new HashMap<>();
        Map<Bytes, Long> counters = new HashMap<>();
        Set<Ticket> contested = new HashSet<>();
        List<Ticket> firm = new ArrayList<>();
        List<Ticket> revoked = new ArrayList<>();
        for (UnderWay fact : copy) {
            if (fact instanceof Standing part
                    && part.decoded() instanceof PartState.Dropped dropped
                    && dropped.bodyBytes() > 0) {
                bodies.put(part.ticket(), Part.decode(dropped.body()));
                if (dropped.reason() == Reason.OVERTAKEN) {
                    contested.add(part.ticket());
                }
            } else if (fact instanceof UnderWay.Counter(String key, long value)) {
                counters.put(Bytes.of(key), value);
            } else if (fact instanceof Staged part && of(part, groupOf(copy), revision) != Verdict.LEFT_OUT) {
                (part.revoked() && !isRecorded(part.ticket(), groupOf(copy)) ? revoked : firm).add(part.ticket());
            }
        }
        OfflineRivals rivals = new OfflineRivals(counters);
        firm.forEach(ticket -> rivals.add(bodies.getOrDefault(ticket, RIVAL_OF_ALL)));
        Set<Ticket> overtaken = new HashSet<>();
        for (Ticket ticket : revoked) {
            Part body = bodies.getOrDefault(ticket, RIVAL_OF_ALL);
            if (contested.contains(ticket) || rivals.overtake(body)) {
                overtaken.add(ticket);
            } else {
                rivals.add(body);
            }
        }
        return overtaken;
    }

    /// By its own transaction alone.
    public Verdict of(Staged part, int group, long revision) {
        Ticket ticket = part.ticket();
        LedgerView view = ledger.get(ticket);
        if (!ticket.equals(lastTickets.get(part.parsedId().name()))) {
            return Verdict.LEFT_OUT;
        }
        if (view != null
                && view.fact instanceof Ended ended
                && !ended.revisions().isEmpty()) {
            if (ended.revisions().getOrDefault(group, 0L) == Ended.UNKNOWN) {
                boolean hasLandedElsewhere =
                        ended.revisions().values().stream().anyMatch(each -> each != Ended.UNKNOWN);
                return part.atomic() || hasLandedElsewhere ? Verdict.IN_DOUBT : Verdict.LEFT_OUT;
            }
            // The outcome is that of the ID, so a revision that the copy has passed is another ticket's.
            boolean isOwed = ended.revisions().get(group) instanceof Long own
                    && (own > revision || part.part().getActionsCount() == 0);
            return isOwed ? Verdict.LANDS : Verdict.LEFT_OUT;
        }
        if (ruledOut.contains(ticket)) {
            return Verdict.LEFT_OUT;
        }
        if (committed.contains(ticket)) {
            return Verdict.LANDS;
        }
        if (!part.atomic() || refused.contains(ticket)) {
            return Verdict.LEFT_OUT;
        }
        Group newest = newestCopies.get(ticket.shard());
        // An older copy's loss may have been overwritten.
        UnderWay current =
                view != null && (newest == null || BY_LOG_END.compare(view.shard, newest) >= 0) ? view.fact : null;
        if (current instanceof Ended) {
            return Verdict.LEFT_OUT;
        }
        List<Integer> lacking = current instanceof Begun begun ? lacking(begun) : List.of(group);
        if (lacking.isEmpty()) {
            return Verdict.LANDS;
        }
        // A ticket that was confirmed is open in its shard until each part has landed, and has a part or a receipt
        // in each collection until then. So complete copies refute it, whether it is not open or lacks a part.
        boolean isRefuted =
                newest != null && isComplete.test(newest) && lacking.stream().anyMatch(this::hasCompleteCopy);
        return isRefuted || dispensable.contains(ticket) ? Verdict.LEFT_OUT : Verdict.IN_DOUBT;
    }

    /// The collections in which it is not staged. One that has no copy here may have refused its part.
    private List<Integer> lacking(Begun begun) {
        Set<Integer> staged = stagedIn.getOrDefault(begun.ticket(), Set.of());
        return begun.collections().stream()
                .filter(each -> !staged.contains(each))
                .toList();
    }

    private boolean hasCompleteCopy(int group) {
        return droppedCopies.contains(group)
                || (chosenCopies.get(group) instanceof Group copy && isComplete.test(copy));
    }
}
