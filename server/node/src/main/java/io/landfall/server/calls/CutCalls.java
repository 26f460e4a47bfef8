package io.landfall.server.calls;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.CollectionCut;
import io.landfall.api.CutRequest;
import io.landfall.api.CutResponse;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Cut;
import io.landfall.core.model.Included;
import io.landfall.core.model.Retention;
import io.landfall.replication.loop.Loop;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.common.ApiException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/// Takes cuts for clients, and turns the feed on for those who follow them.
///
/// A shard's leader knows only the revisions that it has recorded itself. Those of earlier leaders are covered by a
/// revision that was read from the collection after every present leader was elected. So a cut counts only if its
/// terms had been seen before that read.
final class CutCalls {
    private static final int MOST_COLLECTIONS = 20_000;

    private static final long FEED_POLL_NANOS = MILLISECONDS.toNanos(100);

    /// @param revisions by collection
    record Taken(ToGateway.CutTaken cut, Map<Integer, Included> revisions) {}

    final int clusterHash;

    private final CatalogCache catalog;
    private volatile long seenTerms;

    CutCalls(CatalogCache catalog, int clusterHash) {
        this.catalog = catalog;
        this.clusterHash = clusterHash;
    }

    /// Those of an earlier cut, or 0.
    long seenTerms() {
        return seenTerms;
    }

    CallRouter.Plan plan(CutRequest request, Catalog known) {
        if (request.getCollectionsCount() > MOST_COLLECTIONS
                || (request.getCollectionsCount() == 0 && !request.getFollow())) {
            throw ApiException.invalid("name 1 to " + MOST_COLLECTIONS + " collections");
        }
        List<Integer> groups = request.getCollectionsList().stream()
                .map(name -> NameRules.collection(name, known))
                .toList();
        return new CallRouter.Plan(Catalog.DIRECTORY, exchange -> {
            FanOut asks = new FanOut(exchange);
            Runnable take = () -> readAndTake(
                    asks,
                    Set.copyOf(groups),
                    request.getFollow(),
                    taken -> exchange.answer(Answer.newBuilder().setCut(describe(request, groups, taken, known))));
            if (request.getFollow()) {
                startFeed(asks, take);
            } else {
                take.run();
            }
        });
    }

    /// @param known the catalog by which the names became groups
    private CutResponse.Builder describe(CutRequest request, List<Integer> groups, Taken taken, Catalog known) {
        CutResponse.Builder response = CutResponse.newBuilder().setTime(OutcomeMapper.time(taken.cut.millis()));
        // A name may be repeated thousands of times, and nothing is charged for the answer until it is whole.
        Map<Integer, CollectionCut> shared = new HashMap<>();
        for (int i = 0; i < groups.size(); i++) {
            String name = request.getCollections(i);
            Included included = requireNonNull(taken.revisions.get(groups.get(i)));
            response.addCollections(shared.computeIfAbsent(
                    groups.get(i),
                    _ -> CollectionCut.newBuilder()
                            .setCollection(name)
                            .setThrough(included.through())
                            .addAllAlso(included.also())
                            .build()));
        }
        return request.getFollow()
                ? response.setNumber(taken.cut.number())
                        .setCursor(ClusterCursor.atCut(clusterHash, taken.cut.position(), 0, known.uncommittedDrops())
                                .toString())
                : response;
    }

    /// @param read for each collection, a revision that was read after [#seenTerms] had given `terms`
    void take(FanOut asks, SortedMap<Integer, Long> read, long terms, boolean kept, Consumer<Taken> next) {
        List<Integer> groups = List.copyOf(read.keySet());
        askForCut(asks, groups, kept, cut -> {
            if (cut.terms() != terms) {
                readAndTake(asks, read.keySet(), kept, next);
            } else if (kept && cut.number() == 0) {
                asks.fail(BackupCalls.noFeed(catalog.get()));
            } else {
                Map<Integer, Included> revisions = new TreeMap<>();
                Iterator<Included> recorded = cut.revisions().iterator();
                read.forEach((group, revision) -> {
                    Included known = recorded.next();
                    revisions.put(group, Included.of(Math.max(revision, known.through()), known.also()));
                });
                next.accept(new Taken(cut, revisions));
            }
        });
    }

