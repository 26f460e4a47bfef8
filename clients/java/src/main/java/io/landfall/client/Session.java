package io.landfall.client;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Grpc;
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
import io.landfall.api.SlowTransfers;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One connection and the one gRPC stream on it. It is used, and calls its listener, on its event loop alone. */
final class Session {
    interface Listener {
        void onAnswers(Answers answers);

        /** More has crossed of a message that is slow to do so, in either direction. */
        void onProgress();

        /** Any part of a message has arrived. */
        void onFrame();

        /** There is room to send again. */
        void onReady();

        /** The name could not be looked up. Comes just before {@link #onBroken}. */
        void onUnknownHost();

        void onBroken(String why);

        /** The credentials do not work here. The session is broken too. */
        void onRefused(String why);
    }

    private static final MethodDescriptor<byte[], Answers> METHOD = LandfallGrpc.getSessionMethod().toBuilder(
                    EncodedCalls.MARSHALLER, LandfallGrpc.getSessionMethod().getResponseMarshaller())
            .build();

    private static final Metadata.Key<String> PROGRESS =
            Metadata.Key.of(SlowTransfers.PROGRESS_HEADER, Metadata.ASCII_STRING_MARSHALLER);

    private static final int MAX_ANSWERS_BYTES = 256 << 20;
    private static final int WINDOW_BYTES = 16 << 20;

    private final ManagedChannel channel;
    private final ClientCall<byte[], Answers> stream;
    private boolean closed;

    /** @param lastAt where to connect in place of looking the name up. A refusal there may be a stranger's. */
    Session(
            String address,
            @Nullable SocketAddress lastAt,
            Credentials credentials,
            EventLoop loop,
            Listener listener) {
        channel = (lastAt == null ? credentials.channelTo(address) : credentials.channelTo(address, lastAt))
                .eventLoopGroup(loop)
                .channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .directExecutor()
                .disableRetry()
                .flowControlWindow(WINDOW_BYTES)
                .maxInboundMessageSize(MAX_ANSWERS_BYTES)
                .build();
        var arrivals = new Arrivals(listener::onFrame, () -> loop.execute(() -> unlessClosed(listener::onProgress)));
        Metadata headers = new Metadata();
        headers.put(PROGRESS, "1");
        stream = channel.newCall(METHOD, CallOptions.DEFAULT.withStreamTracerFactory(arrivals));
        stream.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(Answers answers) {
                        if (answers.getAnswersCount() == 0) {
                            later(listener::onProgress);
                        } else if (loop.inEventLoop()) {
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
                        if (isUnknownHost(status)) {
                            later(listener::onUnknownHost);
                        }
                        Optional<String> refusal = lastAt == null ? Credentials.refusalIn(status) : Optional.empty();
                        later(() -> refusal.ifPresentOrElse(
                                listener::onRefused, () -> listener.onBroken(describe(status))));
                    }

                    private void later(Runnable event) {
                        if (!loop.isShuttingDown()) {
                            loop.execute(() -> unlessClosed(event));
                        }
                    }
                },
                headers);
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

    private static boolean isUnknownHost(Status status) {
        Throwable cause = status.getCause();
        return cause != null && Throwables.getRootCause(cause) instanceof UnknownHostException;
    }

    /** Known once something has been answered. */
    @Nullable
    SocketAddress remoteAddress() {
        return stream.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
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

    /** Sees each frame of a message, where a call's listener sees only the whole. */
    private static final class Arrivals extends ClientStreamTracer.Factory {
        private final Runnable onFrame;
        private final Runnable onProgress;

        Arrivals(Runnable onFrame, Runnable onProgress) {
            this.onFrame = onFrame;
            this.onProgress = onProgress;
        }

        @Override
        public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
                private long beganNanos;

                @Override
                public void inboundMessage(int number) {
                    beganNanos = System.nanoTime();
                }

                @Override
                public void inboundWireSize(long bytes) {
                    onFrame.run();
                    if (System.nanoTime() - beganNanos >= SlowTransfers.SLOW_NANOS) {
                        onProgress.run();
                    }
                }
            };
        }
    }
}
