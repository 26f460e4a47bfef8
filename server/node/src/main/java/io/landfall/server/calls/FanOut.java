package io.landfall.server.calls;

import io.grpc.Status;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Change;
import io.landfall.core.model.DatedTimer;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.RequestLimits;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// Asks many groups at once for one call. The first failure answers the call, and nothing runs after it.
final class FanOut {
    /// So that one call's unread answers take a bounded share of the node's memory, and of its links.
    private static final int MOST_AT_ONCE = 64;

    final GatewayCall exchange;

    private final Queue<Runnable> queued = new ArrayDeque<>();
    /// By collection, from its latest answer that gave one.
    private final Map<Integer, Long> clockOrigins = new HashMap<>();

    private Runnable whenAnswered = () -> {};
    private int open;
    private boolean failed;

    FanOut(GatewayCall exchange) {
        this.exchange = exchange;
    }

    /// `next` may ask again.
    <T extends ToGateway> void ask(int group, Message request, Class<T> expected, Consumer<T> next) {
        ask(group, request, expected, () -> true, next);
    }

    private <T extends ToGateway> void ask(
            int group, Message request, Class<T> expected, BooleanSupplier isWanted, Consumer<T> next) {
        queued.add(() -> {
            if (isWanted.getAsBoolean()) {
                open++;
                exchange.ask(
                        group,
                        request,
                        answer -> answered(answer, expected, next),
                        () -> fail(ApiException.noMajority()));
            }
        });
        sendQueued();
    }

    /// Runs the task once nothing is left to be answered.
    void then(Runnable task) {
        whenAnswered = task;
        continueIfDone();
    }

    /// Reads a collection's changes after one revision, up to another or for as long as they are wanted.
    void changes(
            int collection,
            long after,
            long through,
            boolean detail,
            BooleanSupplier isWanted,
            Consumer<Change> visitor) {
        if (after < through) {
            Message request =
                    new ToCollection.FetchChanges(after, (int) Math.min(through - after, RequestLimits.PAGE), detail);
            ask(collection, request, ToGateway.Changes.class, isWanted, page -> {
                noteClock(collection, page.clockOriginMillis());
                page.changes().forEach(visitor);
                changes(
                        collection,
                        page.changes().isEmpty()
                                ? after
                                : page.changes().getLast().revision(),
                        through,
                        detail,
                        isWanted,
                        visitor);
            });
        }
    }

    void noteClock(int collection, long originMillis) {
        if (originMillis != 0) {
            clockOrigins.put(collection, originMillis);
        }
    }

    ExpiryMapper expiriesOf(int collection, Catalog known) {
        return new ExpiryMapper(known, clockOrigins.getOrDefault(collection, 0L));
    }

    /// Continues with a catalog that can name the collections to which these timers add.
    void naming(Stream<DatedTimer> timers, Catalog known, Consumer<Catalog> next) {
        if (ExpiryMapper.canName(timers, known)) {
            next.accept(known);
        } else {
            exchange.withFreshCatalog(next);
        }
    }

    /// Charges for what the call keeps until it is answered.
    void keep(long heapBytes) {
        if (!failed && !exchange.tryToKeepMore(heapBytes)) {
            fail(new ApiException(
                    Status.Code.RESOURCE_EXHAUSTED,
                    "there is no room for the answer; send the same request again shortly"));
        }
    }

    void fail(ApiException why) {
        if (!failed) {
            failed = true;
            exchange.fail(why.toFailure());
        }
    }

    private <T extends ToGateway> void answered(ToGateway answer, Class<T> expected, Consumer<T> next) {
        if (failed) {
            return;
        }
        if (answer instanceof ToGateway.Pruned) {
            fail(new ApiException(
                    Status.Code.OUT_OF_RANGE,
                    "the changes that this needs are past their retention; start again from a new snapshot"));
        } else if (answer instanceof ToGateway.Declined || !expected.isInstance(answer)) {
            failed = true;
            exchange.expect(answer, ToGateway.Done.class, _ -> exchange.timedOut());
        } else {
            next.accept(expected.cast(answer));
            open--;
            sendQueued();
            continueIfDone();
        }
    }

    private void sendQueued() {
        while (!failed && open < MOST_AT_ONCE && !queued.isEmpty()) {
            queued.remove().run();
        }
    }

    private void continueIfDone() {
        if (open == 0 && !failed) {
            Runnable task = whenAnswered;
            whenAnswered = () -> {};
            task.run();
        }
    }
}
