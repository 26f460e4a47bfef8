package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Outcome;
import io.landfall.api.Part;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// The ledger stores a collection's number, where an answer has its name.
class LargePartialsTest {
    private static final String LONG_NAME = "l".repeat(128);

    @AutoClose
    private final Scene scene = new Scene("a", LONG_NAME);

    @Test
    void knownIssueTheMissingActionsAreFarLargerThanWhenTheyWereSent() {
        String actions = expiringPuts(1_000);

        Outcome partial = makePartial(LONG_NAME, actions);

        Part missing = Part.newBuilder()
                .addAllActions(partial.getParts(1).getActionsList())
                .build();
        assertThatThrownBy(() -> assertThat(missing.getSerializedSize())
                        .isLessThan(2 * Scene.parse(actions, Part.class).getSerializedSize()))
                .isInstanceOf(AssertionError.class);
    }

    private static String expiringPuts(int count) {
        String adds = IntStream.range(0, 8)
                .mapToObj(add -> "on_expiry { key: 'c%d' delta: 1 }".formatted(add))
                .collect(joining());
        return IntStream.range(0, count)
                .mapToObj(key -> put("k" + key, 1, "ttl { seconds: 60 }" + adds))
                .collect(joining());
    }

    private Outcome makePartial(String collection, String missingActions) {
        scene.setFaults("stalls { collection: '" + collection + "' step: COMMIT }");
        var booking = scene.startSubmit("hold {} " + part("a", put("k", 1, "")) + part(collection, missingActions));
        scene.pass(2);
        scene.commit("atomic: true " + part(collection, put("k0", 7, "")));
        scene.setFaults("");
        Outcome partial = booking.get().getOutcome();
        assertThat(partial.getOutcome()).isEqualTo(Outcome.Kind.PARTIAL);
        return partial;
    }
}
