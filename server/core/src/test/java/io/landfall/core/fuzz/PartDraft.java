package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.MILLI;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Action;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.ProvisionalRevisions;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Draws one part of an attempt, and reads the keys that it checks: together or apart, and with any kind of turn.
final class PartDraft {
    private final Scene scene;
    private final Dice dice;
    private final Answers answers;
    private final Attempt attempt;
    private final int collection;
    private final long sinceMicros;
    private final Map<Bytes, Action> actions = new LinkedHashMap<>();
    private final List<Bytes> checked = new ArrayList<>();
    private final Map<Bytes, Long> revisions = new HashMap<>();
    private final boolean checksWhole;
    private long wholeRevision = Part.UNCHECKED;
    private int unanswered;
    private boolean aReadFailed;

    PartDraft(Scene scene, Clients clients, Attempt attempt, int collection, long sinceMicros) {
        this.scene = scene;
        this.attempt = attempt;
        this.collection = collection;
        this.sinceMicros = sinceMicros;
        dice = scene.dice;
        answers = clients.answers;
        for (int keys = dice.pick(1, 1, 1, 2, 3); keys > 0; keys--) {
            Bytes key = dice.chance(0.1) ? Bytes.of("own/" + attempt.id.name()) : clients.content.sharedKey();
            Action action = dice.chance(0.2) ? Action.none() : clients.content.action();
            actions.put(key, action);
            double blind =
                    action instanceof Action.Add ? 0.85 : scene.mix.work().blindPuts();
            if (action instanceof Action.None || !dice.chance(blind)) {
                checked.add(key);
            }
        }
        checksWhole = dice.chance(scene.mix.work().wholeChecks());
    }

    /// Adds the part to its attempt and runs `drafted`, or gives the attempt up.
    void read(Runnable drafted, Runnable givenUp) {
        List<List<Bytes>> reads = new ArrayList<>();
        if (dice.chance(0.5)) {
            checked.forEach(key -> reads.add(List.of(key)));
        } else if (!checked.isEmpty()) {
            reads.add(checked);
        }
        if (checksWhole && reads.isEmpty()) {
            reads.add(List.of());
        }
        if (reads.isEmpty()) {
            finish(drafted);
        }
        unanswered = reads.size();
        for (List<Bytes> keys : reads) {
            Runnable afterTheLast = () -> {
                if (aReadFailed || dice.chance(0.03)) {
                    giveUp(keys, givenUp);
                } else {
                    finish(drafted);
                }
            };
            scene.after(dice.chance(0.5) ? 0 : dice.below(10 * MILLI), () -> send(keys, afterTheLast));
        }
    }

    private void send(List<Bytes> keys, Runnable afterTheLast) {
        var read = new ToCollection.Read(keys, !checksWhole && dice.chance(0.8));
        boolean takesTurn = dice.chance(0.75);
        boolean shared = dice.chance(0.2);
        Message request = takesTurn
                ? new ToCollection.TakeTurn(
                        read,
                        attempt.id.name(),
                        sinceMicros,
                        checksWhole && dice.chance(0.7),
                        dice.pick(0, 2000, 2000, 60_000),
                        shared)
                : read;
        int revisionBefore = scene.logs.revision(collection);
        scene.gateway.call(collection, request, dice.pick(100, 5000, 5000), answer -> {
            if (answer instanceof ToGateway.KeyStates states) {
                if (read.tentative() && states.revision() >= ProvisionalRevisions.NONE) {
                    answers.judgeTentativeRead(collection, keys, states, takesTurn && !shared);
                } else {
                    answers.judgeConfirmedRead(collection, keys, states, revisionBefore);
                }
                remember(keys, states);
            } else {
                aReadFailed = true;
            }
            if (--unanswered == 0) {
                afterTheLast.run();
            }
        });
    }

    private void remember(List<Bytes> keys, ToGateway.KeyStates answer) {
        for (int i = 0; i < keys.size(); i++) {
            KeyState state = answer.states().get(i);
            revisions.putIfAbsent(keys.get(i), state.revision());
            attempt.saw.putIfAbsent(new Attempt.Key(collection, keys.get(i)), state.value());
        }
        wholeRevision = checksWhole ? answer.revision() : Part.UNCHECKED;
    }

    private void finish(Runnable drafted) {
        List<Part.Touch> touches = new ArrayList<>();
        actions.forEach(
                (key, action) -> touches.add(new Part.Touch(key, revisions.getOrDefault(key, Part.UNCHECKED), action)));
        attempt.parts.put(collection, new Part(wholeRevision, touches));
        drafted.run();
    }

    private void giveUp(List<Bytes> keys, Runnable givenUp) {
        if (dice.chance(0.5)) {
            var endTurn = new ToCollection.EndTurn(new ToCollection.Read(keys), attempt.id.name());
            scene.gateway.call(collection, endTurn, 1000, _ -> {});
        }
        givenUp.run();
    }
}
