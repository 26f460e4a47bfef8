package io.landfall.bench.hostile;

import static io.landfall.bench.hostile.HttpAbuses.any;
import static io.landfall.bench.hostile.HttpAbuses.random;

import com.google.protobuf.Duration;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.landfall.api.Action;
import io.landfall.api.Add;
import io.landfall.api.AdminGrpc;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.ChangesRequest;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.Part;
import io.landfall.api.PartialFeedRequest;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.ScanRequest;
import io.landfall.api.Transaction;
import io.landfall.api.Turn;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/// Abuses of the gRPC methods. Messages are sent as bytes, so that they can be what no stub would send.
final class GrpcAbuses {
    private static final MethodDescriptor.Marshaller<byte[]> BYTES = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream message) {
            try {
                return message.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private static final String SESSION = LandfallGrpc.getSessionMethod().getFullMethodName();
    private static final Duration MINUTE = Duration.newBuilder().setSeconds(60).build();
    private static final CallOptions GZIP = CallOptions.DEFAULT.withCompression("gzip");

    private final Target target;
    private final List<String> methods = new ArrayList<>(List.of(
            "grpc.health.v1.Health/Check",
            "grpc.health.v1.Health/Watch",
            "grpc.reflection.v1.ServerReflection/ServerReflectionInfo"));

    /// Field 1 with nothing in it, again and again: in a session's message, an empty call.
    private final byte[] mostEmptyCalls = repeat(Target.MOST_REQUEST_BYTES / 2, 0x0A, 0);

    private final byte[] tooManyEmptyCalls = repeat(8_000_000, 0x0A, 0);

    /// No method may run any of these: each is too large, has too many fields, or is malformed.
    private final List<byte[]> invalidMessages = List.of(
            tooManyEmptyCalls, repeat(1_300_000, 0xF8, 0x7F, 1), repeat(2_000_000, 0x7B), repeat(3_000_000, 0xFF));

    GrpcAbuses(Target target) {
        this.target = target;
        for (var service : List.of(LandfallGrpc.getServiceDescriptor(), AdminGrpc.getServiceDescriptor())) {
            service.getMethods().forEach(method -> methods.add(method.getFullMethodName()));
        }
    }

    List<Abuse> all() {
        byte[] smallReads = calls(2_000, n -> read(target.imported, "row/" + n));
        byte[] largeReads = calls(500, this::largeRead);
        byte[] longPolls = calls(2_000, this::longPoll);
        return List.of(
                new Abuse("empty calls", 8, held -> {
                    byte[] message = random(2) == 0 ? mostEmptyCalls : tooManyEmptyCalls;
                    flood(held, GZIP, random(2) == 0, () -> message);
                }),
                new Abuse("invalid messages", 8, held -> {
                    Stream stream =
                            new Stream(connect(held), any(methods), random(2) == 0 ? GZIP : CallOptions.DEFAULT, true);
                    stream.call.sendMessage(any(invalidMessages));
                    stream.call.halfClose();
                    stream.closed.await();
                }),
                new Abuse("small reads", 8, held -> flood(held, CallOptions.DEFAULT, true, () -> smallReads)),
                new Abuse("large answers", 8, held -> flood(held, CallOptions.DEFAULT, true, () -> largeReads)),
                new Abuse("unread sessions", 40, held -> flood(held, CallOptions.DEFAULT, false, () -> largeReads)),
                new Abuse("long polls", 8, held -> flood(held, CallOptions.DEFAULT, true, () -> longPolls)),
                new Abuse(
                        "one hot key",
                        8,
                        held -> flood(held, CallOptions.DEFAULT, true, () -> calls(500, this::contend))),
                new Abuse("unread gRPC streams", 4, this::followWithoutReading));
    }

    /// Those that follow the `.proto` files.
    List<Abuse> ofEveryCall() {
        return List.of(
                new Abuse("every call", 1, held -> flood(held, CallOptions.DEFAULT, true, this::everyCall)),
                new Abuse("every field", 1, held -> flood(held, CallOptions.DEFAULT, true, this::anyInflatedCall)));
    }

    private List<Call> examples() {
        return ExampleCalls.in(target.contended, target.large, target::newId);
    }

    private byte[] everyCall() {
        return Calls.newBuilder().addAllCalls(examples()).build().toByteArray();
    }

    private byte[] anyInflatedCall() {
        Inflated call = any(
                examples().stream().flatMap(each -> Inflated.of(each).stream()).toList());
        return Calls.newBuilder().addCalls(call.call().get()).build().toByteArray();
    }

    /// Sends as fast as the node takes it, whatever the answers say.
    private void flood(Abuse.Held held, CallOptions options, boolean reads, Supplier<byte[]> messages)
            throws InterruptedException {
        Stream stream = new Stream(connect(held), SESSION, options, reads);
        while (!stream.closed.await(stream.call.isReady() ? 0 : 2, TimeUnit.MILLISECONDS)) {
            if (stream.call.isReady()) {
                stream.call.sendMessage(messages.get());
                // A virtual thread that never blocks would keep the others from running.
                Thread.yield();
            }
        }
    }

    private void followWithoutReading(Abuse.Held held) throws InterruptedException {
        ManagedChannel channel = connect(held);
        for (int i = 0; i < 2_000; i++) {
            String method = LandfallGrpc.getFollowChangesMethod().getFullMethodName();
            Stream stream = new Stream(channel, method, CallOptions.DEFAULT, false);
            String collection = i % 2 == 0 ? target.large : target.imported;
            stream.call.sendMessage(ChangesRequest.newBuilder()
                    .setCollection(collection)
                    .build()
                    .toByteArray());
            stream.call.halfClose();
        }
        held.keep();
    }

    private Call.Builder largeRead(int n) {
        return switch (n % 3) {
            case 0 -> read(target.large, "doc/" + n % Target.LARGE_KEYS);
            case 1 ->
                Call.newBuilder()
                        .setScan(ScanRequest.newBuilder()
                                .setCollection(target.imported)
                                .setLimit(Target.MOST_KEYS));
            default -> Call.newBuilder().setChanges(ChangesRequest.newBuilder().setCollection(target.imported));
        };
    }

    private Call.Builder longPoll(int n) {
        Call.Builder call = Call.newBuilder().setDeadlineMillis(300_000);
        return n % 10 == 0
                ? call.setPartialFeed(PartialFeedRequest.newBuilder().setWait(MINUTE))
                : call.setChanges(
                        ChangesRequest.newBuilder().setCollection(target.idle).setWait(MINUTE));
    }

    /// Readers in line, writers that exclude each other, and adds that each want most of a counter.
    private Call.Builder contend(int n) {
        if (n % 4 == 0) {
            Call.Builder call = read(target.contended, "hot");
            call.getReadBuilder().setTurn(Turn.newBuilder().setName(target.newId()));
            return call;
        }
        Action.Builder action = n % 4 == 1
                ? Action.newBuilder().setPut(Put.newBuilder().setKey("hot").setInt(n))
                : Action.newBuilder()
                        .setAdd(Add.newBuilder()
                                .setKey("counter")
                                .setDelta(n % 4 == 2 ? 1 : -1)
                                .setMin(0)
                                .setMax(2_000));
        return Call.newBuilder()
                .setSubmit(Transaction.newBuilder()
                        .setId(target.newId())
                        .addParts(Part.newBuilder()
                                .setCollection(target.contended)
                                .addActions(action)));
    }

    private static Call.Builder read(String collection, String key) {
        return Call.newBuilder()
                .setRead(ReadRequest.newBuilder().setCollection(collection).addKeys(key));
    }

    private static byte[] calls(int count, IntFunction<Call.Builder> call) {
        Calls.Builder calls = Calls.newBuilder();
        IntStream.range(0, count).mapToObj(call).forEach(calls::addCalls);
        return calls.build().toByteArray();
    }

    private static byte[] repeat(int times, int... pattern) {
        byte[] bytes = new byte[times * pattern.length];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) pattern[i % pattern.length];
        }
        return bytes;
    }

    private ManagedChannel connect(Abuse.Held held) {
        ManagedChannel channel = NettyChannelBuilder.forAddress(target.anyNode())
                .usePlaintext()
                .localSocketPicker(new NettyChannelBuilder.LocalSocketPicker() {
                    @Override
                    public SocketAddress createSocketAddress(SocketAddress remote, Attributes attributes) {
                        return target.source;
                    }
                })
                .flowControlWindow(64 << 10)
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .disableRetry()
                .directExecutor()
                .build();
        var _ = held.<AutoCloseable>add(channel::shutdownNow);
        return channel;
    }

    private final class Stream extends ClientCall.Listener<byte[]> {
        final ClientCall<byte[], byte[]> call;
        final CountDownLatch closed = new CountDownLatch(1);
        private final boolean isSession;

        Stream(ManagedChannel channel, String method, CallOptions options, boolean reads) {
            isSession = method.equals(SESSION);
            call = channel.newCall(
                    MethodDescriptor.newBuilder(BYTES, BYTES)
                            .setFullMethodName(method)
                            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                            .build(),
                    options);
            call.start(this, new Metadata());
            if (reads) {
                call.request(Integer.MAX_VALUE);
            }
        }

        @Override
        public void onMessage(byte[] message) {
            try {
                for (Answer answer : isSession ? Answers.parseFrom(message).getAnswersList() : List.<Answer>of()) {
                    count(Status.fromCodeValue(answer.getFailure().getCode()));
                }
            } catch (InvalidProtocolBufferException e) {
                target.count("grpc_malformed_answer", 1);
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            // A status with a cause is gRPC's own word for a connection that broke.
            if (status.getCause() != null) {
                target.count("disconnected", 1);
            } else {
                count(status);
            }
            closed.countDown();
        }

        private void count(Status status) {
            if (status.getCode() == Status.Code.INTERNAL || status.getCode() == Status.Code.UNKNOWN) {
                System.out.println("hostile client: was told "
                        + status.toString().lines().findFirst().orElseThrow());
            }
            target.count("grpc_" + status.getCode().name().toLowerCase(Locale.ROOT), 1);
        }
    }
}
