package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import org.junit.jupiter.api.Test;

class FollowerAtTheStartTest {
    @Test
    void itGoesOnFromAnEmptyPagesCursorAndSoIsToldOfADrop() {
        try (ScriptedNode node = new ScriptedNode(FollowerAtTheStartTest::answer);
                Landfall client = Landfall.connect(node.address())) {
            assertThatThrownBy(() -> assertThat(client.followChanges("c", "").findFirst())
                            .isEmpty())
                    .isInstanceOfSatisfying(
                            LandfallException.class, e -> assertThat(e.code()).isEqualTo(Status.Code.OUT_OF_RANGE));
        }
    }

    /** The collection is empty at first, and a namesake with a change after that. */
    private static Answer.Builder answer(Call call) {
        if (!call.getChanges().getCursor().isEmpty()) {
            return ScriptedNode.failure(Status.Code.OUT_OF_RANGE);
        }
        Answer.Builder answer = Answer.newBuilder();
        var page = answer.getChangesBuilder().setCluster("a#1").setCursor("c:0@a.1");
        if (!call.getChanges().getCluster().isEmpty()) {
            page.addChangesBuilder().setRevision(6);
        }
        return answer;
    }
}
