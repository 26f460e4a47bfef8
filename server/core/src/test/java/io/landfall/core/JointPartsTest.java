package io.landfall.core;

import static io.landfall.core.Rivals.HOLD_MILLIS;
import static io.landfall.core.Rivals.addOne;
import static io.landfall.core.Rivals.check;
import static io.landfall.core.Rivals.put;
import static io.landfall.core.Rivals.update;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.Action;
import io.landfall.core.model.InternalKeys;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.ProvisionalRevisions;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.Value;
import io.landfall.core.runtime.JointPart;
import io.landfall.core.runtime.Metric;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A joint's part beside parts that take two rounds. The test plays the convoy and the coordinators.
class JointPartsTest {
    private static final Bytes KEY = Bytes.of("key");
    private static final Bytes OTHER = Bytes.of("other");

    private final Rivals rivals = new Rivals();
    private final Rig rig = rivals.rig;

    private final class Fused implements JointPart {
        private final ToCollection.Pend content;
        private final @Nullable Claim claim;
        private @Nullable Boolean passed;

        Fused(int number, Part.Touch... touches) {
            content = rivals.pendOf(number, 0, touches);
            claim = rig.runner().check(this);
            rig.pass(5);
        }

        @Override
        public TransactionHeader header() {
            return content.header();
        }

        @Override
        public byte[] body() {
            return content.body();
        }

        @Override
        public int client() {
            return 0;
        }

        @Override
        public void checked(boolean hasPassed) {
            assertThat(passed).isNull();
            passed = hasPassed;
        }

        long commit() {
            assertThat(passed).isTrue();
            long[] revision = new long[1];
            rig.inShare(() -> revision[0] = requireNonNull(claim).commit());
            return revision[0];
        }

        void release() {
            requireNonNull(claim).release();
            rig.pass(0);
        }
    }

    @BeforeEach
    void join() {
        rig.join(null);
    }

    @Test
    void itLandsWithOneEntryAndSurvivesARestart() {
        int before = rig.entries;
        assertThat(new Fused(1, update(KEY, 0, 7), addOne(OTHER)).commit()).isEqualTo(1);

        assertThat(rig.entries).isEqualTo(before + 1);
        assertThat(rig.chargedBytes).isZero();
        rig.reload();
        assertThat(rivals.read(KEY)).isEqualTo(new KeyState(1, Rivals.name(1), new Value.Int(7)));
        assertThat(rivals.read(OTHER).value()).isEqualTo(new Value.Int(1));
    }

    @Test
    void aPartThatOnlyChecksStillMakesAnEntry() {
        int before = rig.entries;
        assertThat(new Fused(1, check(KEY, 0)).commit()).isZero();
        assertThat(rig.entries).isEqualTo(before + 1);
    }

    @Test
    void whatWouldWaitOrBeRefusedIsHinderedAndLeavesNoTrace() {
        rivals.pend(1, put(KEY, 1));
        int before = rig.entries;

        assertThat(new Fused(2, put(KEY, 2)).passed).isFalse();
        assertThat(new Fused(3, update(OTHER, 5, 2)).passed).isFalse();
        assertThat(new Fused(4, new Part.Touch(OTHER, Part.UNCHECKED, new Action.Add(-1, 0, 9))).passed)
                .isFalse();
        assertThat(rig.entries).isEqualTo(before);
        assertThat(rig.open()).isEqualTo(1);
    }

    @Test
    void itHoldsItsKeysPastAnyHoldAndItsReleaseWakesThoseWhoWait() {
        Fused joint = new Fused(2, check(KEY, 0));
        rivals.pend(1, put(KEY, 1));
        rig.pass(3 * HOLD_MILLIS);
        assertThat(rivals.partState(1)).isEqualTo(PartState.absent());
        assertThat(rig.sent).as("it has no ticket to wound or to ask about").isEmpty();

        joint.release();
        assertThat(rivals.partState(1)).isEqualTo(PartState.staged());
    }

    @Test
    void itIsNotStagedBehindALastPart() {
        rivals.pendLast(1, put(KEY, 1));
        assertThat(new Fused(2, put(KEY, 2)).passed).isFalse();
    }

