package io.landfall.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Duration;
import io.landfall.api.Transaction;
import io.landfall.client.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// Requests that once killed nodes, on the smallest heap, which is set with one option.
class SmallHeapTest {
    private static final int KEYS = 10_000;

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(5, settings -> settings.withJvmOptions("-Xmx256m")).withSteadyLeaders();

    private final String collection = CLUSTER.newCollection("docs");

    @AfterEach
    void everyNodeLivesAndGetsItsMemoryBack() {
        assertThat(CLUSTER.running()).hasSize(5);
        assertThat(submit(4, "{'delete':{'key':'k'}}")).contains("COMMITTED");
        Await.until(
                "every charge comes back",
                () -> CLUSTER.statuses()
                        .allMatch(status -> status.getMemory().getRequestBytes() < 4 << 20
                                && status.getMemory().getUnsavedBytes() == 0));
    }

    @Test
    void keysThatHoldMoreThanTheHeapCanBeAskedForAndDeleted() {
        assertThat(CLUSTER.http(0)
                        .post("/v1/admin/retention", "{\"changes\": \"604800s\"}")
                        .code())
                .isEqualTo(200);
        Await.until(
                "the retention is known",
                () -> CLUSTER.statuses()
                        .allMatch(status -> status.getRetention().hasChanges()));
        String value = "v".repeat(1_000_000);
        int count = 280;
        together(4, thread -> {
            for (int key = thread; key < count; key += 4) {
                assertThat(submit(thread, "{'put':{'key':'doc/" + key + "','text':'" + value + "'}}"))
                        .contains("COMMITTED");
            }
            return "";
        });
        String keys = list(count, key -> "\"doc/" + key + "\"");
        assertThat(CLUSTER.http(0)
                        .post("/v1/collections/" + collection + "/read", "{\"keys\":[" + keys + "]}")
                        .body())
                .contains("read fewer at a time");
        assertThat(CLUSTER.client().read(collection, "doc/" + (count - 1)).getText())
                .isEqualTo(value);
        assertThat(submit(0, list(count, key -> "{'delete':{'key':'doc/" + key + "'}}")))
                .contains("COMMITTED");
    }

    @Test
    void anImportOverHttpLosesNoTransaction() {
        List<String> answers = together(
                60,
                batch -> submit(batch % 5, list(KEYS, key -> "{'put':{'key':'" + batch + "/" + key + "','int':1}}")));
        assertThat(answers).allMatch(answer -> answer.contains("COMMITTED"));
    }

    @Test
    void anImportCanBeHandedToTheAsynchronousClientAllAtOnce() {
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        for (int batch = 0; batch < 100; batch++) {
            Transaction.Builder transaction = Transaction.newBuilder()
                    .setId(TestCluster.unique("import"))
                    .setTimeout(Duration.newBuilder().setSeconds(60));
            var part = transaction.addPartsBuilder().setCollection(collection);
            for (int key = 0; key < KEYS; key++) {
                part.addActionsBuilder()
                        .getPutBuilder()
                        .setKey(batch + "/" + key)
                        .setInt(key);
            }
            outcomes.add(CLUSTER.client().async().submit(transaction.build()));
        }
        assertThat(outcomes).extracting(CompletableFuture::join).hasOnlyElementsOfType(Outcome.Committed.class);
    }

    @Test
    void stalledUploadsTakeOnlyTheirShare() throws IOException {
        byte[] body = " ".repeat(3_999_000).getBytes(UTF_8);
        List<Socket> held = new ArrayList<>();
        try {
            for (int i = 0; i < 150; i++) {
                held.add(send("/v1/transactions", "", body.length + 1_000, body));
            }
            assertThat(CLUSTER.http(0).get("/healthz").code()).isEqualTo(200);
            assertThat(submit(0, "{'delete':{'key':'k'}}")).contains("COMMITTED");
        } finally {
            for (Socket socket : held) {
                socket.close();
            }
        }
    }

    @Test
    void aCompressedMessageOfMillionsOfCallsIsRefusedBeforeItIsDecoded() throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (GZIPOutputStream gzip = new GZIPOutputStream(compressed)) {
            gzip.write("\n\0".repeat(8_000_000).getBytes(UTF_8));
        }
        byte[] frame = ByteBuffer.allocate(5 + compressed.size())
                .put((byte) 1)
                .putInt(compressed.size())
                .put(compressed.toByteArray())
                .array();
        String headers = "Content-Type: application/grpc\r\nGrpc-Encoding: gzip\r\nConnection: close\r\n";
        try (Socket socket = send("/landfall.v1.Landfall/Session", headers, frame.length, frame)) {
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("grpc-status: 3", "too large");
        }
    }

    /// Sends it again after a refusal or while it is pending, as any client must.
    private String submit(int node, String actions) {
        String body = ("{'id':'" + TestCluster.unique("t") + "','timeout':'60s','parts':[{'collection':'" + collection
                        + "','actions':[" + actions + "]}]}")
                .replace('\'', '"');
        String[] answer = {""};
        Await.until("an outcome", () -> {
            Http.Reply reply = CLUSTER.http(node).post("/v1/transactions", body);
            answer[0] = reply.body();
            return reply.code() != 429 && !reply.body().contains("PENDING");
        });
        return answer[0];
    }

    private static Socket send(String path, String headers, int length, byte[] body) throws IOException {
        String[] address = CLUSTER.nodes().addresses().getFirst().split(":", -1);
        Socket socket = new Socket(address[0], Integer.parseInt(address[1]));
        socket.setSoTimeout((int) Await.LIMIT.toMillis());
        String head = "POST " + path + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "Content-Length: " + length;
        try {
            socket.getOutputStream().write((head + "\r\n\r\n").getBytes(UTF_8));
            socket.getOutputStream().write(body);
        } catch (IOException _) {
            // The node may hang up on a request that it has refused.
        }
        return socket;
    }

    private static List<String> together(int threads, IntFunction<String> work) {
        try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
            return IntStream.range(0, threads)
                    .mapToObj(thread -> CompletableFuture.supplyAsync(() -> work.apply(thread), pool))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(joining(","));
    }
}
