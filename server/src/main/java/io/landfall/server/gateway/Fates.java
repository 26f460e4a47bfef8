package io.landfall.server.gateway;

import static java.util.Objects.requireNonNull;
/// Turns the ledger's answer about one name into the API's form: an attempt's outcome, and the name's [Fate].
///
/// @param call the call that asks, which decides what is a replay; or 0

import io.landfall.api.Attempt;
import io.landfall.api.Fate.State;
import io.landfall.core.directory.Catalog;
import io.landfall.core.model.Closure;
import io.landfall.core.model.Decline;
import io.landfall.core.model.Fate;
import io.landfall.core.model.Losses;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

record Fates(Bytes name, int call, Catalog catalog) {
    /// Whether the catalog can name every collection in it.
    static boolean canName(@Nullable Fate fate, Catalog catalog) {
        if (fate == null) {
            return true;
        }
        Outcome outcome = fate.outcome();
        return (outcome == null || Outcomes.canName(outcome, catalog))
                && fate.losses().listed().stream()
                        .flatMap(loss -> loss.collections().stream())
                        .allMatch(collection -> catalog.group(collection) != null);
    }

    io.landfall.api.Outcome outcome(TransactionId id, Outcome outcome, @Nullable Fate fate) {
        if (fate == null) {
            return Outcomes.of(id, outcome, catalog)
                    .setReplay(outcome.stamp().isReplayFor(call))
                    .build();
        }
        io.landfall.api.Fate described = describe(fate, id.attempt());
        return alone(id, outcome, fate, described).setFate(described).build();
    }

    /// @param shown the attempt whose outcome holds this fate, and so is not repeated in it; or 0
    io.landfall.api.Fate describe(Fate fate, int shown) {
        io.landfall.api.Fate.Builder out = io.landfall.api.Fate.newBuilder()
                .setNameBytes(Responses.wrap(name))
                .setUnlisted(fate.losses().unlisted());
        SortedMap<Integer, Attempt> attempts = new TreeMap<>();
        for (Losses.Loss loss : fate.losses().listed()) {
            attempts.put(
                    loss.attempt(),
                    brief(loss.attempt(), Outcome.Kind.LOST, loss.reason(), loss.millis(), loss.collections()));
        }
        Outcome holder = fate.outcome();
        if (holder == null) {
            int next = fate.losses().next();
            out.setState(State.LOST).setNextId(next <= TransactionId.LAST_ATTEMPT ? id(next).toString() : "");
        } else {
            List<Integer> collections =
                    holder.parts().stream().map(Outcome.Share::collection).toList();
            attempts.put(
                    fate.attempt(),
                    brief(
                            fate.attempt(),
                            holder.kind(),
                            holder.reason(),
                            holder.stamp().millis(),
                            collections));
            out.setState(state(holder)).setAttempt(id(fate.attempt()).toString());
            if (fate.attempt() != shown) {
                out.setOutcome(alone(id(fate.attempt()), holder, fate, out.build()));
            }
        }
        return out.addAllAttempts(attempts.values()).build();
    }

    private io.landfall.api.Outcome.Builder alone(
            TransactionId id, Outcome outcome, Fate fate, io.landfall.api.Fate described) {
        Closure closure = outcome.kind() == Outcome.Kind.PARTIAL ? fate.closure() : null;
        io.landfall.api.Outcome.Builder out =
                closure == null ? Outcomes.of(id, outcome, catalog) : Outcomes.of(id, outcome, closure, catalog);
        Decline why = outcome.reason() == Reason.DECLINED ? fate.decline() : null;
        if (why != null) {
            out.getDeclinedBuilder()
                    .setNote(why.note())
                    .setCause(Outcomes.reason(why.cause()))
                    .addAllCollections(why.collections());
        }
        if (outcome.kind() == Outcome.Kind.LOST) {
            Advice.give(out, described);
        }
        return out.setReplay(outcome.stamp().isReplayFor(call));
    }

    private Attempt brief(int attempt, Outcome.Kind kind, Reason reason, long millis, List<Integer> collections) {
        Attempt.Builder out = Attempt.newBuilder()
                .setId(id(attempt).toString())
                .setOutcome(io.landfall.api.Outcome.Kind.valueOf(kind.name()))
                .setReason(Outcomes.reason(reason))
                .setTime(Outcomes.time(millis));
        collections.forEach(
                group -> out.addCollections(requireNonNull(catalog.group(group)).name()));
        return out.build();
    }

    /// The only loss that holds a name is its decline.
    private static State state(Outcome holder) {
        return switch (holder.kind()) {
            case COMMITTED -> State.COMMITTED;
            case PARTIAL -> State.PARTIAL;
            case PENDING -> State.PENDING;
            case LOST -> State.DECLINED;
        };
    }

    private TransactionId id(int attempt) {
        return new TransactionId(name, attempt);
    }
}
