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
import io.landfall.transact.Clocks;
import io.landfall.transact.FinishedRun;
import io.landfall.transact.TurnPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/**
 * Answers as a test says, to reach what a real cluster does only by chance. Real ones are in system-tests. It serves
 * {@code Transact} with a real node's code, so a script sees the steps that this makes.
 */
final class ScriptedNode extends LandfallGrpc.LandfallImplBase implements AutoCloseable {
    private static final Metadata.Key<String> CLUSTER =
            Metadata.Key.of(ClusterHeader.NAME, Metadata.ASCII_STRING_MARSHALLER);

    /** The cluster that each session asked for, or an empty string. */
    final List<String> meantFor = new CopyOnWriteArrayList<>();

    /** The sessions that have carried a call other than a ping, and those that have yet to end. */
    final Set<Object> usedSessions = ConcurrentHashMap.newKeySet();

    final Set<Object> openSessions = ConcurrentHashMap.newKeySet();

    /** What the script was asked. */
    final List<Call> calls = new CopyOnWriteArrayList<>();

    /** What the client sent, without pings. */
    final List<Call> requests = new CopyOnWriteArrayList<>();

    /** Otherwise the script is asked to answer each finish. */
    volatile boolean walks = true;

    volatile boolean silent;

    /** Whether it ends each session as one whose token it does not know. */
    volatile boolean refuses;

    /** Whether it answers only pings, and tells them that it is unfit. */
    volatile boolean cutOff;

    /** What it tells a ping. */
    volatile long wallMicros;

    /** Whether its clock shows just the time at which a run sent its request: {@link #wallMicros} and the call's age. */
    volatile boolean hearsAtOnce;

    private volatile long elapsedMicros;

    volatile Route route = Route.getDefaultInstance();

    /** How long each message takes to arrive, a ping too. */
    volatile Duration delay = Duration.ZERO;

    /** As the latest message asked. */
    volatile int lingerMicros;

    private final Clocks clocks = new Clocks() {
        @Override
        public long nanoTime() {
            return hearsAtOnce ? 0 : System.nanoTime();
        }

        @Override
        public long nowMicros() {
            return wallMicros != 0 ? wallMicros + elapsedMicros : System.currentTimeMillis() * 1_000;
        }
    };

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

    private Answer.Builder serve(Call call) {
        requests.add(call);
        if (hearsAtOnce) {
            elapsedMicros = (call.hasRead()
                            ? call.getRead().getRun()
                            : call.getTransact().getRun())
                    .getElapsedMicros();
        }
        if (call.getRead().hasRun()) {
            return step(call.toBuilder()
                    .setRead(TurnPolicy.plain(call.getRead(), clocks.nowMicros()))
                    .build());
        }
        if (!call.hasTransact() || !walks) {
            return step(call);
        }
        List<Answer> answer = new ArrayList<>();
        Queue<Runnable> steps = new ArrayDeque<>();
        new FinishedRun(
                        call.getTransact(),
                        (step, answered) ->
                                steps.add(() -> answered.accept(step(step).build())),
                        clocks,
                        clocks.nanoTime(),
                        call.getDeadlineMillis(),
                        answer::add)
                .start(call.getBegun());
        while (!steps.isEmpty()) {
            steps.remove().run();
        }
        return answer.get(0).toBuilder();
    }

    private Answer.Builder step(Call call) {
        calls.add(call);
        // Nothing goes by the answer to a release, which names no key.
        return call.getRead().getTurn().getRelease() ? Answer.newBuilder() : script.apply(call);
    }

    @Override
    public StreamObserver<Calls> session(StreamObserver<Answers> answers) {
        openSessions.add(answers);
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
                        usedSessions.add(answers);
                    }
                    Answer.Builder answer = isPing
                            ? failure(Status.Code.INVALID_ARGUMENT)
                                    .setRoute(route.toBuilder()
                                            .setWallMicros(wallMicros)
                                            .setUnfit(cutOff))
                            : serve(call);
                    if (!silent && (isPing || !cutOff)) {
                        answers.onNext(Answers.newBuilder()
                                .addAnswers(answer.setTag(call.getTag()))
                                .build());
                    }
                }
            }

            @Override
            public void onError(Throwable broken) {
                openSessions.remove(answers);
            }

            @Override
            public void onCompleted() {
                openSessions.remove(answers);
                answers.onCompleted();
            }
        };
    }

    @Override
    public void close() {
        server.shutdownNow();
    }
}
