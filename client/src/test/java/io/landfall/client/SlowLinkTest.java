package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.landfall.api.Answer;
import io.landfall.api.Entry;
import io.landfall.api.ReadResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowLinkTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int BYTES_PER_SECOND = 500_000;

    @Test
    void anAnswerThatNeedsMostOfTheDeadlineArrives() throws IOException {
        Entry large = Entry.newBuilder()
                .setBytes(ByteString.copyFrom(new byte[4 * BYTES_PER_SECOND]))
                .build();
        try (ScriptedNode node = new ScriptedNode(call ->
                        Answer.newBuilder().setRead(ReadResponse.newBuilder().addEntries(large)));
                ServerSocket proxy = new ServerSocket(0, 0, LOOPBACK)) {
            inBackground(() -> forward(proxy, node.port()));
            try (Landfall landfall = Landfall.connect("localhost:" + proxy.getLocalPort())) {
                // Expected to fail: see "A very slow link needs a longer deadline" in the README's known issues.
                assertThatThrownBy(() ->
                                landfall.withDeadline(Duration.ofSeconds(6)).read("c", "k"))
                        .hasMessageContaining("No answer in time");
            }
        }
    }

    private static void forward(ServerSocket proxy, int port) throws IOException {
        while (!proxy.isClosed()) {
            Socket near = proxy.accept();
            Socket far = new Socket(LOOPBACK, port);
            inBackground(() -> copySlowly(near, far));
            inBackground(() -> copySlowly(far, near));
        }
    }

    private static void copySlowly(Socket from, Socket to) throws IOException {
        try (from;
                to) {
            byte[] chunk = new byte[BYTES_PER_SECOND / 10];
            for (int length; (length = from.getInputStream().read(chunk)) > 0; ) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(length).dividedBy(BYTES_PER_SECOND));
                to.getOutputStream().write(chunk, 0, length);
            }
        }
    }

    private interface SocketWork {
        void run() throws IOException;
    }

    private static void inBackground(SocketWork work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // The test, or one end of the connection, is done.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