    @Test
    void jointsThatShareAKeyDoNotStarveAWaiter() {
        Fused first = new Fused(2, addOne(KEY));
        rivals.pend(1, put(KEY, 1));
        assertThat(new Fused(3, addOne(KEY)).passed).isFalse();

        first.commit();
        assertThat(rivals.partState(1)).isEqualTo(PartState.staged());
    }

    @Test
    void noJointPassesWhileARevokedPartMayLand() {
        rivals.pend(1, put(KEY, 1));
        rivals.pend(2, put(KEY, 2));
        rig.pass(3 * HOLD_MILLIS);
        rivals.step(Verb.CANCEL, 2);
        assertThat(rig.marks).containsEntry(Metric.REVOKED, 1L);
        assertThat(new Fused(3, put(KEY, 3)).passed).isFalse();

        rivals.step(Verb.COMMIT, 1);
        assertThat(new Fused(4, put(KEY, 4)).passed).isTrue();
    }

    @Test
    void aRevocationWaitsForTheJointsThatAreThereAndForNoLaterOne() {
        rivals.pend(1, addOne(OTHER), put(KEY, 1));
        Fused joint = new Fused(3, addOne(OTHER));
        rivals.pend(2, put(KEY, 2));
        rig.pass(3 * HOLD_MILLIS);
        assertThat(rig.marks).doesNotContainKey(Metric.REVOKED);
        assertThat(new Fused(4, addOne(OTHER)).passed).isFalse();

        joint.commit();
        assertThat(rivals.partState(2)).isEqualTo(PartState.staged());
    }

    @Test
    void aReaderIsShownItsWriteOnlyOnceItHasCommittedAndMayThenBeFusedOnIt() {
        Fused writer = new Fused(1, put(KEY, 1));
        rivals.takeTurn(2, KEY);
        rig.pass(20);
        assertThat(rivals.reads()).isEmpty();

        rig.majority(false);
        writer.commit();
        KeyState seen = rivals.reads().getLast();
        assertThat(ProvisionalRevisions.isProvisional(seen.revision())).isTrue();
        assertThat(new Fused(2, update(KEY, seen.revision(), 2)).commit()).isEqualTo(2);
    }

    @Test
    void aJointThatFallsBackHasKeptItsTurn() {
        rivals.takeTurn(1, KEY);
        rivals.takeTurn(2, KEY);
        new Fused(1, update(KEY, 0, 1)).release();
        rig.pass(5);
        assertThat(rivals.reads()).hasSize(1);
    }

    @Test
    void aLaterCheckOfTheWholeCollectionSeesItsReservation() {
        Fused joint = new Fused(2, put(KEY, 1));
        ToCollection.Pend plain = rivals.pendOf(1, Rivals.TIMEOUT_MILLIS);
        Encoder body = new Encoder();
        new Part(0, List.of()).write(body);
        rig.receive(new ToCollection.Pend(plain.ticket(), plain.header(), body.toArray(), Rivals.TIMEOUT_MILLIS));
        assertThat(rivals.partState(1)).isEqualTo(PartState.absent());

        joint.commit();
        assertThat(rivals.partState(1)).isInstanceOf(PartState.Refused.class);
    }

    @Test
    void aDropWaitsForItAndKeepsTheNextOut() {
        Fused joint = new Fused(1, put(KEY, 1));
        rivals.pend(2, put(InternalKeys.DROPPED, 0));
        assertThat(rivals.partState(2)).isEqualTo(PartState.absent());
        assertThat(new Fused(3, put(OTHER, 1)).passed).isFalse();
        assertThat(rig.runner().mayBeInConvoy()).isFalse();

        joint.commit();
        assertThat(rivals.partState(2)).isEqualTo(PartState.staged());
    }

    @Test
    void oneThatIsReleasedWhileItsKeysLoadReservesNothing() {
        rig.slowLookUps(50);
        Fused slow = new Fused(1, put(KEY, 1));
        slow.release();
        rig.pass(100);

        assertThat(slow.passed).isNull();
        assertThat(rig.open()).isZero();
        assertThat(rig.chargedBytes).isZero();
    }
}
