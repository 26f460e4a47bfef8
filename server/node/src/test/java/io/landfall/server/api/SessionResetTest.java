package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Speaks HTTP/2 by hand, since Java's gRPC does not show a reset that follows a status.
class SessionResetTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSessionThatTheNodeEndsIsNotCancelled(boolean isRefusedAtOnce) throws IOException {
        try (ScriptedNode node = new ScriptedNode();
                Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port())) {
            socket.setSoTimeout(60_000);
            DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            out.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
            send(out, Http2FrameTypes.SETTINGS, 0, 0, "");
            send(
                    out,
                    Http2FrameTypes.HEADERS,
                    Http2Flags.END_HEADERS,
                    1,
                    header(":method", "POST")
                            + header(":scheme", "http")
                            + header(":authority", "127.0.0.1")
                            + header(":path", GrpcApi.SESSION_PATH)
                            + header("content-type", "application/grpc")
                            + (isRefusedAtOnce ? header("landfall-cluster", "another") : ""));
            if (!isRefusedAtOnce) {
                send(out, Http2FrameTypes.DATA, 0, 1, "\0\0\0\0\1\7"); // A malformed message.
            }

            assertThat(resetAfterTheStatus(new DataInputStream(socket.getInputStream())))
                    .isEqualTo(Http2Error.NO_ERROR);
        }
    }

    private static Http2Error resetAfterTheStatus(DataInputStream in) throws IOException {
        boolean hasEnded = false;
        while (true) {
            int lengthAndType = in.readInt();
            Http2Flags flags = new Http2Flags(in.readByte());
            in.skipNBytes(Integer.BYTES);
            if ((byte) lengthAndType == Http2FrameTypes.RST_STREAM) {
                assertThat(hasEnded).as("the status came first").isTrue();
                return Http2Error.valueOf(in.readInt());
            }
            hasEnded |= (byte) lengthAndType == Http2FrameTypes.HEADERS && flags.endOfStream();
            in.skipNBytes(lengthAndType >>> 8);
        }
    }

    private static String header(String name, String value) {
        return "\0" + (char) name.length() + name + (char) value.length() + value;
    }

    private static void send(DataOutputStream out, byte type, int flags, int stream, String payload)
            throws IOException {
        out.writeInt((payload.length() << 8) + type);
        out.writeByte(flags);
        out.writeInt(stream);
        out.write(payload.getBytes(US_ASCII));
        out.flush();
    }
}
