package io.landfall.server.consumers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Collection;
import io.landfall.api.Consumer;
import io.landfall.api.Entry;
import io.landfall.api.Failure;
import io.landfall.api.ListCollectionsRequest;
import io.landfall.api.ListConsumersResponse;
import io.landfall.api.ScanRequest;
import io.landfall.server.common.ApiException;
import io.landfall.transact.SideBySide;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/// One list of every consumer. A collection that does not answer costs only its own consumers their figures.
///
/// A list that runs out of room or time has learned nothing of any consumer, so it gives none a problem for that.
/// It is refused, unless it is for the metrics: there one tenant's many consumers must not hide all the others.
final class ConsumerList {
    /// Each costs up to three calls.
    private static final int MOST_IN_A_COLLECTION = 1_000;

    private static final int COLLECTIONS_AT_ONCE = 64;
    private static final int CONSUMERS_AT_ONCE_IN_EACH = 4;
    /// The objects of a place and of its consumer, without their texts.
    private static final int CONSUMER_BYTES = 600;

    private final Steps steps;
    private final Lags lags;
    private final boolean isForMetrics;
    /// Silence says something of a collection only if the step began with this much of the list's time left.
    private final long fairMillis;

    private final Queue<Consumer.Builder> found = new ConcurrentLinkedQueue<>();
    /// By the collection that is consumed. Its other consumers do not wait for the same silence.
    private final Map<String, Failure> silences = new ConcurrentHashMap<>();

    /// @param isForMetrics whether a consumer that it could not measure is listed, without a lag
    ConsumerList(Steps steps, Lags lags, boolean isForMetrics) {
        this.steps = steps;
        this.lags = lags;
        this.isForMetrics = isForMetrics;
        fairMillis = steps.leftMillis() / 8;
    }

    CompletableFuture<ListConsumersResponse> run() {
        return steps.ask(Call.newBuilder().setListCollections(ListCollectionsRequest.getDefaultInstance()))
                .thenCompose(answer -> {
                    List<String> holders = answer.getCollections().getCollectionsList().stream()
                            .map(Collection::getName)
                            .filter(Place::holdsPlaces)
                            .toList();
                    if (!steps.tryToKeep((long) CONSUMER_BYTES * holders.size())) {
                        throw new SideBySide.NoRoom();
                    }
                    return steps.forEach(holders, COLLECTIONS_AT_ONCE, this::readPlaces);
                })
                .thenCompose(_ -> measureAll())
                .thenApply(_ -> ListConsumersResponse.newBuilder()
                        .addAllConsumers(found.stream()
                                .map(Consumer.Builder::build)
                                .sorted(Comparator.comparing(Consumer::getName).thenComparing(Consumer::getProblem))
                                .toList())
                        .build());
    }

    private CompletableFuture<?> readPlaces(String collection) {
        var scan = ScanRequest.newBuilder()
                .setCollection(collection)
                .setPrefix(Place.KEYS)
                .setLimit(MOST_IN_A_COLLECTION);
        boolean hasFairTime = hasFairTime();
        return steps.withHalfTheTime()
                .tryTo(Call.newBuilder().setScan(scan))
                .thenAccept(answer -> onPlaces(collection, answer, hasFairTime));
    }

    private void onPlaces(String collection, Answer answer, boolean hadFairTime) {
        if (isOwnFault(answer.getFailure(), hadFairTime)) {
            refuseUnlessForMetrics(answer.getFailure());
            return;
        }
        List<Entry> keys = answer.getScan().getEntriesList();
        if (!steps.tryToKeep(2L * answer.getSerializedSize() + (long) CONSUMER_BYTES * keys.size())) {
            refuseUnlessForMetrics(Steps.failureOf(new SideBySide.NoRoom()));
            return;
        }
        keys.forEach(key -> found.add(ofKey(collection, key)));
        if (answer.hasFailure()) {
            found.add(unlisted(collection, answer.getFailure().getMessage()));
        } else if (!answer.getScan().getNextPageToken().isEmpty()) {
            found.add(unlisted(collection, "only its first " + keys.size() + " consumers are listed"));
        }
    }

    /// A key counts only where its name says, or one tenant could speak for another's consumer.
    private Consumer.Builder ofKey(String collection, Entry key) {
        try {
            Place place = Place.of(key.getKey().substring(Place.KEYS.length()), key);
            return place.collection().equals(collection)
                    ? lags.asPlaced(place)
                    : unlisted(collection, "'" + key.getKey() + "' belongs in another collection; delete it");
        } catch (ApiException notAPlace) {
            return unlisted(collection, String.valueOf(notAPlace.getMessage()));
        }
    }

    private static Consumer.Builder unlisted(String collection, String why) {
        return Consumer.newBuilder().setName(collection).setProblem(why);
    }

    private CompletableFuture<Void> measureAll() {
        Map<String, List<Consumer.Builder>> byCollection =
                found.stream().collect(groupingBy(each -> each.getPlace().getCollection(), TreeMap::new, toList()));
        return steps.forEach(
                List.copyOf(byCollection.values()),
                COLLECTIONS_AT_ONCE,
                consumers -> steps.forEach(consumers, CONSUMERS_AT_ONCE_IN_EACH, this::measure));
    }

    private CompletableFuture<?> measure(Consumer.Builder consumer) {
        String collection = consumer.getPlace().getCollection();
        if (silences.get(collection) instanceof Failure silence) {
            return completedFuture(consumer.setProblem(silence.getMessage()));
        }
        boolean hasFairTime = hasFairTime();
        return lags.measure(consumer).handle((_, thrown) -> {
            if (thrown == null) {
                return consumer;
            }
            Failure failure = Steps.failureOf(thrown);
            if (isOwnFault(failure, hasFairTime)) {
                refuseUnlessForMetrics(failure);
                return consumer.clearLag();
            }
            if (failure.getCode() == Status.Code.UNAVAILABLE.value()) {
                silences.put(collection, failure);
            }
            return consumer.setProblem(failure.getMessage());
        });
    }

    private boolean hasFairTime() {
        return steps.leftMillis() >= fairMillis;
    }

    private static boolean isOwnFault(Failure failure, boolean hadFairTime) {
        return failure.getCode() == Status.Code.RESOURCE_EXHAUSTED.value()
                || (failure.getCode() == Status.Code.UNAVAILABLE.value() && !hadFairTime);
    }

    private void refuseUnlessForMetrics(Failure failure) {
        if (!isForMetrics) {
            throw new Steps.Refused(failure.toBuilder()
                    .setMessage("there was not the room or the time to ask about every consumer; send the same request"
                            + " again, or with a longer deadline")
                    .build());
        }
    }
}
