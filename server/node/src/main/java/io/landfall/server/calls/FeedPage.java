package io.landfall.server.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.api.Answer;
import io.landfall.api.PartialEvent;
import io.landfall.api.PartialFeedRequest;
import io.landfall.api.PartialFeedResponse;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Partial;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.server.budget.HeapFootprints;
import io.landfall.server.budget.Requester;
import io.landfall.server.common.RequestLimits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Gathers one page of the feed of partials, from all ledger shards at once.
///
/// Invariant: the cursor passes a partial only as that is put on the page. So whatever is left out, because the page
/// is full or a shard is late, is on a later one.
final class FeedPage {
    /// How long the others' news is kept back for a shard that has not answered.
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1_000);
    /// Bounds what the shards send together.
    private static final int MOST_FROM_A_SHARD = 100;

    private static final long MOST_NEWS_BYTES = RequestLimits.TRANSACTION_BYTES;

    /// What a gateway holds for one open request to a shard.
    private static final int ERRAND_BYTES = 256;

    private record Query(FeedCursor cursor, int limit, int waitMillis, boolean onlyOpen, int shards) {}

    private final GatewayCall exchange;
    private final LedgerCalls ledger;
    private final Query query;
    private final LongPollBudget wait;
    /// Leaves when the page ends, since nobody is charged for what is still open then.
    private final Requester asker;

    private final Set<Integer> heard = new HashSet<>();
    private final Map<Integer, ToGateway.PartialFeed> news = new LinkedHashMap<>();
    /// How many shards are not asked, since their partials went with them.
    private int givenUp;

    private long heardNanos;
    private boolean patient = true;
    private boolean ended;
    private long newsBytes;
    private boolean leftOut;

    private FeedPage(GatewayCall exchange, LedgerCalls ledger, Query query) {
        this.exchange = exchange;
        this.ledger = ledger;
        this.query = query;
        wait = new LongPollBudget(exchange, query.waitMillis);
        asker = exchange.requester.forPart();
    }

    static CallRouter.Plan plan(PartialFeedRequest request, int clusterHash, int shards, LedgerCalls ledger) {
        Query query = new Query(
                FeedCursor.parse(request.getCursor(), clusterHash, shards),
                RequestMapper.limit(
                        request.getLimit(), RequestLimits.DEFAULT_PARTIALS_PAGE, RequestLimits.PARTIALS_PAGE),
                RequestMapper.waitMillis(request.getWait()),
                request.getOnlyOpen(),
                shards);
        return new CallRouter.Plan(Catalog.DIRECTORY, exchange -> new FeedPage(exchange, ledger, query).start());
    }

    private void start() {
        if (!exchange.tryToKeepMore((long) ERRAND_BYTES * query.shards)) {
            refuse();
            return;
        }
        long halfNanos = (exchange.deadlineNanos - exchange.startNanos) / 2;
        exchange.gateway.loop().schedule(Math.min(PATIENCE_NANOS, halfNanos), () -> {
            patient = false;
            endIfReady();
        });
        for (int shard = 1; shard <= query.shards; shard++) {
            if (exchange.catalog().isGivenUp(shard)) {
                givenUp++;
            } else {
                ask(shard, 0);
            }
        }
    }

    private void ask(int shard, int waitMillis) {
        int limit = Math.min(query.limit, MOST_FROM_A_SHARD);
        Message request = new ToLedger.FeedPartials(query.cursor.position(shard), limit, query.onlyOpen, waitMillis);
        exchange.gateway.ask(
                asker, shard, request, exchange.deadlineNanos, answer -> hear(shard, answer), this::onDeadline);
    }

    private void hear(int shard, ToGateway answer) {
        if (ended) {
            return;
        }
        if (!(answer instanceof ToGateway.PartialFeed feed)) {
            stopAsking();
            news.clear();
            exchange.expect(answer, ToGateway.PartialFeed.class, _ -> {});
            return;
        }
        heard.add(shard);
        heardNanos = exchange.gateway.loop().nanoTime();
        if (feed.reached() > query.cursor.position(shard)) {
            keepUnlessFull(shard, feed);
        } else if (news.isEmpty() && wait.nextMillis() > 0) {
            ask(shard, wait.nextMillis());
        }
        endIfReady();
    }

    /// Each shard may send a megabyte, and the page takes only one in all.
    private void keepUnlessFull(int shard, ToGateway.PartialFeed feed) {
        if (newsBytes < MOST_NEWS_BYTES && exchange.tryToKeepMore(HeapFootprints.of(feed))) {
            newsBytes += HeapFootprints.of(feed);
            news.put(shard, feed);
        } else if (news.isEmpty()) {
            refuse();
        } else {
            leftOut = true;
        }
    }

    private void refuse() {
        stopAsking();
        exchange.overloaded("this client has used its share of the node");
    }

    private void stopAsking() {
        ended = true;
        asker.leave();
    }

    private void endIfReady() {
        boolean heardEnough = heard.size() + givenUp == query.shards || (!patient && !heard.isEmpty());
        if (heardEnough && (!news.isEmpty() || wait.nextMillis() == 0)) {
            end();
        }
    }

    /// An empty page must not hide that no shard answers any more. But after a short deadline's wait, a round trip
    /// may not fit into the time that is left, and then the answers of a moment ago stand.
    private void onDeadline() {
        boolean silent = heard.isEmpty() || exchange.gateway.loop().nanoTime() - heardNanos > PATIENCE_NANOS;
        if (!ended && news.isEmpty() && silent) {
            stopAsking();
            exchange.timedOut();
        } else {
            end();
        }
    }

    private void end() {
        if (ended) {
            return;
        }
        stopAsking();
        List<TransactionOutcome> outcomes = new ArrayList<>();
        news.values().forEach(feed -> feed.partials().forEach(partial -> outcomes.add(partial.outcome())));
        ledger.named(exchange, outcomes, 0, known -> {
            PartialFeedResponse.Builder page = page(known);
            // A request or a timer that has yet to end still refers to this.
            news.clear();
            exchange.answer(Answer.newBuilder().setPartialFeed(page));
        });
    }

    /// Takes from the shards in turn, so that a busy one does not crowd out the rest.
    private PartialFeedResponse.Builder page(Catalog catalog) {
        PartialFeedResponse.Builder page = PartialFeedResponse.newBuilder();
        FeedCursor cursor = query.cursor;
        int bytes = 0;
        for (int i = 0; i < MOST_FROM_A_SHARD; i++) {
            for (Map.Entry<Integer, ToGateway.PartialFeed> shard : news.entrySet()) {
                if (i >= shard.getValue().partials().size()) {
                    continue;
                }
                if (page.getEventsCount() == query.limit || bytes >= RequestLimits.TRANSACTION_BYTES) {
                    return page.setCursor(cursor.toString());
                }
                Partial partial = shard.getValue().partials().get(i);
                cursor.advance(shard.getKey(), partial.position());
                PartialEvent event = PartialEvent.newBuilder()
                        .setPartial(OutcomeMapper.of(partial.id(), partial.outcome(), partial.closure(), catalog))
                        .setCursor(cursor.toString())
                        .build();
                page.addEvents(event);
                bytes += event.getSerializedSize();
            }
        }
        news.forEach((shard, feed) -> cursor.advance(shard, feed.reached()));
        boolean more = leftOut || news.values().stream().anyMatch(ToGateway.PartialFeed::more);
        return page.setCursor(cursor.toString()).setCaughtUp(heard.size() + givenUp == query.shards && !more);
    }
}
