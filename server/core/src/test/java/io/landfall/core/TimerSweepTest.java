package io.landfall.core;

import static io.landfall.core.Rivals.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGroup;
import io.landfall.core.model.Action;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.RestoreProgress;
import io.landfall.core.model.Timer;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A timer that passed for cancelled would be removed alone, and its key would never expire.
class TimerSweepTest {
    private static final Bytes KEY = Bytes.of("hold");
    private static final Value TIMER = new Timer(1_000, List.of()).toValue();

    private final Rivals rivals = new Rivals();
    private final Rig rig = rivals.rig;

    @Test
    void aWriteThatIsDecidedButNeverCommittedDoesNotCancelIt() {
        rivals.pend(1, put(KEY, 1), new Part.Touch(Timer.row(0, KEY), Part.UNCHECKED, new Action.Put(TIMER)));
        rivals.step(Verb.COMMIT, 1);
        rivals.pend(2, put(KEY, 2));
        rig.pass(900);
        rig.slowReads(1_000);
        rig.pass(800);
        rig.majority(false);
        rivals.step(Verb.COMMIT, 2);

        rig.pass(3_000);

        assertThat(rig.submitted).isEmpty();
        rig.elect();
        rivals.step(Verb.CANCEL, 2);
        assertThatTheKeyLapses();
    }

    @Test
    void norDoesARestoreThatHasYetToLoadItsKeyWhenTheLeaderChanges() {
        load(0, false, new Encoder());
        load(1, false, row(Timer.row(2_000, KEY), TIMER));
        rig.elect();

        rig.pass(5_000);

        assertThat(rig.submitted).isEmpty();
        load(2, false, row(KEY, new Value.Int(1)));
        load(3, true, new Encoder().number(1));
        assertThatTheKeyLapses();
    }

    private void assertThatTheKeyLapses() {
        rig.pass(5_000);
        assertThat(rig.submitted).hasSize(1);
        Part lapse = Part.read(new Decoder(rig.submitted.getFirst().bodies().getFirst()));
        assertThat(lapse.touches()).map(Part.Touch::key).contains(KEY);
    }

    private static Encoder row(Bytes key, Value value) {
        Encoder batch = new Encoder();
        CollectionRecords.writeKey(key, new KeyState(1, Bytes.of("t"), value), batch);
        return batch;
    }

    private void load(int number, boolean isLast, Encoder batch) {
        var progress = new RestoreProgress(new RestoreProgress.Source(1, 1, 1, 1), number, isLast);
        rig.receive(new ToGroup.Load(progress, batch.toArray()));
    }
}
