package io.landfall.server.api;

import com.google.common.math.LongMath;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.AggregationOptions;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseDuplicator;
import com.linecorp.armeria.common.stream.StreamMessageWrapper;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/// Tells an exchange whether a piece of its response is still on its way to the socket.
///
/// Armeria calls a stream ready as soon as it has taken a message, which may then wait for a window for ever. But it
/// asks for the next piece only once the socket has taken the last.
final class WatchedResponse extends StreamMessageWrapper<HttpObject> implements HttpResponse {
    private final OpenExchange exchange;

    WatchedResponse(HttpResponse response, OpenExchange exchange) {
        super(response);
        this.exchange = exchange;
    }

    @Override
    public void subscribe(Subscriber<? super HttpObject> writer, EventExecutor thread, SubscriptionOption... options) {
        super.subscribe(new Watcher(writer), thread, options);
    }

    @Override
    @SuppressWarnings("unchecked")
    public CompletableFuture<AggregatedHttpResponse> aggregate(AggregationOptions options) {
        return super.aggregate(options);
    }

    @Override
    public HttpResponseDuplicator toDuplicator() {
        return HttpResponse.super.toDuplicator();
    }

    @Override
    public HttpResponseDuplicator toDuplicator(EventExecutor thread) {
        return HttpResponse.super.toDuplicator(thread);
    }

    private final class Watcher implements Subscriber<HttpObject> {
        private final Subscriber<? super HttpObject> writer;
        private long wanted;

        Watcher(Subscriber<? super HttpObject> writer) {
            this.writer = writer;
        }

        @Override
        public void onSubscribe(Subscription pieces) {
            writer.onSubscribe(new Subscription() {
                @Override
                public void request(long count) {
                    wanted = LongMath.saturatedAdd(wanted, count);
                    pieces.request(count);
                    exchange.setWriting(wanted == 0);
                }

                @Override
                public void cancel() {
                    pieces.cancel();
                }
            });
        }

        @Override
        public void onNext(HttpObject piece) {
            exchange.setWriting(--wanted == 0);
            writer.onNext(piece);
        }

        @Override
        public void onError(Throwable cause) {
            writer.onError(cause);
        }

        @Override
        public void onComplete() {
            writer.onComplete();
        }
    }
}
