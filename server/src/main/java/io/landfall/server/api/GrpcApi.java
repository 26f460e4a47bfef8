package io.landfall.server.api;

import com.google.common.base.Throwables;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.ContentTooLargeException;
import com.linecorp.armeria.common.RequestContext;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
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
import io.landfall.api.Calls;
import io.landfall.api.Failure;
import io.landfall.api.LandfallGrpc;
import io.landfall.server.Front;
import io.landfall.server.Refusal;
import io.landfall.server.access.Access;
import io.landfall.server.access.Caller;
import org.jspecify.annotations.Nullable;

/// The two services over gRPC, with health and reflection.
final class GrpcApi {
    private final Backend backend;
    private final Methods methods;
    private final Access access;

    GrpcApi(Backend backend, Methods methods, Access access) {
        this.access = access;
        this.backend = backend;
        this.methods = methods;
    }

    void addTo(ServerBuilder server, BindableService health) {
        server.service(
                GrpcService.builder()
                        .addService(methodsOf(LandfallGrpc.getServiceDescriptor())
                                .addMethod(LandfallGrpc.getSessionMethod(), (stream, _) -> startSession(stream))
                                .build())
                        .addService(methodsOf(AdminGrpc.getServiceDescriptor()).build())
                        .addService(health)
                        .addService(ProtoReflectionServiceV1.newInstance())
                        .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
                        .maxRequestMessageLength(ApiServer.MOST_SESSION_MESSAGE_BYTES)
                        .exceptionHandler(GrpcApi::explainBadInput)
                        .build(),
                Guard.HeadersFirst::new);
        server.decorator("/" + LandfallGrpc.getSessionMethod().getFullMethodName(), (service, context, request) -> {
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
            var _ = access.identify(headers);
            return true;
        } catch (Refusal _) {
            return false;
        }
    }

    @SuppressWarnings("unchecked")
    private ServerServiceDefinition.Builder methodsOf(ServiceDescriptor service) {
        ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(service);
        for (MethodDescriptor<?, ?> method : service.getMethods()) {
            if (method.getType() == MethodDescriptor.MethodType.UNARY) {
                String name = String.valueOf(method.getBareMethodName());
                definition.addMethod(
                        (MethodDescriptor<Message, Message>) method,
                        ServerCalls.asyncUnaryCall((request, caller) -> serve(name, request, caller)));
            } else if (method.getType() == MethodDescriptor.MethodType.SERVER_STREAMING) {
                definition.addMethod(
                        (MethodDescriptor<Message, Message>) method,
                        ServerCalls.asyncServerStreamingCall(this::follow));
            }
        }
        return definition;
    }

    private void serve(String method, Message request, StreamObserver<Message> caller) {
        if (request.getSerializedSize() > ApiServer.MOST_REQUEST_BYTES) {
            caller.onError(Failures.toStatus(Failures.tooLarge().toFailure()));
            return;
        }
        ServiceRequestContext context = ServiceRequestContext.current();
        var _ = methods.invoke(method, request, context.request().headers())
                .thenAcceptAsync(
                        response -> {
                            if (response instanceof Failure failure) {
                                caller.onError(Failures.toStatus(failure));
                            } else {
                                caller.onNext(response);
                                caller.onCompleted();
                            }
                        },
                        context.eventLoop());
    }

    private void follow(Message request, StreamObserver<Message> caller) {
        ServiceRequestContext context = ServiceRequestContext.current();
        if (!context.request().headers().contains("grpc-timeout")) {
            context.clearRequestTimeout();
        }
        GrpcSink sink = new GrpcSink((ServerCallStreamObserver<Message>) caller);
        try {
            new Follower(methods, context, sink).follow(Feed.of(request));
        } catch (Refusal refusal) {
            sink.fail(refusal.toFailure());
        }
    }

    private ServerCall.Listener<Calls> startSession(ServerCall<Calls, Answers> stream) {
        try {
            ServiceRequestContext context = ServiceRequestContext.current();
            Caller caller = access.identify(context.request().headers());
            Front front = backend.front();
            return new Session(
                    stream,
                    (calls, answers) -> {
                        caller.requireCurrent();
                        caller.call(front, calls, answers);
                    },
                    context.eventLoop());
        } catch (Refusal refusal) {
            stream.close(Failures.toStatus(refusal.toFailure()).getStatus(), new Metadata());
            return new ServerCall.Listener<>() {};
        }
    }

    /// gRPC calls an oversized message RESOURCE_EXHAUSTED, which here would tell the client to send it again.
    private static @Nullable Status explainBadInput(
            RequestContext context, Status status, Throwable thrown, Metadata trailers) {
        for (Throwable cause : Throwables.getCausalChain(thrown)) {
            if (cause instanceof InvalidProtocolBufferException) {
                return Status.INVALID_ARGUMENT.withDescription("the message is malformed: " + cause.getMessage());
            }
            if (cause instanceof ContentTooLargeException
                    || String.valueOf(cause.getMessage()).contains("exceeds maximum")) {
                return Status.INVALID_ARGUMENT.withDescription(
                        Failures.tooLarge().getMessage());
            }
        }
        return null;
    }
}
