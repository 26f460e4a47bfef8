package io.landfall.torture;

import io.landfall.api.Action;
import io.landfall.api.Add;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Delete;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Operation;
import io.landfall.checker.facts.Dossier;
import java.time.Duration;
import java.util.List;

/// Short ways to write calls.
final class Requests {
    private static final int DEADLINE_MILLIS = 3000;

    private Requests() {}

    static Call.Builder call() {
        return Call.newBuilder().setDeadlineMillis(DEADLINE_MILLIS);
    }

    static Call.Builder submit(Transaction transaction) {
        return call().setSubmit(transaction);
    }

    static Call.Builder lookup(String id, Duration wait) {
        return call().setLookup(OutcomeRequest.newBuilder().setId(id).setWait(duration(wait)));
    }

    static Call.Builder resolve(String id) {
        return call().setResolve(OutcomeRequest.newBuilder().setId(id));
    }

    static Call.Builder read(String collection, String... keys) {
        return call().setRead(ReadRequest.newBuilder().setCollection(collection).addAllKeys(List.of(keys)));
    }

    static com.google.protobuf.Duration duration(Duration duration) {
        return com.google.protobuf.Duration.newBuilder()
                .setSeconds(duration.toSeconds())
                .setNanos(duration.toNanosPart())
                .build();
    }

    static Part.Builder part(String collection) {
        return Part.newBuilder().setCollection(collection);
    }

    static Check check(String key, long revision) {
        return Check.newBuilder().setKey(key).setRevision(revision).build();
    }

    static Action put(String key, String text) {
        return Action.newBuilder()
                .setPut(Put.newBuilder().setKey(key).setText(text))
                .build();
    }

    static Action put(String key, long number) {
        return Action.newBuilder()
                .setPut(Put.newBuilder().setKey(key).setInt(number))
                .build();
    }

    static Action delete(String key) {
        return Action.newBuilder().setDelete(Delete.newBuilder().setKey(key)).build();
    }

    static Action add(String key, long delta) {
        return Action.newBuilder()
                .setAdd(Add.newBuilder().setKey(key).setDelta(delta))
                .build();
    }

    static Action add(String key, long delta, long min, long max) {
        return Action.newBuilder()
                .setAdd(Add.newBuilder().setKey(key).setDelta(delta).setMin(min).setMax(max))
                .build();
    }

    static Part insert(String collection, String key, String text) {
        return part(collection)
                .addChecks(check(key, 0))
                .addActions(put(key, text))
                .build();
    }

    static boolean isFinal(Operation operation) {
        return Dossier.isFinal(operation.heard().getOutcome());
    }

    static boolean committed(Operation operation) {
        return operation.heard().getOutcome().getOutcome() == Outcome.Kind.COMMITTED;
    }
}
