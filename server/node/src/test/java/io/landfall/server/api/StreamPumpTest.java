package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Change;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Write;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.MemoryBudget.Use;
import io.landfall.server.common.ApiException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class StreamPumpTest {
    @Test
    void followersThatHaveFilledTheirShareLeaveRoomForTheirTenantsLargeCalls() throws Exception {
        Write write =
                Write.newBuilder().setKey("k").setText("x".repeat(200_000)).build();
        Answer page = Answer.newBuilder()
                .setChanges(ChangesResponse.newBuilder()
                        .addChanges(Change.newBuilder().addWrites(write)))
                .build();
        List<Socket> followers = new ArrayList<>();
        try (ScriptedNode node = new ScriptedNode(new ApiSettings(null, List.of(), Duration.ofMinutes(10)))) {
            node.script = _ -> page;
            // Each reads its first line and no more. They are added until one finds no room.
            String answer;
            do {
                Socket follower = new Socket();
                followers.add(follower);
                follower.setReceiveBufferSize(4096);
                follower.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), node.port()));
                follower.setSoTimeout(60_000);
                follower.getOutputStream()
                        .write("GET /v1/collections/c/changes/follow HTTP/1.1\r\n\r\n".getBytes(UTF_8));
                answer = new String(follower.getInputStream().readNBytes(12), UTF_8);
            } while (answer.endsWith("200"));

            assertThat(answer).endsWith("429");
            assertThat(node.budget.tryCharge(ClientIds.of("127.0.0.1", 0), Use.BULK_CALLS, 4 << 20))
                    .isTrue();
        } finally {
            for (Socket follower : followers) {
                follower.close();
            }
        }
    }

    @Test
    void aStreamThatWaitsForNewsIsToldThatItsNodeIsStopping() throws Exception {
        Semaphore pages = new Semaphore(1);
        try (ScriptedNode node = new ScriptedNode()) {
            node.script = _ -> {
                pages.acquireUninterruptibly();
                return Answer.newBuilder()
                        .setChanges(ChangesResponse.getDefaultInstance())
                        .build();
            };
            URLConnection stream = URI.create(node.url() + "/v1/collections/c/changes/follow")
                    .toURL()
                    .openConnection();
            stream.setReadTimeout(30_000);
            try (InputStream events = stream.getInputStream()) {
                node.endStreams(new ApiException(Status.Code.UNAVAILABLE, "this node is stopping"))
                        .get(30, SECONDS);
                assertThat(new String(events.readAllBytes(), UTF_8)).contains("event: failure", "is stopping");
            } finally {
                pages.release();
            }
        }
    }
}
