package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.MILLI;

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
import java.util.stream.IntStream;

/// A caller that reads, submits, and tries its name again after a loss. It repairs a partial, at times twice at once.
final class Booking {
    private static final int MOST_ATTEMPTS = 8;

    /// A second caller of one name numbers its attempts from here.
    static final int RIVAL_NUMBERS = 100;

    private final Scene scene;
    private final Dice dice;
    private final Clients clients;
    private final Bytes name;
    private final long sinceMicros;
    private final boolean retries;
    private final long requestFingerprint;
    private int nextAttempt;

    Booking(Scene scene, Clients clients, Bytes name, int firstAttempt) {
        this.scene = scene;
        this.clients = clients;
        this.name = name;
        dice = scene.dice;
        nextAttempt = firstAttempt;
        long ageMicros = scene.nowNanos() / 1000;
        long errorMicros =
                dice.chance(scene.mix.work().wrongAges()) ? dice.pick(-1_000_000_000L, 1_000_000_000L, -ageMicros) : 0;
        sinceMicros = Scene.FIRST_WALL_MILLIS * 1000 + ageMicros + errorMicros;
        retries = dice.chance(0.7);
        requestFingerprint = dice.chance(0.5) ? 1 + dice.below(2) : 0;
    }

    void attempt() {
        if (clients.haveStopped || nextAttempt % RIVAL_NUMBERS > MOST_ATTEMPTS) {
            clients.bookingEnded();
            return;
        }
        Attempt attempt = new Attempt(new TransactionId(name, nextAttempt++));
        List<Integer> collections = new ArrayList<>();
        IntStream.range(0, scene.mix.shape().collections()).forEach(i -> collections.add(Scene.FIRST_COLLECTION + i));
        dice.shuffle(collections);
        draft(attempt, collections.subList(0, 1 + dice.below(collections.size())));
    }

    private void draft(Attempt attempt, List<Integer> collections) {
        if (collections.isEmpty()) {
            scene.after(dice.chance(0.1) ? dice.below(400 * MILLI) : 0, () -> submit(attempt));
        } else {
            Runnable next = () -> draft(attempt, collections.subList(1, collections.size()));
            new PartDraft(scene, clients, attempt, collections.getFirst(), sinceMicros).read(next, this::attempt);
        }
    }

    private void submit(Attempt attempt) {
        if (clients.haveStopped) {
            clients.bookingEnded();
            return;
        }
        List<byte[]> bodies = new ArrayList<>();
        for (Part part : attempt.parts.values()) {
            Encoder out = new Encoder();
            part.write(out);
            bodies.add(out.toArray());
        }
        long fingerprint = clients.content.freshFingerprint();
        var submit = new ToLedger.Submit(
                new TransactionHeader(
                        attempt.id,
                        fingerprint,
                        sinceMicros,
                        scene.atomic > 0 && dice.chance(scene.atomic)
                                ? TransactionHeader.ATOMIC
                                : dice.any(scene.mix.work().holdsMillis())),
                List.copyOf(attempt.parts.keySet()),
                bodies,
                dice.pick(1, 30, 300, 5000, 5000, 5000, 20_000),
                dice.pick(0, 50, 8000, 8000),
                new CallOrigin((int) fingerprint, requestFingerprint),
                retries);
        scene.note(() -> "submit " + attempt.id + " " + attempt.parts + ", which saw " + attempt.saw);
        clients.submitted(attempt, submit);
        send(submit, 0);
    }

    private void send(ToLedger.Submit submit, int resends) {
        TransactionId id = submit.header().id();
        scene.gateway.call(clients.shardOf(name), submit, 9000, answer -> {
            TransactionOutcome.Kind kind = clients.answers.hear(id, answer);
            if (kind == TransactionOutcome.Kind.COMMITTED && submit.header().isAtomic()) {
                submit.collections().forEach(clients::look);
            }
            if (kind == TransactionOutcome.Kind.LOST) {
                scene.after(dice.below(dice.pick(1, 30) * MILLI), this::attempt);
            } else if (kind == TransactionOutcome.Kind.PARTIAL) {
                clients.bookingEnded();
                clients.meddleWith(submit);
                repair(id);
            } else if (kind != TransactionOutcome.Kind.COMMITTED && resends <= 2 && !dice.chance(0.2)) {
                scene.after(dice.below(200 * MILLI), () -> send(submit, resends + 1));
            } else if (dice.chance(0.1)) {
                attempt();
            } else {
                clients.bookingEnded();
            }
        });
        if (dice.chance(0.1)) {
            scene.after(dice.below(10 * MILLI), () -> clients.meddleWith(submit));
        }
    }

    /// A repair can be partial too, and so on until its name is long.
    private void repair(TransactionId partial) {
        if (name.array().length < 80 && dice.chance(0.7)) {
            for (int caller = dice.pick(0, 0, 1); caller >= 0; caller--) {
                clients.book(partial.repairName(), 1 + RIVAL_NUMBERS * caller);
            }
        }
    }
}
