package io.landfall.server.api;

import com.google.common.primitives.Bytes;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/// Gathers a request's body piece by piece. Armeria's `aggregate` would gather all of it first, and only then let
/// [OpenExchange#receive] charge for the pieces.
final class BodyCollector implements Subscriber<HttpObject> {
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final List<byte[]> pieces = new ArrayList<>();

    private BodyCollector() {}

    /// No future holds the body, since Armeria may keep its subscriber for as long as the exchange lasts.
    static <T> CompletableFuture<T> collect(HttpRequest request, Function<byte[], T> use) {
        BodyCollector collector = new BodyCollector();
        request.subscribe(collector);
        return collector.ended.thenApply(_ -> use.apply(collector.take()));
    }

    private byte[] take() {
        byte[] body = Bytes.concat(pieces.toArray(byte[][]::new));
        pieces.clear();
        return body;
    }

    @Override
    public void onSubscribe(Subscription subscription) {
        subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(HttpObject piece) {
        if (piece instanceof HttpData data) {
            pieces.add(data.array());
        }
    }

    @Override
    public void onError(Throwable cause) {
        pieces.clear();
        ended.completeExceptionally(cause);
    }

    @Override
    public void onComplete() {
        ended.complete(null);
    }
}
