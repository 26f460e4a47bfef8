package io.landfall.server.api;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.linecorp.armeria.common.ContentTooLargeException;
import com.linecorp.armeria.common.RequestContext;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.BindableService;
import io.grpc.DecompressorRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.landfall.api.AdminGrpc;
import io.landfall.api.Answers;
import io.landfall.api.Failure;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.api.SlowTransfers;
import io.landfall.api.Transaction;
import io.landfall.server.CallRunner;
import io.landfall.server.auth.Authenticator;
import io.landfall.server.auth.Caller;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.Reservation;
import io.landfall.server.common.ApiException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The two services over gRPC, with health and reflection.
final class GrpcApi {
    static final String SESSION_PATH = "/" + LandfallGrpc.getSessionMethod().getFullMethodName();

    /// What a generated stub accepts. It would report more as `RESOURCE_EXHAUSTED`, and its caller would try again.
    private static final int MOST_STOCK_ANSWER_BYTES = 4 << 20;

    /// For health checks and reflection.
    private static final int MOST_PLAIN_MESSAGE_BYTES = 4 << 10;

    private final Backend backend;
    private final UnaryMethods methods;
    private final Authenticator authenticator;
    private final RequestAdmission admission;

    GrpcApi(Backend backend, UnaryMethods methods, Authenticator authenticator, RequestAdmission admission) {
        this.admission = admission;
        this.authenticator = authenticator;
        this.backend = backend;
        this.methods = methods;
    }

    void addTo(ServerBuilder server, BindableService health) {
        server.service(
                GrpcService.builder()
                        .addService(define(LandfallGrpc.getServiceDescriptor()))
                        .addService(define(AdminGrpc.getServiceDescriptor()))
                        .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
                        .decompressorRegistry(
                                DecompressorRegistry.getDefaultInstance().with(RawMessage.LAZY_GZIP, true))
                        .maxRequestMessageLength(ApiServer.MOST_REQUEST_BYTES)
                        .exceptionHandler(GrpcApi::explainBadInput)
                        .build(),
                RequestFilter.HeadersFirst::new);
        server.service(
                GrpcService.builder()
                        .addService(health)
                        .addService(ProtoReflectionServiceV1.newInstance())
                        .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
                        .maxRequestMessageLength(MOST_PLAIN_MESSAGE_BYTES)
                        .exceptionHandler(GrpcApi::explainBadInput)
                        .build(),
                RequestFilter.HeadersFirst::new);
        server.decorator(SESSION_PATH, (service, context, request) -> {
            // These would limit the whole stream.
            context.setMaxRequestLength(0);
            context.clearRequestTimeout();
            return service.serve(context, request);
        });
        server.decorator("/" + HealthGrpc.getWatchMethod().getFullMethodName(), (service, context, request) -> {
            if (isKnown(request.headers())) {
                context.clearRequestTimeout();
            }
            return service.serve(context, request);
        });
    }

