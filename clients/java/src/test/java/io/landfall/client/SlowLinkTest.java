package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Entry;
import io.landfall.api.ReadResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowLinkTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int BYTES_PER_SECOND = 500_000;
    private static final String FOUR_SECONDS = "x".repeat(4 * BYTES_PER_SECOND);

    private final ScriptedNode node = new ScriptedNode(SlowLinkTest::answer);
    private final ServerSocket proxy = new ServerSocket(0, 0, LOOPBACK);
    private final String slowAddress = "localhost:" + proxy.getLocalPort();

    SlowLinkTest() throws IOException {}

    @BeforeEach
    void start() {
        inBackground(() -> forward(proxy, node.port()));
        // The first call of a process is slow for other reasons.
        try (Landfall direct = Landfall.connect(node.address())) {
            direct.read("c", "large");
        }
        node.calls.clear();
    }

    @AfterEach
    void close() throws IOException {
        proxy.close();
        node.close();
    }

    @Test
    void anAnswerThatKeepsArrivingIsNotAskedForAgain() {
        try (Landfall landfall = Landfall.connect(slowAddress)) {
            assertThat(landfall.read("c", "large").getText()).isEqualTo(FOUR_SECONDS);
        }
        assertThat(node.calls).hasSize(1);
    }

    @Test
    void aStreamWaitsForAPageThatTakesLongerThanTheDeadline() {
        try (Landfall landfall = Landfall.connect(slowAddress)) {
            landfall.read("c", "small");
            assertThat(landfall.withDeadline(Duration.ofSeconds(2))
                            .followChanges("c", 0)
                            .findFirst())
                    .isPresent();
        }
    }

    @Test
    void aCallThatIsTooLargeForOneNodesLinkEndsInTimeAndTheNextGoesElsewhere() {
        try (ScriptedNode near = new ScriptedNode(SlowLinkTest::answer);
                Landfall landfall = Landfall.connect(slowAddress + "," + near.address())) {
            Landfall hasty = landfall.withDeadline(Duration.ofSeconds(3));
            // A small request would be sent to the near node too, if the first frame of its answer came late.
            List<String> keys = List.of("large", "k".repeat(17 << 10));
            while (node.calls.isEmpty()) {
                Throwable failure = catchThrowable(() -> hasty.read("c", keys));
                if (!node.calls.isEmpty()) {
                    assertThat(failure).hasMessageContaining("No answer in time");
                }
            }
            // The slow link has connected again by then.
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            for (int i = 0; i < 20; i++) {
                landfall.read("c", "small");
            }
            assertThat(node.calls).hasSize(1);
        }
    }

    @Test
    void aCallThatWaitsBehindAnUploadEndsAtItsDeadline() {
        try (Landfall landfall = Landfall.connect(slowAddress)) {
            landfall.read("c", "small");
            upload(landfall.withDeadline(Duration.ofMinutes(1)), 200, 70_000);
            long began = System.nanoTime();

            var unused = catchThrowable(
                    () -> landfall.withDeadline(Duration.ofSeconds(1)).read("c", "small"));

            assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(6));
        }
    }

    @Test
    void anUploadUsesUpNoDeadlineWhileItWaitsAtItsLink() {
        try (Landfall landfall = Landfall.connect(slowAddress)) {
            landfall.read("c", "small");
            var outcomes = upload(landfall.withDeadline(Duration.ofSeconds(12)), 120, 70_000);
            assertThat(outcomes.get(119).join()).isInstanceOf(Outcome.Committed.class);
        }
        System.out.println("CALLS " + node.calls.size());
    }

    @Test
    void uploadsAreNotSentAgainWhileThoseAheadOfThemAreAnswered() {
        try (Landfall landfall = Landfall.connect(slowAddress)) {
            landfall.read("c", "small");
            // One upload alone first, since a cold process may take a whole try over it.
            upload(landfall.withDeadline(Duration.ofMinutes(1)), 1, 70_000)
                    .get(0)
                    .join();
            node.calls.clear();
            upload(landfall.withDeadline(Duration.ofMinutes(1)), 80, 70_000).forEach(CompletableFuture::join);
        }
        assertThat(node.calls.stream().map(call -> call.getSubmit().getId())).doesNotHaveDuplicates();
    }

    @Test
    void aSmallCallGoesAheadOfTheUploadsThatWait() {
        try (Landfall landfall = Landfall.connect(slowAddress)) {
            landfall.read("c", "small");
            var outcomes = upload(landfall.withDeadline(Duration.ofMinutes(1)), 50, 300_000);
            outcomes.get(0).join();
            landfall.withDeadline(Duration.ofMinutes(1)).read("c", "small");
            assertThat(outcomes.stream().filter(CompletableFuture::isDone).count())
                    .isLessThan(30);
        }
    }

    private static List<CompletableFuture<Outcome>> upload(Landfall landfall, int transactions, int bytes) {
        return IntStream.range(0, transactions)
                .mapToObj(i -> new Draft().put("c", "k", new byte[bytes]).build("upload-" + i))
                .map(landfall.async()::submit)
                .toList();
    }

    private static Answer.Builder answer(Call call) {
        if (call.hasSubmit()) {
            return Answer.newBuilder()
                    .setOutcome(io.landfall.api.Outcome.newBuilder()
                            .setId(call.getSubmit().getId())
                            .setOutcome(io.landfall.api.Outcome.Kind.COMMITTED));
        }
        if (call.hasChanges()) {
            Change change = Change.newBuilder()
                    .setRevision(1)
                    .setTransaction(FOUR_SECONDS)
                    .build();
            return Answer.newBuilder().setChanges(ChangesResponse.newBuilder().addChanges(change));
        }
        String text = call.getRead().getKeys(0).equals("large") ? FOUR_SECONDS : "";
        return Answer.newBuilder()
                .setRead(ReadResponse.newBuilder().addEntries(Entry.newBuilder().setText(text)));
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
