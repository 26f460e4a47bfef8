package io.landfall.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import java.util.function.UnaryOperator;

/// Stands between HTTP/1's parser and Armeria, and keeps from Armeria whatever it would hold without a charge.
final class Http1Input extends ChannelInboundHandlerAdapter {
    private final UnaryOperator<ByteBuf> countedCopy;
    private boolean sawLastRequest;
    private boolean deaf;

    Http1Input(UnaryOperator<ByteBuf> countedCopy) {
        this.countedCopy = countedCopy;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest request) {
            deaf = sawLastRequest || ConnectionAccounting.isClosing(context.channel());
            // No route sees `OPTIONS *`, so nothing else would bound how many answers to it wait.
            if (request.method().equals(HttpMethod.OPTIONS) && request.uri().startsWith("*")) {
                sawLastRequest = true;
                HttpUtil.setKeepAlive(request, false);
            }
        }
        if (deaf) {
            ReferenceCountUtil.release(message);
        } else if (message instanceof HttpContent piece
                && piece.decoderResult().isSuccess()
                && piece.content().isReadable()) {
            HttpContent copy = piece.replace(countedCopy.apply(piece.content()));
            piece.release();
            context.fireChannelRead(copy);
        } else {
            context.fireChannelRead(message);
        }
    }
}
