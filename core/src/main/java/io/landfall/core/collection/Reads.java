package io.landfall.core.collection;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.Rounds;
import io.landfall.core.group.RowCache;
import io.landfall.core.group.Rows;
import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.ProvisionalRevisions;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Serves reads. An up-to-date one sees all that the leader has decided, and is answered once that has committed. A
/// tentative one is answered at once, and its reader's part checks it later.
final class Reads {
    private static final int MAX_ANSWER_BYTES = 3 << 20;

    private final Host host;
    private final Rounds rounds;
    private final CollectionReplica replica;
    private final RowCache<Slot> cache;
    private final Slot whole;
    private final Turns turns;
    private final Admission admission;
    private final TentativeValues tentative;

    Reads(
            Host host,
            Rounds rounds,
            CollectionReplica replica,
            RowCache<Slot> cache,
            Slot whole,
            Turns turns,
            Admission admission,
            TentativeValues tentative) {
        this.host = host;
        this.rounds = rounds;
        this.replica = replica;
        this.cache = cache;
        this.whole = whole;
        this.turns = turns;
        this.admission = admission;
        this.tentative = tentative;
    }

    /// Takes no lock, and never waits for a staged part. Without a turn nothing would keep the meaning of a provisional
    /// revision in memory, so a read that meets an uncommitted write waits for the round.
    void read(Address from, ToCollection.Read request) {
        List<Slot> slots = pin(request);
        cache.whenLoaded(slots, () -> {
            if (request.tentative() && slots.stream().allMatch(tentative::isCommitted)) {
                answerNow(from, slots, slot -> slot.state, false);
            } else {
                answerOnceConfirmed(from, slots, false);
            }
        });
    }

    /// A shared turn is for keys that are only checked, and promises real revisions as a read without a turn does.
    void takeTurn(Address from, ToCollection.TakeTurn request) {
        List<Slot> slots = pin(request.read());
        long askedNanos = host.nanoTime();
        Turn.Read read = new Turn.Read() {
            @Override
            public void answer(Turn turn) {
                if (turn.tentative
                        && !request.shared()
                        && slots.stream().noneMatch(tentative::showsUncommittedDelete)) {
                    answerNow(from, slots, slot -> tentative.read(slot, turn), turn.blockedOnce);
                } else if (turn.tentative && slots.stream().allMatch(tentative::isCommitted)) {
                    answerNow(from, slots, slot -> slot.state, turn.blockedOnce);
                } else {
                    answerOnceConfirmed(from, slots, turn.blockedOnce);
                }
            }

            @Override
            public void refuse(ToGateway refusal) {
                slots.forEach(cache::unpin);
                host.reply(from, refusal);
            }
        };
        cache.whenLoaded(slots, () -> {
            ToGateway refusal = turns.refusal(request, slots);
            Turn turn = refusal == null ? turns.join(request, slots, from, askedNanos, read) : null;
            if (turn != null) {
                admission.enqueue(turn);
            } else {
                read.refuse(refusal != null ? refusal : ToGateway.Declined.NO_ROOM);
            }
        });
    }

    void endTurn(Address from, ToCollection.EndTurn request) {
        turns.giveUp(request.name());
        read(from, request.read());
    }

    void scan(Address from, ToCollection.Scan request) {
        rounds.hold(() -> replica.answerFromRows(from, rows -> Keys.scan(rows, request, host.sizes())));
    }

    void changes(Address from, ToCollection.ListChanges request) {
        rounds.hold(() -> replica.answerChanges(from, request));
    }

    private List<Slot> pin(ToCollection.Read request) {
        List<Slot> slots = new ArrayList<>(request.keys().size());
        request.keys().forEach(key -> slots.add(cache.pin(key)));
        return slots;
    }

    private void answerNow(Address to, List<Slot> slots, Function<Slot, KeyState> view, boolean contended) {
        answer(to, slots, view, ProvisionalRevisions.NONE, contended).run();
    }

