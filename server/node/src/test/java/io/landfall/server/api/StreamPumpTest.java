package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.ChangesResponse;
import io.landfall.server.common.ApiException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class StreamPumpTest {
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
