package io.landfall.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.ClusterHeader;
import io.landfall.api.Failure;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Answers as a test says, to reach what a real cluster does only by chance. Real ones are in system-tests. */
final class ScriptedNode extends LandfallGrpc.LandfallImplBase implements AutoCloseable {
    private static final Metadata.Key<String> CLUSTER =
            Metadata.Key.of(ClusterHeader.NAME, Metadata.ASCII_STRING_MARSHALLER);

    /** The cluster that each session asked for, or an empty string. */
    final List<String> meantFor = new CopyOnWriteArrayList<>();

    /** Without pings. */
    final List<Call> calls = new CopyOnWriteArrayList<>();

    volatile boolean silent;

    /** Whether it ends each session as one whose token it does not know. */
    volatile boolean refuses;

    /** Whether it answers only pings, and tells them that it is unfit. */
    volatile boolean cutOff;

    /** What it tells a ping. */
    volatile long wallMicros;

    volatile Route route = Route.getDefaultInstance();

    /** How long each message takes to arrive, a ping too. */
    volatile Duration delay = Duration.ZERO;

    /** As the latest message asked. */
    volatile int lingerMicros;

    private final Function<Call, Answer.Builder> script;
    private final Server server;

    ScriptedNode(Function<Call, Answer.Builder> script) {
        this.script = script;
        try {
            server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .addService(this)
                    .intercept(new ServerInterceptor() {
                        @Override
                        public <Q, A> ServerCall.Listener<Q> interceptCall(
                                ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                            meantFor.add(Objects.requireNonNullElse(headers.get(CLUSTER), ""));
                            return next.startCall(call, headers);
                        }
                    })
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String address() {
        return "localhost:" + port();
    }

    int port() {
        return server.getPort();
    }

    static Answer.Builder failure(Status.Code code) {
        return Answer.newBuilder().setFailure(Failure.newBuilder().setCode(code.value()));
    }

    @Override
    public StreamObserver<Calls> session(StreamObserver<Answers> answers) {
        return new StreamObserver<>() {
            @Override
            public void onNext(Calls message) {
                if (refuses) {
                    answers.onError(Status.UNAUTHENTICATED
                            .withDescription("unknown token")
                            .asException());
                    return;
                }
                Uninterruptibles.sleepUninterruptibly(delay);
                lingerMicros = message.getLingerMicros();
                for (Call call : message.getCallsList()) {
                    boolean isPing = call.getRequestCase() == Call.RequestCase.REQUEST_NOT_SET;
                    if (!isPing) {
                        calls.add(call);
                    }
                    Answer.Builder answer = isPing
                            ? failure(Status.Code.INVALID_ARGUMENT)
                                    .setRoute(route.toBuilder()
                                            .setWallMicros(wallMicros)
                                            .setUnfit(cutOff))
                            : script.apply(call);
                    if (!silent && (isPing || !cutOff)) {
                        answers.onNext(Answers.newBuilder()
                                .addAnswers(answer.setTag(call.getTag()))
                                .build());
                    }
                }
            }

            @Override
            public void onError(Throwable broken) {}

            @Override
            public void onCompleted() {
                answers.onCompleted();
            }
        };
    }

    @Override
    public void close() {
        server.shutdownNow();
    }
}
