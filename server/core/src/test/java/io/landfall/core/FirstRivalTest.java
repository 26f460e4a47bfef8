package io.landfall.core;

import static io.landfall.core.Rivals.put;
import static io.landfall.core.Rivals.ticket;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Watermark;
import io.landfall.core.wire.Bytes;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// A leader skips work that nothing has needed so far. The first request that does need it must find it done.
class FirstRivalTest {
    private static final Bytes KEY = Bytes.of("lane");
    private static final Bytes OTHER = Bytes.of("other");

    private final Rivals rivals = new Rivals();
    private final Rig rig = rivals.rig;

    @Test
    void theFirstTurnOnTheWholeCollectionWaitsForAWriterThatIsStagedAlready() {
        rivals.pend(1, put(KEY, 1));
        rig.receive(new ToCollection.TakeTurn(new ToCollection.Read(List.of(OTHER)), Bytes.of("reader"), 1, true));
        assertThat(rivals.reads()).isEmpty();

        rivals.step(Verb.COMMIT, 1);
        assertThat(rivals.reads()).hasSize(1);
    }

    @Test
    void theFirstRecheckOfTheWholeCollectionSeesAWriterThatIsStagedAlready() {
        Action.Add tooMany = new Action.Add(-1, 0, 10);
        rivals.pend(1, new Part.Touch(OTHER, Part.UNCHECKED, tooMany));
        rivals.pend(2, put(KEY, 1));
        rig.receive(new ToCollection.Recheck(ticket(1), 2, tooMany, new Part(0, List.of())));

        assertThat(rig.answers.getLast()).isInstanceOfSatisfying(ToLedger.PartReply.class, reply -> {
            assertThat(reply.question()).isEqualTo(2);
            assertThat(reply.doubtful()).isTrue();
        });
    }

    @Test
    void theFirstPendOfAShardIsIgnoredBelowItsWatermark() {
        rig.receive(new ToCollection.Forget(new Watermark(ticket(0), Set.of())));
        rivals.pend(1, put(KEY, 1));

        assertThat(rivals.partState(1)).isEqualTo(PartState.absent());
    }

    @Test
    void theFirstPendOfAShardIsRefusedIfAnInquiryHasShutItOut() {
        rivals.step(Verb.INQUIRE, 1);
        rivals.pend(1, put(KEY, 1));

        assertThat(rivals.partState(1)).isInstanceOf(PartState.Refused.class);
    }
}
