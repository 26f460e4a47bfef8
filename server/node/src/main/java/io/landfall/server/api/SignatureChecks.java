package io.landfall.server.api;

import static com.linecorp.armeria.common.HttpHeaderNames.AUTHORIZATION;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.landfall.server.auth.Authenticator;
import io.landfall.server.common.ApiException;
import java.util.concurrent.CompletableFuture;

/// Decides when a token's signature is checked. It admits nobody: the [RequestFilter] behind it does, at little cost.
///
/// A connection's tokens are checked at once until one is forged. After that, each that the node does not remember
/// takes a stranger's turn. See [Standing].
final class SignatureChecks implements DecoratingHttpServiceFunction {
    /// Stands in for a forged token. It is refused in the same words, but has no signature to check again.
    private static final String FORGED = "Bearer forged";

    private final Authenticator authenticator;

    SignatureChecks(Authenticator authenticator) {
        this.authenticator = authenticator;
    }

    @Override
    public HttpResponse serve(HttpService route, ServiceRequestContext context, HttpRequest request) throws Exception {
        if (!context.sessionProtocol().isTls()) {
            return route.serve(context, request);
        }
        Standing standing = ConnectionAccounting.of(context).standing();
        if (!standing.hasForged() || !needsCheck(standing, request)) {
            return route.serve(context, checked(standing, context, request));
        }
        CompletableFuture<HttpResponse> response = new CompletableFuture<>();
        Runnable check = () -> {
            try {
                // Nobody is left to hear the answer to a request that has ended.
                response.complete(
                        context.isCancelled() || context.log().isComplete()
                                ? abandon(request)
                                : route.serve(context, checked(standing, context, request)));
            } catch (Exception e) {
                response.completeExceptionally(e);
            }
        };
        standing.queueCheck(context.makeContextAware(check));
        return HttpResponse.of(response);
    }

    private boolean needsCheck(Standing standing, HttpRequest request) {
        return authenticator.isUnverified(request.headers()) && !standing.wasJustRefused(authorization(request));
    }

    /// The request, with a token that the authenticator remembers or refuses at a glance.
    private HttpRequest checked(Standing standing, ServiceRequestContext context, HttpRequest request) {
        boolean isUnverified = authenticator.isUnverified(request.headers());
        boolean mustAsk = isUnverified ? needsCheck(standing, request) : !standing.isProven();
        if (mustAsk && isGood(request)) {
            standing.prove();
        } else if (isUnverified && authenticator.isUnverified(request.headers())) {
            standing.noteForged(authorization(request));
            request = request.withHeaders(request.headers().toBuilder().set(AUTHORIZATION, FORGED));
            context.updateRequest(request);
        }
        return request;
    }

    private boolean isGood(HttpRequest request) {
        try {
            var _ = authenticator.identify(request.headers());
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    private static String authorization(HttpRequest request) {
        return request.headers().get(AUTHORIZATION, "");
    }

    private static HttpResponse abandon(HttpRequest request) {
        ConnectionAccounting.discardBody(request);
        return HttpResponse.of(HttpStatus.SERVICE_UNAVAILABLE);
    }
}
