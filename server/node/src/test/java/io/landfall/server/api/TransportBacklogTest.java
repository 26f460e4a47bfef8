package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.Change;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Entry;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.MemoryBudget.Use;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// What the transport holds for a connection is bounded, and only a client that makes it hold much is cut.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransportBacklogTest {
    private static final int DATA = 0;
    private static final int HEADERS = 1;
    private static final int SETTINGS = 4;
    private static final int PING = 6;
    private static final int WINDOW_UPDATE = 8;
    private static final int END_STREAM = 1;
    private static final int END_HEADERS = 4;
    private static final int LARGEST_FRAME = 16_384;

    private static final int ADDRESS = ClientIds.of("127.0.0.1", 0);
    private static final String READ = "/v1/collections/c/read";

    private final ScriptedNode node = new ScriptedNode();
    private final Socket socket = new Socket();

    TransportBacklogTest() throws IOException {
        socket.setReceiveBufferSize(4096);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), node.port()));
        node.answer = Answer.newBuilder()
                .setRead(ReadResponse.newBuilder()
                        .addEntries(Entry.newBuilder().setBytes(ByteString.copyFrom(new byte[1 << 20]))))
                .build();
    }

    @AfterEach
    void everyChargeComesBack() throws Exception {
        try (node) {
            socket.close();
            await(() -> node.budget.requestBytes() == 0);
        }
    }

    @Test
    void aClientThatDoesNotReadTheAnswersToItsPingsIsCut() throws IOException {
        beginHttp2(0);
        assertIsCutWithin(32 << 20, repeated(frame(PING, 0, 0, new byte[8]), 1_000));
    }

    @Test
    void aClientThatLeavesRefusedStreamsOpenIsCut() throws IOException {
        beginHttp2(0);
        byte[] badPath = HexFormat.of().parseHex("8286040178");
        assertThatThrownBy(() -> {
                    for (int stream = 1; stream < 1_000_000; stream += 2) {
                        send(frame(HEADERS, END_STREAM | END_HEADERS, stream, badPath));
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void aBodyThatWaitsInSingleBytesIsChargedForItsObjects() throws Exception {
        beginHttp2(0);
        openSession();
        // More answers than two messages take, so that the session stops reading.
        send(message(repeated(readCall(), 5)));
        await(() -> node.budget.requestBytes() > 10 << 20);
        pingAndAwaitTheAnswer();
        long before = node.budget.requestBytes();
        send(repeated(frame(DATA, 0, 1, new byte[1]), 60_000));
        await(() -> node.budget.requestBytes() > before + 64 * 60_000);
    }

    @Test
    void aSlowReaderIsNotCutForItsUploadEvenIfItsAddressHasNoRoomLeft() throws Exception {
        beginHttp2(1 << 30);
        int uploading = 1;
        send(post(uploading, READ, "application/json"));
        // More than the socket takes.
        for (int stream = 3; stream <= 11; stream += 2) {
            send(post(stream, READ, "application/json"));
            send(frame(DATA, END_STREAM, stream, "{}".getBytes(US_ASCII)));
            node.calls.take();
        }
        awaitFrame(DATA);
        Thread.sleep(1_500);
        node.budget.add(ADDRESS, Use.CONNECTIONS, 24 << 20);
        node.answer =
                Answer.newBuilder().setRead(ReadResponse.getDefaultInstance()).build();
        try {
            send(repeated(frame(DATA, 0, uploading, " ".repeat(LARGEST_FRAME).getBytes(US_ASCII)), 2));
            send(frame(DATA, END_STREAM, uploading, "{}".getBytes(US_ASCII)));
            assertThat(node.calls.poll(60, SECONDS)).isNotNull();
            DataInputStream in = new DataInputStream(socket.getInputStream());
            for (int ended = 0; ended < 6; ) {
                int length = in.readUnsignedShort() << 8 | in.readUnsignedByte();
                int kind = in.readUnsignedByte();
                ended += (in.readUnsignedByte() & END_STREAM) != 0 && kind <= HEADERS ? 1 : 0;
                in.skipNBytes(4 + length);
            }
        } finally {
            node.budget.add(ADDRESS, Use.CONNECTIONS, -24 << 20);
        }
    }

    @Test
    void onlyOneRequestThatNoRouteSeesIsAnsweredOnAConnection() throws IOException {
        send("GET /healthz HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
        assertThat(socket.getInputStream().read()).isEqualTo('H');
        send(repeated("OPTIONS * HTTP/1.1\r\n\r\n".getBytes(US_ASCII), 10));
        assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII)).containsOnlyOnce("HTTP/1.1 200");
    }

    @Test
    void aLaterMessageIsChargedWhileItWaitsForItsWindow() throws Exception {
        Answer large = node.answer;
        node.answer = Answer.getDefaultInstance();
        beginHttp2(1_000);
        openSession();
        send(message(readCall()));
        awaitFrame(DATA);
        node.answer = large;
        send(message(readCall()));
        awaitFrame(DATA);
        Thread.sleep(200);
        assertThat(node.budget.requestBytes()).isGreaterThan(1 << 20);
    }

    @Test
    void aPageOfAStreamIsChargedWhileItWaitsForItsWindow() throws Exception {
        node.answer = Answer.newBuilder()
                .setChanges(ChangesResponse.newBuilder()
                        .addChanges(Change.newBuilder().setTransaction("x".repeat(1 << 20))))
                .build();
        beginHttp2(1);
        send(post(1, "/landfall.v1.Landfall/FollowChanges", "application/grpc"));
        send(message(new byte[0]));
        send(frame(DATA, END_STREAM, 1, new byte[0]));
        awaitFrame(DATA);
        Thread.sleep(200);
        assertThat(node.calls)
                .as("the next page is not read before this one has left")
                .hasSize(1);
        assertThat(node.budget.requestBytes()).isGreaterThan(1 << 20);
    }

    /// Or a client could leave megabytes behind on one stream after another, at no charge.
    @Test
    void aMessageThatWaitsForItsWindowIsChargedAfterItsSessionHasEnded() throws Exception {
        beginHttp2(1);
        openSession();
        send(message(readCall()));
        awaitFrame(DATA);
        send(message(HexFormat.of().parseHex("0aff")));
        pingAndAwaitTheAnswer();
        Thread.sleep(200);
        assertThat(node.budget.requestBytes()).isGreaterThan(1 << 20);
    }

    private void pingAndAwaitTheAnswer() throws IOException {
        send(frame(PING, 0, 0, new byte[8]));
        awaitFrame(PING);
    }

    private void awaitFrame(int wanted) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        for (int kind = -1; kind != wanted; ) {
            int length = in.readUnsignedShort() << 8 | in.readUnsignedByte();
            kind = in.readUnsignedByte();
            in.skipNBytes(5 + length);
        }
    }

    private void assertIsCutWithin(long bytes, byte[] input) {
        assertThatThrownBy(() -> {
                    for (long sent = 0; sent < bytes; sent += input.length) {
                        send(input);
                    }
                })
                .isInstanceOf(IOException.class);
    }

    /// @param window how much of each answer the client will take
    private void beginHttp2(int window) throws IOException {
        send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        send(frame(
                SETTINGS,
                0,
                0,
                ByteBuffer.allocate(6).putShort((short) 4).putInt(window).array()));
        send(frame(WINDOW_UPDATE, 0, 0, ByteBuffer.allocate(4).putInt(1 << 30).array()));
        pingAndAwaitTheAnswer();
        send(frame(SETTINGS, 1, 0, new byte[0]));
    }

    private void openSession() throws IOException {
        send(post(1, GrpcApi.SESSION_PATH, "application/grpc"));
    }

    private static byte[] readCall() {
        return Calls.newBuilder()
                .addCalls(Call.newBuilder().setRead(ReadRequest.getDefaultInstance()))
                .build()
                .toByteArray();
    }

    private static byte[] message(byte[] body) {
        return frame(
                DATA,
                0,
                1,
                ByteBuffer.allocate(5 + body.length)
                        .put((byte) 0)
                        .putInt(body.length)
                        .put(body)
                        .array());
    }

    private static byte[] post(int stream, String path, String type) {
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        String[] fields = {
            ":method", "POST", ":scheme", "http", ":authority", "localhost", ":path", path, "content-type", type
        };
        for (int i = 0; i < fields.length; i++) {
            if (i % 2 == 0) {
                block.write(0);
            }
            block.write(fields[i].length());
            block.writeBytes(fields[i].getBytes(US_ASCII));
        }
        return frame(HEADERS, END_HEADERS, stream, block.toByteArray());
    }

    private static byte[] frame(int kind, int flags, int stream, byte[] payload) {
        return ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | kind)
                .put((byte) flags)
                .putInt(stream)
                .put(payload)
                .array();
    }

    private static byte[] repeated(byte[] bytes, int times) {
        ByteBuffer all = ByteBuffer.allocate(bytes.length * times);
        while (all.hasRemaining()) {
            all.put(bytes);
        }
        return all.array();
    }

    private void send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        for (int tries = 0; !condition.getAsBoolean(); tries++) {
            assertThat(tries).as("waits of 10 ms").isLessThan(4_000);
            Thread.sleep(10);
        }
    }
}