    private void answerOnceConfirmed(Address to, List<Slot> slots, boolean contended) {
        rounds.hold(answer(to, slots, slot -> slot.state, whole.state.revision(), contended));
    }

    /// Takes the states and unpins the slots now. The task sends the answer.
    private Runnable answer(
            Address to, List<Slot> slots, Function<Slot, KeyState> view, long revision, boolean contended) {
        List<KeyState> states = new ArrayList<>(slots.size());
        boolean anyElsewhere = false;
        for (Slot slot : slots) {
            states.add(view.apply(slot));
            anyElsewhere |= Keys.isElsewhere(states.getLast());
            cache.unpin(slot);
        }
        if (!anyElsewhere) {
            return () -> host.reply(to, withinLimit(revision, states, contended));
        }
        List<Bytes> keys = slots.stream().map(slot -> slot.key).toList();
        return () -> answerWithLargeValues(to, revision, keys, states, contended);
    }

    /// Nobody has been charged for large values, so they are fetched only when the answer can leave at once.
    private void answerWithLargeValues(
            Address to, long revision, List<Bytes> keys, List<KeyState> heads, boolean contended) {
        Optional<Message> cached =
                withLargeValues(key -> cache.recall(key, Keys.HEAD_BYTES), revision, keys, heads, contended);
        if (cached.isPresent()) {
            host.reply(to, cached.get());
            return;
        }
        replica.read(
                to,
                rows -> withLargeValues(
                        key -> rows.get(Rows.Table.KEYS, key.array()), revision, keys, heads, contended),
                answer -> answer.ifPresentOrElse(whole -> host.reply(to, whole), () -> readAgain(to, keys, contended)));
    }

    /// A value was overwritten while it was being fetched. All the keys are now read from one later moment of the
    /// rows, as a scan would, so no writer can make the read start a third time.
    private void readAgain(Address to, List<Bytes> keys, boolean contended) {
        if (rounds.hasEnded()) {
            return;
        }
        host.mark(Mark.READ_AGAIN);
        rounds.hold(() -> replica.answerFromRows(to, rows -> {
            List<KeyState> states = new ArrayList<>(keys.size());
            for (long bytes = 0; states.size() < keys.size() && bytes <= MAX_ANSWER_BYTES; ) {
                Bytes key = keys.get(states.size());
                states.add(Keys.state(key, rows.get(Rows.Table.KEYS, key.array())));
                bytes += states.getLast().size();
            }
            return withinLimit(History.revision(rows), states, contended);
        }));
    }

    /// Empty unless the source has each of them, at the revision of its head.
    private static Optional<Message> withLargeValues(
            Function<Bytes, byte @Nullable []> source,
            long revision,
            List<Bytes> keys,
            List<KeyState> heads,
            boolean contended) {
        List<KeyState> states = new ArrayList<>(heads);
        long bytes = 0;
        for (int i = 0; i < states.size() && bytes <= MAX_ANSWER_BYTES; i++) {
            if (Keys.isElsewhere(heads.get(i))) {
                states.set(i, Keys.state(keys.get(i), source.apply(keys.get(i))));
                if (states.get(i).revision() != heads.get(i).revision()) {
                    return Optional.empty();
                }
            }
            bytes += states.get(i).size();
        }
        return Optional.of(withinLimit(revision, states, contended));
    }

    private static ToGateway withinLimit(long revision, List<KeyState> states, boolean contended) {
        long bytes = 0;
        for (KeyState state : states) {
            bytes += state.size();
        }
        if (bytes > MAX_ANSWER_BYTES) {
            String advice = "these keys hold more than " + (MAX_ANSWER_BYTES >> 20) + " MiB; read fewer at a time";
            return new ToGateway.Declined(ToGateway.Declined.Why.INVALID, advice);
        }
        return new ToGateway.KeyStates(revision, states, contended);
    }
}
