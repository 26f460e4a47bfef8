package io.landfall.core.fuzz;

import static java.util.Objects.requireNonNull;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Decline;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Those who book, and those who read or meddle meanwhile.
final class Clients {
    final Content content;
    final Answers answers;

    /// By the fingerprint of their content, which also numbers their call, since two callers may use one ID.
    final Map<Long, Attempt> attempts = new HashMap<>();

    boolean haveStopped;

    private final Scene scene;
    private final Dice dice;
    private final Gateway gateway;
    private final List<ToLedger.Submit> submits = new ArrayList<>();
    private int bookings;

    Clients(Scene scene) {
        this.scene = scene;
        dice = scene.dice;
        gateway = scene.gateway;
        content = new Content(scene);
        answers = new Answers(scene.logs);
    }

    void start(long gapNanos) {
        scene.repeat(() -> dice.below(2 * gapNanos), () -> !haveStopped, () -> {
            for (int burst = dice.pick(1, 1, 3, 6);
                    burst > 0 && bookings < scene.mix.work().clients();
                    burst--) {
                book(content.freshName(), 1);
            }
        });
        scene.repeat(() -> dice.below(4 * gapNanos), () -> !haveStopped, () -> {
            look(Scene.FIRST_COLLECTION + dice.below(scene.mix.shape().collections()));
            if (!submits.isEmpty()) {
                meddleWith(dice.any(submits));
            }
        });
    }

    void book(Bytes name, int firstAttempt) {
        bookings++;
        new Booking(scene, this, name, firstAttempt).attempt();
    }

    void bookingEnded() {
        bookings--;
    }

    void submitted(Attempt attempt, ToLedger.Submit submit) {
        attempts.put(submit.header().fingerprint(), attempt);
        submits.add(submit);
    }

    /// A repair has the shard of what it repairs.
    int shardOf(Bytes name) {
        return 1
                + Math.floorMod(
                        name.toString().split("~", -1)[0].hashCode(),
                        scene.mix.shape().shards());
    }

    /// Anything that another caller may ask about a name, at any time.
    void meddleWith(ToLedger.Submit submit) {
        TransactionId id = submit.header().id();
        switch (dice.below(8)) {
            case 0 -> ask(id, submit);
            case 1, 2 -> ask(id, new ToLedger.Lookup(id, dice.chance(0.5), dice.pick(0, 500)));
            case 3 -> decline(id);
            case 4 -> ask(id, new ToLedger.Acknowledge(id, "ok"));
            case 5 -> {
                if (!haveStopped && dice.chance(0.3)) {
                    book(id.name(), id.attempt() + dice.pick(0, 1, Booking.RIVAL_NUMBERS));
                }
            }
            case 6 -> listPartials(shardOf(id.name()));
            default -> {
                TransactionId other = new TransactionId(id.name(), 1 + dice.below(4));
                ask(other, new ToLedger.Lookup(other, dice.chance(0.3), 0));
            }
        }
    }

    private void ask(TransactionId id, Message request) {
        gateway.call(shardOf(id.name()), request, 3000, answer -> answers.hear(id, answer));
    }

    private void decline(TransactionId id) {
        if (id.repairedName() != null) {
            return;
        }
        var why = new Decline("x".repeat(dice.pick(1, 1024)), Reason.NONE, List.of());
        var request = new ToLedger.DeclineName(id.name(), why, dice.pick(0, 2000), new CallOrigin(-1, dice.below(3)));
        gateway.call(shardOf(id.name()), request, 3000, answer -> {
            if (answer instanceof ToGateway.OutcomeReply outcomeReply) {
                answers.hear(
                        new TransactionId(
                                id.name(), requireNonNull(outcomeReply.fate()).attempt()),
                        outcomeReply);
            }
        });
    }

    private void listPartials(int shard) {
        Message request = dice.chance(0.5)
                ? new ToLedger.ListPartials(Bytes.EMPTY, 100)
                : new ToLedger.FeedPartials(0, 100, dice.chance(0.5), 100);
        gateway.call(shard, request, 3000, answer -> {
            if (answer instanceof ToGateway.PartialFeed feed) {
                feed.partials().forEach(partial -> answers.hearOutcome(partial.id(), partial.outcome()));
            }
        });
    }

    void look(int collection) {
        int before = scene.logs.revision(collection);
        int after = dice.below(before + 1);
        List<Bytes> keys = List.of(content.sharedKey(), content.sharedKey());
        Message request = switch (dice.below(3)) {
            case 0 -> new ToCollection.Read(keys);
            case 1 -> new ToCollection.Scan(Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, 1000);
            default -> new ToCollection.AwaitChanges(new ToCollection.ListChanges(after, 50, false), dice.pick(0, 100));
        };
        List<CommittedLogs.Share> promised = answers.promisedIn(collection);
        gateway.call(collection, request, 3000, answer -> {
            switch (answer) {
                case ToGateway.KeyStates states -> {
                    answers.judgeConfirmedRead(collection, keys, states, before);
                    answers.requireSeen(collection, promised, keys::contains, states.revision());
                }
                case ToGateway.Page page -> {
                    answers.judgeScan(collection, page, before);
                    answers.requireSeen(
                            collection, promised, _ -> true, page.states().revision());
                }
                case ToGateway.Changes page -> {
                    answers.judgeChanges(collection, after, page, before);
                    answers.requireSeen(collection, promised, _ -> true, page.revision());
                }
                case null, default -> {}
            }
        });
    }

    void lookUpEveryAttempt() {
        for (ToLedger.Submit submit : submits) {
            TransactionId id = submit.header().id();
            gateway.call(shardOf(id.name()), new ToLedger.Lookup(id, false, 0), 60_000, answer -> {
                answers.hear(id, answer);
                if (answer instanceof ToGateway.Declined refusal && refusal.why() == ToGateway.Declined.Why.EXPIRED) {
                    answers.expired.add(id);
                }
            });
        }
    }
}
