package io.landfall.server.api;

import com.google.protobuf.Message;
import io.grpc.stub.ServerCallStreamObserver;
import io.landfall.api.Failure;
import org.jspecify.annotations.Nullable;

/// A stream's pages as gRPC messages.
final class GrpcSink implements StreamPump.Sink {
    private final ServerCallStreamObserver<RawMessage> caller;
    private @Nullable Runnable more;

    GrpcSink(ServerCallStreamObserver<RawMessage> caller) {
        this.caller = caller;
        caller.setOnCancelHandler(() -> more = null);
        caller.setOnReadyHandler(this::goOnIfReady);
    }

    @Override
    public byte[] encode(StreamPosition from, Message page) {
        return page.toByteArray();
    }

    @Override
    public void send(byte[] page, Runnable more) {
        if (!caller.isCancelled()) {
            caller.onNext(new RawMessage(page));
            this.more = more;
            goOnIfReady();
        }
    }

    @Override
    public void fail(Failure failure) {
        if (!caller.isCancelled()) {
            caller.onError(Failures.toStatus(failure));
        }
    }

    private void goOnIfReady() {
        Runnable next = more;
        if (next != null && caller.isReady()) {
            more = null;
            next.run();
        }
    }
}
