package io.landfall.server.calls;

import static java.util.Objects.requireNonNull;
/// Turns the ledger's answer about one name into the API's form: an attempt's outcome, and the name's [NameFate].
///
/// @param call the call that asks, which decides what is a replay; or 0

import io.landfall.api.Attempt;
import io.landfall.api.Fate.State;
import io.landfall.core.directory.Catalog;
import io.landfall.core.model.Closure;
import io.landfall.core.model.Decline;
import io.landfall.core.model.LostAttempts;
import io.landfall.core.model.NameFate;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

record FateMapper(Bytes name, int call, Catalog catalog) {
    /// Whether the catalog can name every collection in it.
    static boolean canName(@Nullable NameFate fate, Catalog catalog) {
        if (fate == null) {
            return true;
        }
        TransactionOutcome outcome = fate.outcome();
        return (outcome == null || OutcomeMapper.canName(outcome, catalog))
                && fate.losses().listed().stream()
                        .flatMap(loss -> loss.collections().stream())
                        .allMatch(collection -> catalog.group(collection) != null);
    }

    io.landfall.api.Outcome outcome(TransactionId id, TransactionOutcome outcome, @Nullable NameFate fate) {
        if (fate == null) {
            return OutcomeMapper.of(id, outcome, catalog)
                    .setReplay(outcome.stamp().isReplayFor(call))
                    .build();
        }
        io.landfall.api.Fate described = describe(fate, id.attempt());
        return alone(id, outcome, fate, described).setFate(described).build();
    }

    /// @param shown the attempt whose outcome holds this fate, and so is not repeated in it; or 0
    io.landfall.api.Fate describe(NameFate fate, int shown) {
        io.landfall.api.Fate.Builder out = io.landfall.api.Fate.newBuilder()
                .setNameBytes(ResponseMapper.wrap(name))
                .setUnlisted(fate.losses().unlisted());
        SortedMap<Integer, Attempt> attempts = new TreeMap<>();
        for (LostAttempts.Loss loss : fate.losses().listed()) {
            attempts.put(
                    loss.attempt(),
                    brief(
                            loss.attempt(),
                            TransactionOutcome.Kind.LOST,
                            loss.reason(),
                            loss.millis(),
                            loss.collections()));
        }
        TransactionOutcome holder = fate.outcome();
        if (holder == null) {
            int next = fate.losses().next();
            out.setState(State.LOST).setNextId(next <= TransactionId.LAST_ATTEMPT ? id(next).toString() : "");
            fate.losses()
                    .finalLoss(id(1).repairedName() != null)
                    .ifPresent(loss -> out.setFinalLoss(id(loss.attempt()).toString()));
        } else {
            List<Integer> collections = holder.parts().stream()
                    .map(TransactionOutcome.Share::collection)
                    .toList();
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
            TransactionId id, TransactionOutcome outcome, NameFate fate, io.landfall.api.Fate described) {
        Closure closure = outcome.kind() == TransactionOutcome.Kind.PARTIAL ? fate.closure() : null;
        io.landfall.api.Outcome.Builder out = closure == null
                ? OutcomeMapper.of(id, outcome, catalog)
                : OutcomeMapper.of(id, outcome, closure, catalog);
        Decline why = outcome.reason() == Reason.DECLINED ? fate.decline() : null;
        if (why != null) {
            out.getDeclinedBuilder()
                    .setNote(why.note())
                    .setCause(OutcomeMapper.reason(why.cause()))
                    .addAllCollections(why.collections());
        }
        if (outcome.kind() == TransactionOutcome.Kind.LOST) {
            RetryAdvice.give(out, described);
        }
        return out.setReplay(outcome.stamp().isReplayFor(call));
    }

    private Attempt brief(
            int attempt, TransactionOutcome.Kind kind, Reason reason, long millis, List<Integer> collections) {
        Attempt.Builder out = Attempt.newBuilder()
                .setId(id(attempt).toString())
                .setOutcome(io.landfall.api.Outcome.Kind.valueOf(kind.name()))
                .setReason(OutcomeMapper.reason(reason))
                .setTime(OutcomeMapper.time(millis));
        collections.forEach(
                group -> out.addCollections(requireNonNull(catalog.group(group)).name()));
        return out.build();
    }

    /// The only loss that holds a name is its decline.
    private static State state(TransactionOutcome holder) {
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
