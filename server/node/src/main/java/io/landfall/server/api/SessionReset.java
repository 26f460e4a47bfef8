package io.landfall.server.api;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;

/// Ends the caller's half of a session that the node has closed, with `NO_ERROR`, as RFC 9113 says. Armeria would use
/// `CANCEL`, which some gRPC libraries report in place of the status that came before it.
final class SessionReset {
    private static final AttributeKey<Boolean> WATCHED = AttributeKey.valueOf(SessionReset.class, "watched");

    private SessionReset() {}

    static HttpResponse serve(HttpService route, ServiceRequestContext context, HttpRequest request) throws Exception {
        if (context.path().equals(GrpcApi.SESSION_PATH)
                && context.log().partial().channel() instanceof Channel channel
                && channel.pipeline().context(Http2ConnectionHandler.class) instanceof ChannelHandlerContext at
                && channel.attr(WATCHED).setIfAbsent(true) == null) {
            resetEachOnceAnswered(at);
        }
        return route.serve(context, request);
    }

    /// Armeria does not say which stream is the session's, and no other that has its whole answer needs more input.
    private static void resetEachOnceAnswered(ChannelHandlerContext at) {
        Http2ConnectionHandler http2 = (Http2ConnectionHandler) at.handler();
        http2.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamHalfClosed(Http2Stream stream) {
                if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
                    var _ = http2.resetStream(at, stream.id(), Http2Error.NO_ERROR.code(), at.newPromise());
                }
            }
        });
    }
}
