package io.landfall.server.gateway;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.landfall.api.Add;
import io.landfall.api.Delete;
import io.landfall.api.PartOutcome;
import io.landfall.api.Put;
import io.landfall.core.directory.Catalog;
import io.landfall.core.model.Action;
import io.landfall.core.model.Closure;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.Part;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Standing;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/// Turns an [Outcome] into the API's form, with advice for people.
final class Outcomes {
    private static final Set<Reason> RETRYABLE = EnumSet.of(
            Reason.STALE,
            Reason.EXISTS,
            Reason.BUSY,
            Reason.OVERTAKEN,
            Reason.TIMED_OUT,
            Reason.INTERRUPTED,
            Reason.RESOLVED);

    private Outcomes() {}

    /// Whether the catalog can name every collection in it.
    static boolean canName(Outcome outcome, Catalog catalog) {
        for (Outcome.Share part : outcome.parts()) {
            if (catalog.group(part.collection()) == null) {
                return false;
            }
        }
        return true;
    }

    static io.landfall.api.Outcome of(TransactionId id, Outcome outcome, Catalog catalog) {
        io.landfall.api.Outcome.Builder out =
                io.landfall.api.Outcome.newBuilder().setIdBytes(Responses.wrap(id.bytes()));
        for (Outcome.Share part : outcome.parts()) {
            String collection = requireNonNull(catalog.group(part.collection())).name();
            out.addParts(part(outcome.kind(), part.standing()).setCollection(collection));
        }
        switch (outcome.kind()) {
            case COMMITTED -> out.setOutcome(io.landfall.api.Outcome.Kind.COMMITTED);
            case PENDING ->
                out.setOutcome(io.landfall.api.Outcome.Kind.PENDING)
                        .setMessage("not finished yet; send it again or look it up, under the same ID");
            case PARTIAL ->
                out.setOutcome(io.landfall.api.Outcome.Kind.PARTIAL)
                        .setRepairNameBytes(Responses.wrap(id.repairName()))
                        .setMessage("only the LANDED parts took effect; do not retry it, but acknowledge it, or submit"
                                + " a repair as '" + id.repairName() + "'");
            case LOST -> {
                out.setOutcome(io.landfall.api.Outcome.Kind.LOST)
                        .setReason(reason(outcome.reason()))
                        .setRetryable(RETRYABLE.contains(outcome.reason()))
                        .setMessage(advice(outcome.reason(), id));
                if (outcome.reason() == Reason.OTHER_ATTEMPT) {
                    out.setOtherAttempt(new TransactionId(id.name(), outcome.otherAttempt()).toString());
                }
            }
        }
        return out.build();
    }

    static io.landfall.api.Outcome of(TransactionId id, Outcome partial, Closure closure, Catalog catalog) {
        io.landfall.api.Outcome.Builder out = of(id, partial, catalog).toBuilder();
        switch (closure) {
            case Closure.Open _ -> {}
            case Closure.Acknowledged(String note) ->
                out.setMessage("only the LANDED parts took effect, which has been acknowledged")
                        .getClosureBuilder()
                        .setAcknowledged(note);
            case Closure.Repaired(int attempt) -> {
                String repair = new TransactionId(id.repairName(), attempt).toString();
                out.setMessage("only the LANDED parts took effect, which '" + repair + "' has repaired")
                        .getClosureBuilder()
                        .setRepair(repair);
            }
        }
        return out.build();
    }

