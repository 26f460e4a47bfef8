package io.landfall.server.consumers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Consumer;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.OutcomeRequest;
import io.landfall.core.directory.Catalog;
import java.util.concurrent.CompletableFuture;

/// How far a consumer is behind.
///
/// @param catalog gives the retentions
record Lags(Steps steps, Catalog catalog) {
    private static final int MOST_KEYS_COUNTED = 1_000;

    /// Never fails.
    CompletableFuture<Consumer> of(Place place) {
        Consumer.Builder consumer = asPlaced(place);
        return measure(consumer)
                .exceptionally(
                        thrown -> consumer.setProblem(Steps.failureOf(thrown).getMessage())
                                .build());
    }

    /// What its place alone tells.
    Consumer.Builder asPlaced(Place place) {
        ConsumerPlace value = place.value();
        Consumer.Builder consumer = Consumer.newBuilder().setName(place.name());
        if (!place.exists()) {
            return consumer;
        }
        consumer.setPlace(value)
                .setRevision(place.revision())
                .setLag(ageOf(value.getTime()))
                .setProblem(value.getFailure());
        long keptMillis = keptMillis(value.getCollection());
        return keptMillis > 0 ? consumer.setRetention(Durations.fromMillis(keptMillis)) : consumer;
    }

    /// Fills in what its collection tells, and fails as that does.
    CompletableFuture<Consumer> measure(Consumer.Builder consumer) {
        ConsumerPlace value = consumer.getPlace();
        if (value.getCollection().isEmpty()) {
            return completedFuture(consumer.build());
        }
        return steps.withHalfTheTime()
                .tryTo(Call.newBuilder().setChanges(Batch.changesAfter(value).setLimit(1)))
                .thenCompose(answer -> {
                    Batch.requireNoGap(consumer.getName(), answer);
                    return withLag(consumer, Steps.unlessFailed(answer).getChanges());
                })
                .thenCompose(listed -> value.hasRescan() ? withKeysLeft(consumer) : completedFuture(listed));
    }

    private CompletableFuture<Consumer> withKeysLeft(Consumer.Builder consumer) {
        return steps.withHalfTheTime()
                .ask(Call.newBuilder()
                        .setScan(Batch.keysAfter(consumer.getPlace()).setLimit(MOST_KEYS_COUNTED)))
                .thenApply(answer -> consumer.setBehind(
                                consumer.getBehind() + answer.getScan().getEntriesCount())
                        .build());
    }

    /// A change has no time, but its transaction's outcome has.
    private CompletableFuture<Consumer> withLag(Consumer.Builder consumer, ChangesResponse next) {
        if (next.getChangesCount() == 0) {
            return completedFuture(
                    (consumer.getPlace().hasRescan() ? consumer : consumer.setLag(Durations.ZERO)).build());
        }
        Change first = next.getChanges(0);
        consumer.setBehind(next.getRevision() - first.getRevision() + 1);
        return steps.withHalfTheTime()
                .tryTo(Call.newBuilder().setLookup(OutcomeRequest.newBuilder().setId(first.getTransaction())))
                .thenApply(found -> (found.getOutcome().hasTime()
                                ? consumer.setLag(ageOf(found.getOutcome().getTime()))
                                : consumer)
                        .build());
    }

    private long keptMillis(String collection) {
        if (collection.isEmpty()) {
            return catalog.retention().feedKeptMillis();
        }
        return catalog.collection(collection) instanceof Catalog.Group group
                ? catalog.retentionOf(group.id()).changesMillis()
                : 0;
    }

    private com.google.protobuf.Duration ageOf(Timestamp time) {
        long millis = Timestamps.isValid(time) ? Timestamps.toMillis(time) : 0;
        return Durations.fromMillis(Math.max(0, steps.nowMicros() / 1_000 - millis));
    }
}
