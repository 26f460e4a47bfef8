package io.landfall.server.consumers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Collection;
import io.landfall.api.Consumer;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.Entry;
import io.landfall.api.ListCollectionsRequest;
import io.landfall.api.ListConsumersResponse;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.ScanRequest;
import io.landfall.core.directory.Catalog;
import io.landfall.server.common.ApiException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// How far each consumer is behind. A collection that does not answer costs only its own consumers their figures.
///
/// @param catalog gives the retentions
record Lags(Steps steps, Catalog catalog) {
    /// Each costs two calls.
    private static final int MOST_IN_A_COLLECTION = 1_000;

    private static final int MOST_KEYS_COUNTED = 1_000;

    CompletableFuture<ListConsumersResponse> ofAll() {
        return steps.ask(Call.newBuilder().setListCollections(ListCollectionsRequest.getDefaultInstance()))
                .thenCompose(answer -> all(answer.getCollections().getCollectionsList().stream()
                        .map(Collection::getName)
                        .filter(Place::holdsPlaces)
                        .map(this::in)
                        .toList()))
                .thenApply(found -> ListConsumersResponse.newBuilder()
                        .addAllConsumers(found.stream()
                                .flatMap(List::stream)
                                .sorted(Comparator.comparing(Consumer::getName))
                                .toList())
                        .build());
    }

    private CompletableFuture<List<Consumer>> in(String collection) {
        var scan = ScanRequest.newBuilder()
                .setCollection(collection)
                .setPrefix(Place.KEYS)
                .setLimit(MOST_IN_A_COLLECTION);
        return steps.withHalfTheTime().tryTo(Call.newBuilder().setScan(scan)).thenCompose(answer -> {
            List<CompletableFuture<Consumer>> found = new ArrayList<>();
            answer.getScan().getEntriesList().forEach(key -> found.add(ofKey(collection, key)));
            if (answer.hasFailure()) {
                found.add(unlisted(collection, answer.getFailure().getMessage()));
            } else if (!answer.getScan().getNextPageToken().isEmpty()) {
                found.add(unlisted(collection, "only its first " + found.size() + " consumers are listed"));
            }
            return all(found);
        });
    }

    /// A key counts only where its name says, or one tenant could speak for another's consumer.
    private CompletableFuture<Consumer> ofKey(String collection, Entry key) {
        try {
            Place place = Place.of(key.getKey().substring(Place.KEYS.length()), key);
            return place.collection().equals(collection)
                    ? of(place)
                    : unlisted(collection, "'" + key.getKey() + "' belongs in another collection; delete it");
        } catch (ApiException notAPlace) {
            return unlisted(collection, String.valueOf(notAPlace.getMessage()));
        }
    }

    private static CompletableFuture<Consumer> unlisted(String collection, String why) {
        return completedFuture(
                Consumer.newBuilder().setName(collection).setProblem(why).build());
    }

    CompletableFuture<Consumer> of(Place place) {
        ConsumerPlace value = place.value();
        Consumer.Builder consumer = Consumer.newBuilder().setName(place.name());
        if (!place.exists()) {
            return completedFuture(consumer.build());
        }
        consumer.setPlace(value)
                .setRevision(place.revision())
                .setLag(ageOf(value.getTime()))
                .setProblem(value.getFailure());
        long keptMillis = keptMillis(value.getCollection());
        if (keptMillis > 0) {
            consumer.setRetention(Durations.fromMillis(keptMillis));
        }
        if (value.getCollection().isEmpty()) {
            return completedFuture(consumer.build());
        }
        return steps.withHalfTheTime()
                .tryTo(Call.newBuilder().setChanges(Batch.changesAfter(value).setLimit(1)))
                .thenCompose(answer -> {
                    Batch.requireNoGap(place.name(), answer);
                    return withLag(consumer, Steps.unlessFailed(answer).getChanges());
                })
                .thenCompose(listed -> value.hasRescan() ? withKeysLeft(listed) : completedFuture(listed))
                .exceptionally(
                        thrown -> consumer.setProblem(Steps.failureOf(thrown).getMessage())
                                .build());
    }

    private CompletableFuture<Consumer> withKeysLeft(Consumer consumer) {
        return steps.withHalfTheTime()
                .ask(Call.newBuilder()
                        .setScan(Batch.keysAfter(consumer.getPlace()).setLimit(MOST_KEYS_COUNTED)))
                .thenApply(answer -> consumer.toBuilder()
                        .setBehind(consumer.getBehind() + answer.getScan().getEntriesCount())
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

    private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> each) {
        return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
                .thenApply(_ -> each.stream().map(CompletableFuture::resultNow).toList());
    }
}
