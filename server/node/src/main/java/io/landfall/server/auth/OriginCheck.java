package io.landfall.server.auth;

import com.google.common.net.InetAddresses;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.SessionProtocol;
import io.grpc.Status;
import io.landfall.server.common.ApiException;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/// Keeps out web pages that this node did not serve. A browser reaches loopback and private networks for any page.
public final class OriginCheck {
    private final Set<String> ownNames;

    /// @param ownNames the host names that this node answers to, beside `localhost` and any IP address
    public OriginCheck(Collection<String> ownNames) {
        this.ownNames =
                ownNames.stream().map(name -> name.toLowerCase(Locale.ROOT)).collect(Collectors.toUnmodifiableSet());
    }

    /// Throws an [ApiException] if another page made the browser send this.
    public void check(RequestHeaders headers, SessionProtocol protocol) {
        String authority = String.valueOf(headers.authority()).toLowerCase(Locale.ROOT);
        // DNS rebinding: the page's own name now leads here, so the browser thinks it the same origin. With TLS the
        // certificate stops that, and without TLS browsers speak only HTTP/1.
        if (!protocol.isTls() && !protocol.isMultiplex() && !isOwn(authority.replaceFirst(":[0-9]*$", ""))) {
            throw refusal(
                    "this node does not answer to that host name: use its address, or start it with --allow-host");
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        String own = (protocol.isTls() ? "https://" : "http://") + authority;
        // A proxy may end TLS or change the Host, so the browser's own word counts first. No page can set that header.
        boolean isOwnPage = "same-origin".equals(headers.get(HttpHeaderNames.SEC_FETCH_SITE));
        if ((origin != null && !isOwnPage && !origin.equalsIgnoreCase(own))
                || (isFromElsewhere(headers) && !isLink(headers))) {
            throw refusal("a web page from another origin may not call this node: call it from your server");
        }
    }

    private boolean isOwn(String host) {
        return host.equals("localhost") || InetAddresses.isUriInetAddress(host) || ownNames.contains(host);
    }

    /// Images and scripts are fetched without an `Origin`.
    private static boolean isFromElsewhere(RequestHeaders headers) {
        String site = headers.get(HttpHeaderNames.SEC_FETCH_SITE, "none");
        return !site.equals("none") && !site.equals("same-origin");
    }

    /// Following a link changes nothing, and shows the other page nothing.
    private static boolean isLink(RequestHeaders headers) {
        return headers.method() == HttpMethod.GET && "document".equals(headers.get(HttpHeaderNames.SEC_FETCH_DEST));
    }

    private static ApiException refusal(String why) {
        return new ApiException(Status.Code.PERMISSION_DENIED, why);
    }
}
