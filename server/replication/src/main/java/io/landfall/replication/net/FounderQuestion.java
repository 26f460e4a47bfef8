package io.landfall.replication.net;

import io.landfall.replication.loop.NettyLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/// Asks the process at a peer address whether it would found a cluster. It is one [Hello] on a connection of its own,
/// which changes nothing at either end.
final class FounderQuestion extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int ANSWER_SECONDS = 10;

    private final CompletableFuture<Boolean> answer = new CompletableFuture<>();

    static CompletableFuture<Boolean> ask(NettyNetwork network, NettyLoops loops, InetSocketAddress at, Hello hello) {
        FounderQuestion question = new FounderQuestion();
        ChannelFuture attempt = new Bootstrap()
                .group(loops.network().eventLoop())
                .channel(loops.socketType())
                .handler(question)
                .connect(at);
        Channel channel = attempt.channel();
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                network.secure(channel, at);
                ByteBuf frame = Frames.begin(channel.alloc().buffer());
                hello.write(frame);
                var _ = channel.writeAndFlush(Frames.seal(frame));
            } else {
                question.answer.completeExceptionally(attempt.cause());
            }
        });
        return question.answer.orTimeout(ANSWER_SECONDS, TimeUnit.SECONDS).whenComplete((_, _) -> {
            var _ = channel.close();
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf reply) {
        if (reply.isReadable()) {
            answer.complete(reply.readUnsignedByte() == Hello.Reply.WOULD_FOUND.number());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        answer.completeExceptionally(new IOException("it closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        answer.completeExceptionally(cause);
    }
}
