package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Timestamps;
import io.landfall.api.Outcome;
import io.landfall.api.Retention;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// COMMITs are held up past their holds, and rivals that only check a key commit meanwhile. All times are
/// simulated.
class LostRivalTest {
    @AutoClose
    private final Scene scene = new Scene("orders", "lanes", "other");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLatePartStaysPendingAndLandsOnceItsRivalIsLost(boolean restarts) {
        contestTheBooking();
        submit("third", "hold { seconds: 60 } " + write("other"));
        scene.pass(5);
        if (restarts) {
            for (Host host : scene.cluster.members()) {
                host.machine.crash();
                host.start();
                scene.pass(0.5);
                stallCommits("other");
                scene.pass(5);
            }
        }
        assertThat(outcome("booking")).isEqualTo(Outcome.Kind.PENDING);
        stallCommits();
        scene.pass(5);

        assertThat(outcome("rival")).isEqualTo(Outcome.Kind.LOST);
        assertThat(outcome("booking")).isEqualTo(Outcome.Kind.COMMITTED);
    }

    /// No word of the loss gets through until the rival's name is far older than the retention.
    @Test
    void itLandsAlthoughThatRivalsNameHasExpired() {
        var retained =
                scene.cluster.host(0).nodeService().retain(Scene.parse("outcomes { seconds: 10 }", Retention.class));
        scene.pass(5);
        assertThat(retained).isCompleted();
        long nowMillis = Timestamps.toMillis(
                scene.submit(part("orders", put("clock", 1, ""))).getOutcome().getTime());
        contestTheBooking(new UUID((nowMillis << 16) | 0x7000, Long.MIN_VALUE).toString());
        submit("third", "hold { seconds: 60 } " + write("other"));
        scene.setFaults("stalls { step: INQUIRE }");
        scene.pass(60);
        stallCommits();
        scene.pass(5);

        assertThat(outcome("booking")).isEqualTo(Outcome.Kind.COMMITTED);
    }

    /// The rival's other part is dropped, and its collection does not answer the word of the loss until later.
    @Test
    void aCollectionThatIsDroppedMeanwhileStillAnswersForItsCheck() {
        stallCommits("other");
        submit("rival", "hold { seconds: 1 } " + check("lanes") + write("other"));
        submit("third", "hold { seconds: 60 } " + write("other"));
        scene.setFaults("stalls { collection: 'lanes' step: INQUIRE }");
        scene.pass(5);
        assertThat(scene.call("drop_collection { name: 'lanes' }").hasFailure()).isFalse();
        scene.pass(30);
        assertThat(outcome("rival")).isEqualTo(Outcome.Kind.PENDING);

        scene.setFaults("step_down: true");
        scene.pass(5);

        assertThat(outcome("rival")).isEqualTo(Outcome.Kind.LOST);
    }

    @Test
    void itIsPartialIfThatRivalLands() {
        contestTheBooking();
        stallCommits();
        scene.pass(5);

        assertThat(outcome("rival")).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(outcome("booking")).isEqualTo(Outcome.Kind.PARTIAL);
    }

    @Test
    void aDropWaitsForIt() {
        contestTheBooking();
        var drop = scene.start("drop_collection { name: 'lanes' } deadline_millis: 60000");
        submit("third", "hold { seconds: 60 } " + write("other"));
        scene.pass(5);
        stallCommits();

        assertThat(drop.get().hasFailure()).isFalse();
        assertThat(outcome("booking")).isEqualTo(Outcome.Kind.COMMITTED);
    }

    private void contestTheBooking() {
        contestTheBooking("rival");
    }

    /// The rival's write is still held up when the booking's COMMIT gets through.
    private void contestTheBooking(String rival) {
        stallCommits("lanes", "other");
        submit("booking", "hold {} " + write("orders") + write("lanes"));
        submit(rival, "hold { seconds: 1 } " + check("lanes") + write("other"));
        stallCommits("other");
        scene.pass(3);
        assertThat(scene.count("yielded")).isOne();
        assertThat(outcome("booking")).isEqualTo(Outcome.Kind.PENDING);
    }

    private void submit(String id, String fields) {
        var _ = scene.start("submit { id: '" + id + "' timeout { seconds: 60 } " + fields + " } deadline_millis: 1000");
        scene.pass(1.5);
    }

    private Outcome.Kind outcome(String id) {
        return scene.call("lookup { id: '" + id + "' }").getOutcome().getOutcome();
    }

    private void stallCommits(String... collections) {
        scene.setFaults(Arrays.stream(collections)
                .map(collection -> "stalls { collection: '" + collection + "' step: COMMIT }")
                .collect(Collectors.joining()));
    }

    private static String write(String collection) {
        return part(collection, put("k", 1, ""));
    }

    private static String check(String collection) {
        return part(collection, "checks { key: 'k' }");
    }
}
