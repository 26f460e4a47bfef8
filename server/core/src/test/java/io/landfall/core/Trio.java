package io.landfall.core;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Part;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// A ledger shard and up to three collections, joined by a network that the test can slow or hold up. Tickets are
/// numbered in the order of the submits, from 0.
final class Trio {
    static final int SHARD = 1;
    static final int A = 20;
    static final int B = 21;
    static final int C = 22;

    private static final int STEP_MILLIS = 5;

    private record Flight(long dueMillis, int to, Message message) {}

    final Rig shard = new Rig(SHARD, (context, saved) -> new LedgerReplica(context, saved, Coordinator::new));
    final Rig a = new Rig(A, CollectionReplica::new);
    final Rig b = new Rig(B, CollectionReplica::new);
    private final Rig c = new Rig(C, CollectionReplica::new);

    /// Messages to a group wait while this is true of them.
    BiPredicate<Integer, Message> heldUp = (_, _) -> false;

    /// How long each message to B takes.
    long millisToB;

    int holdMillis = 10_000;
    int timeoutMillis = 60_000;
    CallOrigin origin = CallOrigin.NONE;

    private final List<Flight> flights = new ArrayList<>();
    private long nowMillis;

    static TransactionId id(String name) {
        return new TransactionId(Bytes.of(name), 1);
    }

    static boolean isStep(Message message, ToCollection.Step.Verb verb) {
        return message instanceof ToCollection.Step step && step.verb() == verb;
    }

    void submit(String name, Part.@Nullable Touch inA, Part.@Nullable Touch inB) {
        submit(name, inA, inB, null);
    }

    /// A collection whose touch is null gets no part.
    void submit(String name, Part.@Nullable Touch inA, Part.@Nullable Touch inB, Part.@Nullable Touch inC) {
        List<Integer> collections = new ArrayList<>();
        List<byte[]> bodies = new ArrayList<>();
        for (int collection : List.of(A, B, C)) {
            Part.Touch touch = collection == A ? inA : collection == B ? inB : inC;
            if (touch != null) {
                collections.add(collection);
                bodies.add(body(touch));
            }
        }
        send(name, collections, bodies);
    }

    void submitToA(String name, Part.Touch... touches) {
        send(name, List.of(A), List.of(body(touches)));
    }

    void submitToBoth(String name, Part.Touch[] inA, Part.Touch inB) {
        send(name, List.of(A, B), List.of(body(inA), body(inB)));
    }

    /// The provisional revision of a key's staged write.
    long readStagedInB(String name, Bytes key) {
        var read = new ToCollection.Read(List.of(key), true);
        b.receive(new ToCollection.TakeTurn(read, Bytes.of(name), 1 + nowMillis, false, Integer.MAX_VALUE, false));
        return ((ToGateway.KeyStates) b.answers.getLast()).states().getFirst().revision();
    }

    private static byte[] body(Part.Touch... touches) {
        Encoder body = new Encoder();
        new Part(Part.UNCHECKED, List.of(touches)).write(body);
        return body.toArray();
    }

    private void send(String name, List<Integer> collections, List<byte[]> bodies) {
        TransactionHeader header = new TransactionHeader(id(name), 7, 1 + nowMillis, holdMillis);
        shard.receiveNow(new ToLedger.Submit(header, collections, bodies, timeoutMillis, 300_000, origin));
        pass(100);
    }

    /// The answer to a lookup, or null if none comes within 200 ms.
    @Nullable
    TransactionOutcome lookUp(String name) {
        shard.answers.clear();
        shard.receiveNow(new ToLedger.Lookup(id(name), false, 0));
        pass(200);
        return lastTold();
    }

    /// What any caller was last told.
    @Nullable
    TransactionOutcome lastTold() {
        return shard.answers.stream()
                .filter(ToGateway.OutcomeReply.class::isInstance)
                .map(answer -> ((ToGateway.OutcomeReply) answer).outcome())
                .reduce((_, later) -> later)
                .orElse(null);
    }

    /// Drops the messages that are on their way.
    void loseAll() {
        flights.clear();
    }

    void pass(long millis) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis += STEP_MILLIS) {
            for (Rig rig : List.of(shard, a, b, c)) {
                rig.pass(STEP_MILLIS);
                rig.sent.forEach(sent -> fly(sent.group(), sent.message()));
                rig.sent.clear();
                rig.answers.stream().filter(ToLedger.class::isInstance).forEach(answer -> fly(SHARD, answer));
                rig.answers.removeIf(ToLedger.class::isInstance);
            }
            flights.removeIf(this::arrives);
        }
    }

    private void fly(int to, Message message) {
        flights.add(new Flight(nowMillis + (to == B ? millisToB : 0), to, message));
    }

    private boolean arrives(Flight flight) {
        if (flight.dueMillis > nowMillis || heldUp.test(flight.to, flight.message)) {
            return false;
        }
        (flight.to == SHARD ? shard : flight.to == A ? a : flight.to == B ? b : c).receiveNow(flight.message);
        return true;
    }
}
