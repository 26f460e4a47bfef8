package io.landfall.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.FairScheduler;
import io.landfall.server.budget.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// Time is counted: parsing takes a microsecond for each byte.
class FairInputTest {
    private static final int READ_BYTES = 64 << 10;

    private long nowNanos;
    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final FairScheduler scheduler = new FairScheduler(() -> nowNanos, (_, task) -> turns.add(task));
    private final MemoryBudget budget = new MemoryBudget(256 << 20);

    private final class Socket extends SimpleChannelInboundHandler<ByteBuf> {
        final ByteArrayOutputStream parsed = new ByteArrayOutputStream();
        final EmbeddedChannel channel;
        Runnable afterEachSlice = () -> {};
        int completedBytes;

        Socket(String address, int number) {
            int client = ClientIds.of(address, number);
            channel = new EmbeddedChannel(new FairInput(turn -> scheduler.run(client, 0, turn), budget, client), this);
        }

        ByteBuf receive(byte[] bytes) {
            ByteBuf read = Unpooled.copiedBuffer(bytes);
            channel.writeInbound(read);
            return read;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            nowNanos += 1_000L * input.readableBytes();
            parsed.writeBytes(ByteBufUtil.getBytes(input));
            afterEachSlice.run();
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            completedBytes = parsed.size();
        }
    }

    @AfterEach
    void everyChargeComesBack() {
        takeAllTurns();
        assertThat(budget.requestBytes()).isZero();
    }

    @Test
    void aRequestDoesNotWaitForTheManyConnectionsOfAnotherAddress() {
        for (int number = 0; number < 100; number++) {
            new Socket("greedy", number).receive(new byte[READ_BYTES]);
        }
        Socket modest = new Socket("modest", 0);
        modest.receive(new byte[100]);
        while (modest.parsed.size() == 0) {
            turns.remove().run();
        }
        assertThat(nowNanos / 1_000).as("bytes parsed by then").isLessThan(4 * FairInput.SLICE_BYTES);
    }

    @Test
    void aSocketIsNotReadWhileItsInputWaitsAndAllOfThatArrivesInOrder() {
        byte[] bytes = new byte[READ_BYTES];
        new Random(1).nextBytes(bytes);
        Socket socket = new Socket("greedy", 0);
        ByteBuf read = socket.receive(bytes);
        assertThat(socket.channel.config().isAutoRead()).isFalse();
        assertThat(budget.requestBytes()).isEqualTo(READ_BYTES);

        takeAllTurns();
        assertThat(socket.parsed.toByteArray()).isEqualTo(bytes);
        assertThat(socket.completedBytes).isEqualTo(READ_BYTES);
        assertThat(socket.channel.config().isAutoRead()).isTrue();
        assertThat(read.refCnt()).isZero();
    }

    @Test
    void aSocketThatAnotherHandlerHasStoppedStaysStopped() {
        Socket socket = new Socket("greedy", 0);
        socket.receive(new byte[READ_BYTES]);
        socket.afterEachSlice = () -> {
            socket.channel.config().setAutoRead(false);
            socket.afterEachSlice = () -> {};
        };
        takeAllTurns();
        assertThat(socket.parsed.size()).isEqualTo(READ_BYTES);
        assertThat(socket.channel.config().isAutoRead()).isFalse();
    }

    @Test
    void nothingMoreIsParsedOnceAConnectionHasBeenClosed() {
        Socket socket = new Socket("greedy", 0);
        ByteBuf read = socket.receive(new byte[READ_BYTES]);
        int parsed = socket.parsed.size();
        var _ = socket.channel.close();
        takeAllTurns();
        assertThat(socket.parsed.size()).isEqualTo(parsed).isLessThan(READ_BYTES);
        assertThat(read.refCnt()).isZero();
    }

    private void takeAllTurns() {
        while (!turns.isEmpty()) {
            turns.remove().run();
        }
    }
}