    private static PartOutcome.Builder part(Outcome.Kind kind, Standing standing) {
        PartOutcome.Builder out = PartOutcome.newBuilder().setState(PartOutcome.State.NOT_LANDED);
        return switch (standing) {
            case Standing.Committed(long revision)
            when revision == 0 && kind == Outcome.Kind.PARTIAL -> out.setReason(io.landfall.api.Reason.NO_ACTIONS);
            // Whether a part without actions counts as landed depends on the others.
            case Standing.Committed(long revision)
            when revision == 0 && kind == Outcome.Kind.PENDING -> out.setState(PartOutcome.State.STAGED);
            case Standing.Committed(long revision) ->
                out.setState(PartOutcome.State.LANDED).setRevision(revision);
            case Standing.Refused(Reason reason, Bytes key) ->
                out.setReason(reason(reason)).setKeyBytes(Responses.wrap(key));
            case Standing.Dropped(Reason reason, Bytes key, byte[] body) ->
                out.setReason(reason(reason))
                        .setKeyBytes(Responses.wrap(key))
                        .addAllActions(kind == Outcome.Kind.PARTIAL && body.length > 0 ? actions(body) : List.of());
            case Standing.Staged _ -> out.setState(PartOutcome.State.STAGED);
            case Standing.Absent _, Standing.Revoked _ ->
                kind == Outcome.Kind.PENDING ? out.setState(PartOutcome.State.UNKNOWN) : out;
        };
    }

    private static List<io.landfall.api.Action> actions(byte[] body) {
        return Part.decode(body).touches().stream()
                .filter(Part.Touch::writes)
                .map(Outcomes::action)
                .toList();
    }

    private static io.landfall.api.Action action(Part.Touch touch) {
        io.landfall.api.Action.Builder out = io.landfall.api.Action.newBuilder();
        ByteString key = Responses.wrap(touch.key());
        if (touch.action() instanceof Action.Add(long delta, long min, long max)) {
            Add.Builder add = Add.newBuilder().setKeyBytes(key).setDelta(delta);
            if (min != Long.MIN_VALUE) {
                add.setMin(min);
            }
            return out.setAdd(max != Long.MAX_VALUE ? add.setMax(max) : add).build();
        }
        Put.Builder put = Put.newBuilder().setKeyBytes(key);
        return (switch (((Action.Put) touch.action()).value()) {
                    case Value.Absent _ -> out.setDelete(Delete.newBuilder().setKeyBytes(key));
                    case Value.Int(long number) -> out.setPut(put.setInt(number));
                    case Value.Text(Bytes utf8) -> out.setPut(put.setTextBytes(Responses.wrap(utf8)));
                    case Value.Binary(Bytes bytes) -> out.setPut(put.setBytes(Responses.wrap(bytes)));
                })
                .build();
    }

    private static io.landfall.api.Reason reason(Reason reason) {
        return reason == Reason.NONE
                ? io.landfall.api.Reason.REASON_UNSPECIFIED
                : io.landfall.api.Reason.valueOf(reason.name());
    }

    private static String advice(Reason reason, TransactionId id) {
        String next = "'" + new TransactionId(id.name(), id.attempt() + 1) + "'";
        return switch (reason) {
            case STALE -> "something that it checked has changed; read again and retry as " + next;
            case EXISTS -> "a key that had to be absent exists; read it, and if need be retry as " + next;
            case OUT_OF_BOUNDS -> "an add would pass its min or max; ask for less, or give up";
            case NOT_AN_INTEGER -> "an add met a value that is not an integer; put an int there first";
            case OVERFLOW -> "an add would overflow 64 bits; use a smaller delta, or put a new value";
            case BUSY -> "it gave way to a rival; retry as " + next;
            case OVERTAKEN ->
                "its hold ran out, and a rival for its keys committed first; read again and retry as " + next;
            case TIMED_OUT -> "a collection did not stage it in time; check `landfall status`, and retry as " + next;
            case RESOLVED -> "it was resolved before it arrived; retry as " + next;
            case OTHER_ATTEMPT -> "another attempt of this name was open or had landed; look that one up";
            case PARTIAL_CLOSED -> "its partial had already been closed; look that up to see how";
            case NONE, NO_ACTIONS, INTERRUPTED -> "its coordinator failed before it was staged; retry as " + next;
        };
    }
}
