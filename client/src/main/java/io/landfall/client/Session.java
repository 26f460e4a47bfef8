package io.landfall.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.landfall.api.Answers;
import io.landfall.api.LandfallGrpc;
import java.util.Optional;

/** One connection and the one gRPC stream on it. It is used, and calls its listener, on its event loop alone. */
final class Session {
    interface Listener {
        void onAnswers(Answers answers);

        /** There is room to send again. */
        void onReady();

        void onBroken(String why);

        /** The credentials do not work here. The session is broken too. */
        void onRefused(String why);
    }

    private static final MethodDescriptor<byte[], Answers> METHOD = LandfallGrpc.getSessionMethod().toBuilder(
                    EncodedCalls.MARSHALLER, LandfallGrpc.getSessionMethod().getResponseMarshaller())
            .build();

    private static final int MAX_ANSWERS_BYTES = 256 << 20;
    private static final int WINDOW_BYTES = 16 << 20;

    private final ManagedChannel channel;
    private final ClientCall<byte[], Answers> stream;
    private boolean closed;

    Session(String address, Credentials credentials, EventLoop loop, Listener listener) {
        channel = credentials
                .channelTo(address)
                .eventLoopGroup(loop)
                .channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .directExecutor()
                .disableRetry()
                .flowControlWindow(WINDOW_BYTES)
                .maxInboundMessageSize(MAX_ANSWERS_BYTES)
                .build();
        stream = channel.newCall(METHOD, CallOptions.DEFAULT);
        stream.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(Answers answers) {
                        if (loop.inEventLoop()) {
                            unlessClosed(() -> listener.onAnswers(answers));
                        } else {
                            later(() -> listener.onAnswers(answers));
                        }
                    }

                    @Override
                    public void onReady() {
                        later(listener::onReady);
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        Optional<String> refusal = Credentials.refusalIn(status);
                        later(() -> refusal.ifPresentOrElse(
                                listener::onRefused, () -> listener.onBroken(describe(status))));
                    }

                    private void later(Runnable event) {
                        if (!loop.isShuttingDown()) {
                            loop.execute(() -> unlessClosed(event));
                        }
                    }
                },
                new Metadata());
        // What can arrive is bounded by what was asked.
        stream.request(Integer.MAX_VALUE);
    }

    private void unlessClosed(Runnable event) {
        if (!closed) {
            event.run();
        }
    }

    private static String describe(Status status) {
        if (status.getCause() != null) {
            return String.valueOf(status.getCause().getMessage());
        }
        return status.getDescription() != null ? status.getDescription() : "the node ended the session";
    }

    boolean isReady() {
        return stream.isReady();
    }

    void send(byte[] calls) {
        stream.sendMessage(calls);
    }

    /** The listener hears nothing after this. */
    void close() {
        closed = true;
        channel.shutdownNow();
    }
}
