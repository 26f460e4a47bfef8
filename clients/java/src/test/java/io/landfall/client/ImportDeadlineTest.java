package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Outcome.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All these uploads are sent at once, so their link shows no progress while they wait. */
class ImportDeadlineTest {
    private static final Duration DEADLINE = Duration.ofSeconds(5);
    private static final int UPLOADS = 9;

    private volatile long beganNanos;

    @Test
    void anUploadUsesUpNoDeadlineWhileThoseAheadOfItAreAnswered() {
        assertThat(upload(number -> number)).allMatch(Outcome.Committed.class::isInstance);
    }

    @Test
    void answersToLaterUploadsDoNotKeepOneWaiting() {
        assertThat(upload(number -> number == 0 ? UPLOADS + 2 : number).get(0)).isInstanceOf(Outcome.Pending.class);
    }

    /** The first is pending at once, so it is sent again behind the others, which the node takes a second over each. */
    @Test
    void norDoTheyOnceItHasBeenSentAgainBehindThem() {
        List<Outcome> outcomes = upload(number -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(number == 0 ? 0 : 1));
            return number == 0 ? UPLOADS - 1 : 0;
        });
        assertThat(outcomes.get(0)).isInstanceOf(Outcome.Pending.class);
    }

    /** Each is pending until the second that the function gives for its number. */
    private List<Outcome> upload(IntUnaryOperator commitsInSecond) {
        try (ScriptedNode node = new ScriptedNode(call -> answer(call, commitsInSecond));
                Landfall landfall = Landfall.connect(node.address())) {
            landfall.submit(new Draft().put("c", "k", 1).build("warm"));
            beganNanos = System.nanoTime();
            List<CompletableFuture<Outcome>> outcomes = IntStream.range(0, UPLOADS)
                    .mapToObj(i -> new Draft().put("c", "k", new byte[70_000]).build("upload-" + i))
                    .map(landfall.withDeadline(DEADLINE).async()::submit)
                    .toList();
            return outcomes.stream().map(CompletableFuture::join).toList();
        }
    }

    private Answer.Builder answer(Call call, IntUnaryOperator commitsInSecond) {
        String id = call.getSubmit().getId();
        boolean isPending = id.startsWith("upload-")
                && Duration.ofNanos(System.nanoTime() - beganNanos).toSeconds()
                        < commitsInSecond.applyAsInt(Integer.parseInt(id.substring("upload-".length())));
        return Answer.newBuilder()
                .setOutcome(io.landfall.api.Outcome.newBuilder()
                        .setId(id)
                        .setOutcome(isPending ? Kind.PENDING : Kind.COMMITTED));
    }
}