    private void readAndTake(FanOut asks, Set<Integer> groups, boolean kept, Consumer<Taken> next) {
        long terms = seenTerms;
        SortedMap<Integer, Long> read = new TreeMap<>();
        for (int group : new TreeSet<>(groups)) {
            asks.ask(
                    group,
                    new ToCollection.Read(List.of()),
                    ToGateway.KeyStates.class,
                    states -> read.put(group, states.revision()));
        }
        asks.then(() -> take(asks, read, terms, kept, next));
    }

    private void askForCut(FanOut asks, List<Integer> groups, boolean kept, Consumer<ToGateway.CutTaken> next) {
        if (EveryShard.refusalOfCuts(catalog.get()).orElse(null) instanceof ApiException refusal) {
            asks.fail(refusal);
            return;
        }
        long leftNanos = Math.max(
                0, asks.exchange.deadlineNanos - asks.exchange.gateway.loop().nanoTime());
        Message request = new ToLedger.TakeCut(groups, kept, (int) NANOSECONDS.toMillis(leftNanos * 3 / 4));
        asks.ask(Cut.DRIVER, request, ToGateway.class, answer -> {
            if (answer instanceof ToGateway.CutTaken cut) {
                seenTerms = cut.terms();
                asks.then(() -> next.accept(cut));
            } else {
                asks.fail(
                        answer instanceof ToGateway.NoCut(int group)
                                ? noCut(group, (kept && asks.exchange.call.mayReadAll()) || groups.contains(group))
                                : ApiException.noMajority());
            }
        });
    }

    /// The error names a collection only to a caller who is known to read it.
    private ApiException noCut(int group, boolean isReadable) {
        Catalog known = catalog.get();
        return isReadable || !known.isCollection(group)
                ? BackupCalls.noCut(group, known)
                : new ApiException(
                        Status.Code.UNAVAILABLE,
                        "no cut could be taken, since another collection did not answer in time;"
                                + " send the same request again, and check `landfall status`");
    }

    /// Continues once every shard keeps its feed.
    void startFeed(FanOut asks, Runnable next) {
        GatewayCall exchange = asks.exchange;
        Consumer<Catalog> turnOn = known -> {
            if (known.retention().feedMillis() == Retention.NO_FEED && !exchange.call.mayReadAll()) {
                // It costs every tenant's transactions, so one tenant does not turn it on.
                asks.fail(BackupCalls.noFeed(known));
            } else if (known.retention().feedMillis() == Retention.NO_FEED) {
                long same = ToDirectory.Retain.UNCHANGED;
                Retention wanted = new Retention(same, same, 0, Retention.USUAL_FEED_MILLIS);
                // If the operator has just set another retention, the fresh catalog will show that.
                exchange.ask(
                        Catalog.DIRECTORY,
                        new ToDirectory.Retain(wanted, known.version()),
                        _ -> startFeed(asks, next),
                        exchange::timedOut);
            } else {
                awaitFeed(asks, next);
            }
        };
        catalog.refresh(exchange.gateway, exchange.requester, exchange.deadlineNanos, turnOn, exchange::timedOut);
    }

    private void awaitFeed(FanOut asks, Runnable next) {
        askForCut(asks, List.of(), true, cut -> {
            Loop loop = asks.exchange.gateway.loop();
            if (cut.number() > 0) {
                next.run();
            } else if (asks.exchange.deadlineNanos - loop.nanoTime() < FEED_POLL_NANOS) {
                asks.fail(BackupCalls.noFeed(catalog.get()));
            } else {
                loop.schedule(FEED_POLL_NANOS, () -> awaitFeed(asks, next));
            }
        });
    }
}
