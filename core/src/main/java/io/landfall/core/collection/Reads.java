package io.landfall.core.collection;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.Replica;
import io.landfall.core.group.Rounds;
import io.landfall.core.group.RowCache;
import io.landfall.core.group.Rows;
import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.KeyState;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// Up-to-date reads. Each sees all that the leader has decided, and is answered once that has committed.
final class Reads {
    private static final int MAX_ANSWER_BYTES = 3 << 20;

    private final Host host;
    private final Rounds rounds;
    private final Replica replica;
    private final RowCache<Slot> cache;
    private final Slot whole;
    private final Turns turns;
    private final Admission admission;

    Reads(
            Host host,
            Rounds rounds,
            Replica replica,
            RowCache<Slot> cache,
            Slot whole,
            Turns turns,
            Admission admission) {
        this.host = host;
        this.rounds = rounds;
        this.replica = replica;
        this.cache = cache;
        this.whole = whole;
        this.turns = turns;
        this.admission = admission;
    }

    /// Takes no lock, and never waits for a staged part.
    void read(Address from, ToCollection.Read request) {
        List<Slot> slots = pin(request);
        cache.whenLoaded(slots, () -> answer(from, slots, false));
    }

    void takeTurn(Address from, ToCollection.TakeTurn request) {

        List<Slot> slots = pin(request.read());
        long askedNanos = host.nanoTime();
        cache.whenLoaded(
                slots,
                () -> admission.enqueue(
                        turns.join(request, from.client(), askedNanos, waited -> answer(from, slots, waited))));
    }

    void endTurn(Address from, ToCollection.EndTurn request) {
        turns.end(request.name());
        read(from, request.read());
    }

    void scan(Address from, ToCollection.Scan request) {
        rounds.hold(() -> replica.answerFromRows(from, rows -> Keys.scan(rows, request)));
    }

    void changes(Address from, ToCollection.ListChanges request) {
        rounds.hold(() -> replica.answerFromRows(from, rows -> History.changes(rows, request)));
    }

    private List<Slot> pin(ToCollection.Read request) {
        List<Slot> slots = new ArrayList<>(request.keys().size());
        request.keys().forEach(key -> slots.add(cache.pin(key)));
        return slots;
    }

    private void answer(Address to, List<Slot> slots, boolean contended) {
        List<KeyState> states = new ArrayList<>(slots.size());
        boolean anyElsewhere = false;
        for (Slot slot : slots) {
            states.add(slot.state);
            anyElsewhere |= Keys.isElsewhere(slot.state);
            cache.unpin(slot);
        }
        long revision = whole.state.revision();
        if (anyElsewhere) {
            List<Bytes> keys = slots.stream().map(slot -> slot.key).toList();
            rounds.hold(() -> replica.read(
                    to,
                    rows -> withLargeValues(rows, revision, keys, states, contended),
                    answer -> answer.ifPresentOrElse(whole -> host.reply(to, whole), () -> readAgain(to, keys))));
        } else {
            rounds.answer(to, withinLimit(revision, states, contended));
        }
    }

    /// A value was overwritten and pruned while it was being fetched, so a later moment has to be read.
    private void readAgain(Address to, List<Bytes> keys) {
        if (!rounds.hasEnded()) {
            host.mark(Mark.READ_AGAIN);
            read(to, new ToCollection.Read(keys));
        }
    }

    /// Empty if one of them is gone.
    private static Optional<Message> withLargeValues(
            Rows.View rows, long revision, List<Bytes> keys, List<KeyState> heads, boolean contended) {
        List<KeyState> states = new ArrayList<>(heads);
        LargeValues large = new LargeValues(rows);
        long bytes = 0;
        for (int i = 0; i < states.size() && bytes <= MAX_ANSWER_BYTES; i++) {
            KeyState whole = large.complete(keys.get(i), states.get(i));
            if (whole == null) {
                return Optional.empty();
            }
            states.set(i, whole);
            bytes += whole.size();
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
