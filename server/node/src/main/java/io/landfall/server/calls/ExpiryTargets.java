package io.landfall.server.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.DatedTimer;
import io.landfall.core.model.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Keeps a node whose catalog lags from binding an expiry's add to a collection that was dropped before the call,
/// and from showing such an add, which the caller would repeat in the collection that has the name now.
///
/// A dropped collection refuses a part, so a part vouches for its collection. Any other that an expiry adds to must
/// first answer a read. The directory will do in its place, so neither of the two is needed alone.
final class ExpiryTargets {
    private static final long ASK_THE_DIRECTORY_NANOS = MILLISECONDS.toNanos(250);

    private record Waiting(GatewayCall exchange, Consumer<GatewayCall> confirmed, Consumer<Catalog> withFresh) {}

    /// Null once the call has gone on, so that no timer or question keeps its request on the heap.
    private @Nullable Waiting waiting;

    private int unconfirmed;
    private boolean askedTheDirectory;

    private ExpiryTargets(Waiting waiting) {
        this.waiting = waiting;
    }

    /// The groups that the transaction's expiries add to, and in which it has no part.
    static List<Integer> withoutAPart(GivenTransaction given, List<Integer> withParts, Catalog known) {
        List<Integer> groups = new ArrayList<>(0);
        given.forEachCollectionOnExpiry(name -> {
            Integer group = NameRules.collection(name, known);
            if (!withParts.contains(group) && !groups.contains(group)) {
                groups.add(group);
            }
        });
        return groups;
    }

    /// The groups that a collection's timers add to, besides itself and those that are known to be dropped.
    static List<Integer> besides(int home, Stream<DatedTimer> timers, Catalog known) {
        return timers.flatMap(timer -> timer.timer().adds().stream())
                .map(Timer.Add::collection)
                .filter(group -> group != home && !known.isDropped(group))
                .distinct()
                .toList();
    }

    /// Goes on in one of two ways: once all the groups have answered, or with a catalog that was fetched for this call.
    static void confirm(
            GatewayCall exchange, List<Integer> groups, Consumer<GatewayCall> confirmed, Consumer<Catalog> withFresh) {
        new ExpiryTargets(new Waiting(exchange, confirmed, withFresh)).ask(exchange, groups);
    }

    private void ask(GatewayCall exchange, List<Integer> groups) {
        unconfirmed = groups.size();
        for (int group : groups) {
            if (exchange.catalog().isGivenUp(group)) {
                askTheDirectory();
            } else {
                exchange.ask(group, new ToCollection.Read(List.of()), this::answered, this::timedOut);
            }
        }
        exchange.gateway.loop().schedule(ASK_THE_DIRECTORY_NANOS, this::askTheDirectory);
    }

    private void answered(ToGateway answer) {
        if (!(answer instanceof ToGateway.KeyStates)) {
            askTheDirectory();
        } else if (--unconfirmed == 0) {
            end(call -> call.confirmed.accept(call.exchange));
        }
    }

    private void askTheDirectory() {
        if (waiting != null && !askedTheDirectory) {
            askedTheDirectory = true;
            waiting.exchange.withFreshCatalog(fresh -> end(call -> call.withFresh.accept(fresh)), this::timedOut);
        }
    }

    private void timedOut() {
        end(call -> call.exchange.timedOut());
    }

    private void end(Consumer<Waiting> next) {
        if (waiting instanceof Waiting call) {
            waiting = null;
            next.accept(call);
        }
    }
}
