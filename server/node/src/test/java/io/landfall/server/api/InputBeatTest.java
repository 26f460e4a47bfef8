package io.landfall.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class InputBeatTest {
    private final MultiThreadIoEventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final SingleThreadEventLoop thread = (SingleThreadEventLoop) threads.next();
    private final AtomicInteger beats = new AtomicInteger();
    private final InputBeat beat = new InputBeat(thread, beats::incrementAndGet);

    @AfterEach
    void stop() {
        var _ = threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void theReadsOfOneRoundShareABeat() {
        readInOneRound(piece(10), piece(10));
        assertThat(beats).hasValue(1);
    }

    @Test
    void aSocketThatMayHaveMoreIsReadAgainAtOnce() {
        readInOneRound(piece(16), piece(10));
        assertThat(beats).hasValue(0);
        readInOneRound(piece(10));
        assertThat(beats).hasValue(1);
    }

    private static ByteBuf piece(int bytes) {
        return Unpooled.buffer(16).writeZero(bytes);
    }

    private void readInOneRound(ByteBuf... pieces) {
        CompletableFuture<Integer> passedOn = new CompletableFuture<>();
        thread.execute(() -> {
            EmbeddedChannel socket = new EmbeddedChannel(beat);
            socket.writeInbound((Object[]) pieces);
            int count = socket.inboundMessages().size();
            socket.finishAndReleaseAll();
            thread.executeAfterEventLoopIteration(() -> passedOn.complete(count));
        });
        assertThat(passedOn.join()).isEqualTo(pieces.length);
    }
}