    /// Anyone may watch the health, but a stranger's stream still ends at the request timeout.
    private boolean isKnown(RequestHeaders headers) {
        try {
            var _ = authenticator.identify(headers);
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    /// The same service, but its requests arrive [RawMessage].
    @SuppressWarnings("unchecked")
    private ServerServiceDefinition define(ServiceDescriptor service) {
        List<ServerMethodDefinition<?, ?>> all = new ArrayList<>();
        for (MethodDescriptor<?, ?> any : service.getMethods()) {
            var method = (MethodDescriptor<Message, Message>) any;
            String name = String.valueOf(method.getBareMethodName());
            Message prototype =
                    requireNonNull(((MethodDescriptor.PrototypeMarshaller<Message>) method.getRequestMarshaller())
                            .getMessagePrototype());
            all.add(
                    switch (method.getType()) {
                        case UNARY ->
                            ServerMethodDefinition.create(
                                    encoded(method, method.getResponseMarshaller()),
                                    ServerCalls.asyncUnaryCall(
                                            (request, caller) -> serve(name, prototype, request, caller)));
                        case SERVER_STREAMING ->
                            ServerMethodDefinition.create(
                                    encoded(method, RawMessage.MARSHALLER),
                                    ServerCalls.asyncServerStreamingCall(
                                            (request, caller) -> follow(prototype, request, caller)));
                        default ->
                            ServerMethodDefinition.create(
                                    encoded(
                                            method,
                                            LandfallGrpc.getSessionMethod().getResponseMarshaller()),
                                    (stream, _) -> startSession(stream));
                    });
        }
        ServiceDescriptor.Builder descriptor =
                ServiceDescriptor.newBuilder(service.getName()).setSchemaDescriptor(service.getSchemaDescriptor());
        all.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
        ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(descriptor.build());
        all.forEach(definition::addMethod);
        return definition.build();
    }

    private static <R> MethodDescriptor<RawMessage, R> encoded(
            MethodDescriptor<?, ?> method, MethodDescriptor.Marshaller<R> responses) {
        return method.toBuilder(RawMessage.MARSHALLER, responses).build();
    }

    private void serve(String method, Message prototype, RawMessage request, StreamObserver<Message> caller) {
        ServiceRequestContext context = ServiceRequestContext.current();
        OpenExchange exchange = OpenExchange.of(context);
        RequestHeaders headers = context.request().headers();
        // A client that has gone needs no answer, and without a handler giving it one would throw.
        ((ServerCallStreamObserver<Message>) caller).setOnCancelHandler(exchange.requester::leave);
        var _ = admission
                .inTurn(context, request.inflatedLength(), () -> {
                    byte[] bytes = request.inflate(exchange.input);
                    return admission.run(
                            context,
                            bytes.length,
                            decodedBytes(prototype, bytes),
                            (waited, holding) -> methods.invoke(
                                    method, decode(prototype, bytes), headers, exchange.requester, waited, holding));
                })
                .thenApply(found -> Failures.unlessNoRoom(unlessTooLong(found), exchange.call))
                .thenAcceptAsync(
                        response -> {
                            if (response instanceof Failure failure) {
                                caller.onError(Failures.toStatus(failure));
                            } else {
                                exchange.awaitReader();
                                caller.onNext(EncodedBodies.forGrpc(response));
                                caller.onCompleted();
                            }
                        },
                        context.eventLoop());
    }

    /// Pages end well before this limit. A read's keys and values have their own, which together can pass it.
    private static Message unlessTooLong(Message answer) {
        return answer instanceof Any body
                        && body.is(ReadResponse.class)
                        && body.getValue().size() > MOST_STOCK_ANSWER_BYTES
                ? ApiException.invalid("with their keys, these values take more than 4 MiB; read fewer at a time")
                        .toFailure()
                : answer;
    }

    private void follow(Message prototype, RawMessage request, StreamObserver<RawMessage> caller) {
        ServiceRequestContext context = ServiceRequestContext.current();
        if (!context.request().headers().contains("grpc-timeout")) {
            context.clearRequestTimeout();
        }
        GrpcSink sink = new GrpcSink((ServerCallStreamObserver<RawMessage>) caller);
        try {
            Reservation input = OpenExchange.of(context).input;
            if (MemoryBudget.isBulk(request.inflatedLength())) {
                throw Failures.tooLarge();
            }
            byte[] bytes = request.inflate(input);
            // The request is kept for as long as the stream lasts.
            long decodedBytes = decodedBytes(prototype, bytes);
            if (!input.tryResize(decodedBytes)) {
                throw Failures.noRoom();
            }
            new StreamPump(methods, admission, context, sink).follow(StreamPosition.of(decode(prototype, bytes)));
        } catch (ApiException refusal) {
            sink.fail(refusal.toFailure());
        }
    }

    private static long decodedBytes(Message prototype, byte[] bytes) {
        return DecodedSizes.ofProtobuf(prototype.getDescriptorForType(), bytes, 0, bytes.length);
    }

    private static Message decode(Message prototype, byte[] bytes) {
        if (prototype instanceof Transaction || prototype instanceof ReadRequest) {
            return EncodedBodies.of(prototype, UnsafeByteOperations.unsafeWrap(bytes));
        }
        try {
            return prototype.getParserForType().parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw ApiException.malformed(e);
        }
    }

    private ServerCall.Listener<RawMessage> startSession(ServerCall<RawMessage, Answers> stream) {
        try {
            ServiceRequestContext context = ServiceRequestContext.current();
            OpenExchange exchange = OpenExchange.of(context);
            Caller caller = authenticator.identify(context.request().headers());
            CallRunner front = caller.runnerAt(backend.nodeService(), exchange.requester);
            ServerSession session = new ServerSession(
                    stream,
                    (calls, answers) -> {
                        caller.requireCurrent();
                        front.run(calls, answers);
                    },
                    exchange,
                    admission,
                    context.eventLoop().withoutContext(),
                    backend.newSessionPace());
            if (context.request().headers().contains(SlowTransfers.PROGRESS_HEADER)) {
                exchange.whenBodyArrives(() -> session.reportProgress(System.nanoTime()));
            }
            var _ = context.log().whenComplete().thenRun(session::onCancel);
            return session;
        } catch (ApiException refusal) {
            stream.close(Failures.toStatus(refusal.toFailure()).getStatus(), new Metadata());
            return new ServerCall.Listener<>() {};
        }
    }

    /// gRPC calls an oversized message RESOURCE_EXHAUSTED, which here would tell the client to send it again.
    private static @Nullable Status explainBadInput(
            RequestContext context, Status status, Throwable thrown, Metadata trailers) {
        for (Throwable cause : Throwables.getCausalChain(thrown)) {
            if (cause instanceof ApiException refusal) {
                return Status.fromCodeValue(refusal.toFailure().getCode()).withDescription(refusal.getMessage());
            }
            if (cause instanceof InvalidProtocolBufferException) {
                return Status.INVALID_ARGUMENT.withDescription("the message is malformed: " + cause.getMessage());
            }
            if (cause instanceof ContentTooLargeException
                    || String.valueOf(cause.getMessage()).contains("exceeds maximum")) {
                return Status.INVALID_ARGUMENT.withDescription(
                        Failures.tooLarge().getMessage());
            }
            if (String.valueOf(cause.getMessage()).contains("compression not configured")) {
                return Status.UNIMPLEMENTED.withDescription("this compression is unknown: use gzip, or none");
            }
        }
        return null;
    }
}
