package io.landfall.server.api;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.landfall.api.AdminGrpc;
import io.landfall.api.ClusterHeader;
import io.landfall.api.Failure;
import io.landfall.api.LandfallGrpc;
import io.landfall.security.Grant;
import io.landfall.security.KeyFolder;
import io.landfall.security.Token;
import io.landfall.server.auth.Authenticator;
import io.landfall.server.auth.Caller;
import io.landfall.server.auth.OriginCheck;
import io.landfall.server.common.ApiException;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/// Stands before every route, and refuses a request on its headers alone, before any of its body is read.
final class RequestFilter implements DecoratingHttpServiceFunction {
    /// What a route asks of a caller on a secured node.
    enum Need {
        NOTHING,
        /// What the token may do there is decided by its [Caller], once the message has been read.
        A_TOKEN,
        READ_EVERYWHERE,
        ADMIN_EVERYWHERE
    }

    /// Armeria would read the whole body of a unary gRPC call before it ran any decorator, this guard included.
    static final class HeadersFirst extends SimpleDecoratingHttpService {
        HeadersFirst(HttpService service) {
            super(service);
        }

        @Override
        public ExchangeType exchangeType(RoutingContext routing) {
            return ExchangeType.BIDI_STREAMING;
        }

        @Override
        public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
            return unwrap().serve(context, request);
        }
    }

    private static final int MOST_PUBLIC_REQUEST_BYTES = 4096;
    private static final AttributeKey<Future<?>> EVICTION = AttributeKey.valueOf(RequestFilter.class, "eviction");

    private static final AttributeKey<String> TOKEN_ID = AttributeKey.valueOf(RequestFilter.class, "token");

    /// They hold no data, and the page asks for a token.
    private static final Pattern CONSOLE_FILE = Pattern.compile("/|/console/[\\w-]+\\.(js|css|svg)");

    /// By route pattern, or by gRPC service. What is not here needs an administrator.
    private static final Map<String, Need> NEEDS = new HashMap<>();

    static {
        NEEDS.put("/healthz", Need.NOTHING);
        NEEDS.put("/livez", Need.NOTHING);
        NEEDS.put(OpenApi.PATH, Need.NOTHING);
        NEEDS.put(HealthGrpc.SERVICE_NAME, Need.NOTHING);
        NEEDS.put("/metrics", Need.READ_EVERYWHERE);
        NEEDS.put(ServerReflectionGrpc.SERVICE_NAME, Need.A_TOKEN);
        NEEDS.put(LandfallGrpc.SERVICE_NAME, Need.A_TOKEN);
        NEEDS.put(AdminGrpc.SERVICE_NAME, Need.A_TOKEN);
        HttpApi.ROUTES.forEach(route -> NEEDS.put(route.path().replaceAll("\\{(\\w+)}", ":$1"), Need.A_TOKEN));
    }

    private final ApiSettings apiSettings;
    private final Authenticator authenticator;
    private final OriginCheck origins;
    private final Backend backend;

    RequestFilter(ApiSettings apiSettings, Authenticator authenticator, Backend backend) {
        this.backend = backend;
        this.apiSettings = apiSettings;
        this.authenticator = authenticator;
        origins = new OriginCheck(apiSettings.hostNames());
    }

    /// Call after adding the routes, so that it wraps them.
    void addTo(ServerBuilder server, InetSocketAddress address) {
        server.decorator(this)
                // Stands in for the Host header, which some load balancers' checks leave out.
                .defaultHostname("localhost")
                .requestTimeout(apiSettings.requestPatience())
                .setHeader(HttpHeaderNames.X_FRAME_OPTIONS, "DENY")
                .setHeader(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff");
        KeyFolder keys = apiSettings.keys();
        if (keys == null) {
            server.http(address);
            return;
        }
        // Plain HTTP is understood only so that its refusal can say what to do.
        server.port(address, SessionProtocol.HTTPS, SessionProtocol.HTTP)
                .tls(TlsKeyPair.of(keys.current().key(), keys.current().chain()))
                // A TlsProvider would build a context for each connection to an idle node. See journal/renewal.md.
                .tlsCustomizer(tls -> tls.keyManager(keys.forServer()))
                .childChannelPipelineCustomizer(pipeline -> evictUnlessAdmitted(pipeline.channel()));
    }

    private void evictUnlessAdmitted(Channel connection) {
        Future<?> eviction = connection
                .eventLoop()
                .schedule(
                        () -> ConnectionAccounting.disconnect(connection),
                        apiSettings.patience().toNanos(),
                        TimeUnit.NANOSECONDS);
        connection.attr(EVICTION).set(eviction);
        connection.closeFuture().addListener(_ -> eviction.cancel(false));
    }

    /// The token that a call was admitted with, or empty.
    static String tokenIdOf(ServiceRequestContext context) {
        return Objects.requireNonNullElse(context.attr(TOKEN_ID), "");
    }

    static Need needOf(String pattern) {
        if (CONSOLE_FILE.matcher(pattern).matches()) {
            return Need.NOTHING;
        }
        int slash = pattern.indexOf('/', 1);
        Need need = NEEDS.get(pattern);
        return need != null
                ? need
                : NEEDS.getOrDefault(slash < 0 ? "" : pattern.substring(1, slash), Need.ADMIN_EVERYWHERE);
    }

    @Override
    public HttpResponse serve(HttpService route, ServiceRequestContext context, HttpRequest request) throws Exception {
        try {
            origins.check(request.headers(), context.sessionProtocol());
            if (apiSettings.keys() != null) {
                admit(context, request.headers());
            }
            requireMeantForThisCluster(request.headers());
            requireMeantForThisFolder(request.headers());
        } catch (ApiException refusal) {
            ConnectionAccounting.discardBody(request);
            return refuse(refusal.toFailure(), context, request.headers());
        }
        return route.serve(context, request);
    }

    /// A session is checked only as it opens, so a node that could yet join any cluster must not open one. It still
    /// answers an operator, who may be about to make it a member.
    private void requireMeantForThisCluster(RequestHeaders headers) {
        String meant = headers.get(ClusterHeader.NAME);
        if (meant == null || backend.founding().equals(Optional.of(meant))) {
            return;
        }
        Optional<String> own = backend.cluster();
        if (own.isEmpty() && !headers.path().startsWith("/" + AdminGrpc.SERVICE_NAME + "/")) {
            throw new ApiException(Status.Code.UNAVAILABLE, "this node belongs to no cluster yet: ask another node");
        }
        if (own.isPresent() && !own.get().equals(meant)) {
            throw new ApiException(
                    Status.Code.PERMISSION_DENIED,
                    "this node belongs to another cluster than the one you meant: stop it, and start yours again");
        }
    }

    /// A node that was started by hand is of no folder.
    private static void requireMeantForThisFolder(RequestHeaders headers) {
        String meant = headers.get(ClusterHeader.FOLDER);
        if (meant != null && !meant.equals(System.getProperty(ClusterHeader.FOLDER_PROPERTY, meant))) {
            throw new ApiException(
                    Status.Code.PERMISSION_DENIED,
                    "this node belongs to another cluster's folder, or to a copy of yours: stop it, and start yours again");
        }
    }

    private void admit(ServiceRequestContext context, RequestHeaders headers) {
        if (!context.sessionProtocol().isTls()) {
            throw new ApiException(
                    Status.Code.UNAUTHENTICATED, "this cluster is secured: give --ca and --token-file, or use https");
        }
        var route = context.config().route();
        switch (route.isFallback() ? Need.A_TOKEN : needOf(route.patternString())) {
            case NOTHING -> {
                // Or a health check would buy a stranger a lasting connection, and room for a large body.
                context.setMaxRequestLength(MOST_PUBLIC_REQUEST_BYTES);
                if (!hasGoodToken(headers)) {
                    return;
                }
            }
            case A_TOKEN ->
                context.setAttr(TOKEN_ID, authenticator.identify(headers).tokenId());
            case READ_EVERYWHERE -> requireEverywhere(authenticator.identify(headers), Grant.Level.READ);
            case ADMIN_EVERYWHERE -> requireEverywhere(authenticator.identify(headers), Grant.Level.ADMIN);
        }
        Channel connection = context.log().partial().channel();
        if (connection != null) {
            connection.attr(EVICTION).get().cancel(false);
        }
    }

    private boolean hasGoodToken(RequestHeaders headers) {
        try {
            authenticator.identify(headers);
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    private static void requireEverywhere(Caller caller, Grant.Level level) {
        if (!caller.may(level, Token.EVERYWHERE)) {
            throw Authenticator.lacking(level, Token.EVERYWHERE);
        }
        caller.requireKnownCurrent();
    }

    static HttpResponse refuse(Failure failure, ServiceRequestContext context, RequestHeaders request) {
        if (request.get(HttpHeaderNames.CONTENT_TYPE, "").startsWith("application/grpc")) {
            return HttpResponse.of(ResponseHeaders.builder(HttpStatus.OK)
                    .add(HttpHeaderNames.CONTENT_TYPE, "application/grpc")
                    .addInt("grpc-status", failure.getCode())
                    .add("grpc-message", failure.getMessage())
                    .endOfStream(true)
                    .build());
        }
        if (failure.getCode() == Status.Code.UNAUTHENTICATED.value()) {
            context.addAdditionalResponseHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return HttpApi.respond(failure).toHttpResponse();
    }
}
