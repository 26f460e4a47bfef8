package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.require;
import static java.util.Objects.requireNonNull;

import io.landfall.core.collection.LoggedDecision;
import io.landfall.core.model.Action;
import io.landfall.core.model.Change;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/// The truth that every answer is held to: what the collections' committed logs say, replayed without their code.
final class CommittedLogs {
    static final long NEVER = -1;

    /// A part that was staged.
    static final class Share {
        final TransactionHeader header;
        final Part part;

        /// Its place among the stagings of all collections.
        final long stagedOrder;

        long revokedNanos = NEVER;
        long revision = NEVER;
        boolean isOpen = true;
        boolean isOvertaken;

        /// The transactions that committed a part here that may conflict with it, while it was revoked.
        final Set<Ticket> rivals = new HashSet<>();

        private Share(TransactionHeader header, Part part, long stagedOrder) {
            this.header = header;
            this.part = part;
            this.stagedOrder = stagedOrder;
        }

        boolean landed() {
            return revision != NEVER;
        }
    }

    /// By ticket, and then by collection.
    final Map<Ticket, Map<Integer, Share>> shares = new LinkedHashMap<>();

    private final Set<List<Object>> barred = new HashSet<>();
    private final Map<Integer, List<Map<Bytes, KeyState>>> states = new HashMap<>();
    private final Map<Integer, List<Change>> changes = new HashMap<>();
    private long stagings;

    /// The collection's keys at each revision, from 0.
    List<Map<Bytes, KeyState>> states(int collection) {
        return states.computeIfAbsent(collection, _ -> new ArrayList<>(List.of(Map.of())));
    }

    List<Change> changes(int collection) {
        return changes.computeIfAbsent(collection, _ -> new ArrayList<>());
    }

    int revision(int collection) {
        return changes(collection).size();
    }

    void apply(int collection, LoggedDecision decision, long decidedNanos) {
        Map<Integer, Share> ofTicket = shares.computeIfAbsent(decision.ticket(), _ -> new TreeMap<>());
        Share share = ofTicket.get(collection);
        List<Object> part = List.of(decision.ticket(), collection);
        switch (decision) {
            case LoggedDecision.Staged staged -> {
                require(
                        share == null && !barred.contains(part),
                        "a part is staged twice, or after it was barred",
                        part);
                ofTicket.put(collection, new Share(staged.header(), staged.part(), ++stagings));
            }
            case LoggedDecision.Landed _ -> require(false, "a part is fused with no convoy", part);
            case LoggedDecision.Revoked _ -> requireNonNull(share).revokedNanos = decidedNanos;
            case LoggedDecision.Overtaken _ -> requireNonNull(share).isOvertaken = true;
            case LoggedDecision.Restaged _ -> requireNonNull(share).revokedNanos = NEVER;
            case LoggedDecision.Committed committed -> {
                commit(collection, requireNonNull(share), committed.revision());
                noteRival(collection, committed.ticket(), share.part);
            }
            case LoggedDecision.Barred _ -> {
                barred.add(part);
                if (share != null) {
                    share.isOpen = false;
                }
            }
        }
    }

    private void noteRival(int collection, Ticket ticket, Part committed) {
        for (Map<Integer, Share> ofTicket : shares.values()) {
            if (ofTicket.get(collection) instanceof Share other
                    && other.isOpen
                    && other.revokedNanos != NEVER
                    && (writesWhatIsUsed(committed, other.part) || writesWhatIsUsed(other.part, committed))) {
                other.rivals.add(ticket);
            }
        }
    }

    private static boolean writesWhatIsUsed(Part writer, Part user) {
        return writer.touches().stream()
                .filter(Part.Touch::writes)
                .anyMatch(write -> user.revision() != Part.UNCHECKED
                        || user.touches().stream().anyMatch(use -> use.key().equals(write.key())));
    }

    private void commit(int collection, Share share, long revision) {
        require(share.isOpen, "a part that had ended commits", share.header.id());
        share.isOpen = false;
        share.revision = revision;
        if (revision == 0) {
            return;
        }
        Bytes id = share.header.id().bytes();
        Map<Bytes, KeyState> keys = new HashMap<>(states(collection).getLast());
        List<Change.Write> writes = new ArrayList<>();
        for (Part.Touch touch : share.part.touches()) {
            if (touch.writes()) {
                Value value = after(
                                touch,
                                keys.getOrDefault(touch.key(), KeyState.ABSENT).value())
                        .orElseThrow(() -> new AssertionError("the commit order breaks a bound of " + id));
                keys.compute(
                        touch.key(),
                        (_, _) -> value instanceof Value.Absent ? null : new KeyState(revision, id, value));
                writes.add(new Change.Write(
                        touch.key(), value, touch.action() instanceof Action.Add add ? add.delta() : null));
            }
        }
        states(collection).add(keys);
        changes(collection).add(new Change(revision, id, writes));
    }

    /// The key's value after the action, or none if that is an add which does not fit.
    static Optional<Value> after(Part.Touch touch, Value before) {
        if (!(touch.action() instanceof Action.Add add)) {
            return Optional.of(touch.action() instanceof Action.Put(Value value) ? value : before);
        }
        if (before instanceof Value.Text || before instanceof Value.Binary) {
            return Optional.empty();
        }
        try {
            long sum = Math.addExact(before instanceof Value.Int(long number) ? number : 0, add.delta());
            return sum < add.min() || sum > add.max() ? Optional.empty() : Optional.of(new Value.Int(sum));
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
    }
}
