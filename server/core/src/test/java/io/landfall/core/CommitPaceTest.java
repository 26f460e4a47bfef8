package io.landfall.core;

import static io.landfall.core.Rivals.put;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.PartState;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Two parts have just been staged, in a collection whose commits keep a pace of 4 ms.
class CommitPaceTest {
    private static final Bytes KEY = Bytes.of("lane");
    private static final PartState FIRST = new PartState.Committed(1);

    private final Rivals rivals = new Rivals();
    private final Rig rig = rivals.rig;

    @BeforeEach
    void stageTwo() {
        rig.commitPaceNanos = MILLISECONDS.toNanos(4);
        pend(1, KEY);
        pend(2, Bytes.of("other"));
        rig.entries = 0;
    }

    @Test
    void commitsShareOneEntryAndAreAnsweredWhenThePaceHasPassed() {
        commit(1);
        rig.pass(3);
        commit(2);
        assertThat(List.of(1, 2)).map(rivals::partState).containsOnly(PartState.staged());

        rig.pass(1);
        assertThat(List.of(1, 2)).map(rivals::partState).containsExactly(FIRST, new PartState.Committed(2));
        assertThat(rig.entries).isEqualTo(1);
    }

    @Test
    void aCommitAfterAPauseGoesAtOnce() {
        rig.pass(4);
        commit(1);

        assertThat(rivals.partState(1)).isEqualTo(FIRST);
    }

    @Test
    void aNewPartTakesTheCommitAlong() {
        commit(1);
        pend(3, KEY);

        assertThat(List.of(1, 3)).map(rivals::partState).containsExactly(FIRST, PartState.staged());
        assertThat(rig.entries).isEqualTo(1);
    }

    @Test
    void aRivalThatWaitsIsNotKeptWaiting() {
        pend(3, KEY);
        commit(1);

        assertThat(List.of(1, 3)).map(rivals::partState).containsExactly(FIRST, PartState.staged());
    }

    @Test
    void norIsARead() {
        commit(1);
        rig.receiveNow(new ToCollection.Read(List.of(KEY)));

        assertThat(rivals.reads().getLast().revision()).isEqualTo(1);
    }

    private void pend(int number, Bytes key) {
        rig.receiveNow(rivals.pendOf(number, Rivals.TIMEOUT_MILLIS, put(key, number)));
    }

    private void commit(int number) {
        rig.receiveNow(new ToCollection.Step(Verb.COMMIT, Rivals.ticket(number), 2));
    }
}
