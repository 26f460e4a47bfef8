package io.landfall.core;

import static io.landfall.core.Rivals.check;
import static io.landfall.core.Rivals.put;
import static io.landfall.core.Trio.A;
import static io.landfall.core.Trio.B;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.Action;
import io.landfall.core.model.ExpiryWaiver;
import io.landfall.core.model.KeyRange;
import io.landfall.core.model.Part;
import io.landfall.core.model.RangeUse;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Timer;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// What [SoldOutTest] asks of a failed add holds for the other final refusals too. They are met in A, and B is checked.
class FinalRefusalsTest {
    private static final Bytes HOLD = Bytes.of("h/1");
    private static final Bytes ORDER = Bytes.of("order");
    private static final Action DELETE = new Action.Put(Value.absent());
    private static final Part.Touch[] END_THE_HOLD = {
        new Part.Touch(HOLD, Part.UNCHECKED, DELETE), ExpiryWaiver.touch(BitSet.valueOf(new long[] {1}), new BitSet())
    };

    /// Each is refused until the hold is ended.
    enum Write {
        EXPIRY_PENDING(put(HOLD, 2)),
        TOO_MANY(RangeUse.deletion(KeyRange.of(Bytes.of("h/"), Bytes.EMPTY, Bytes.EMPTY), 1, 1_000));

        final Part.Touch touch;

        Write(Part.Touch touch) {
            this.touch = touch;
        }
    }

    private final Trio trio = new Trio();

    @BeforeEach
    void hold() {
        Timer timer = new Timer(900_000, List.of(new Timer.Add(B, Bytes.of("lane"), 2)));
        trio.submitToA(
                "hold",
                put(HOLD, 1),
                put(Bytes.of("h/2"), 1),
                new Part.Touch(Timer.row(0, HOLD), Part.UNCHECKED, new Action.Put(timer.toValue())));
        trio.submit("order", null, put(ORDER, 1));
    }

    @ParameterizedTest
    @EnumSource
    void itIsFinalOnceEveryCheckHasPassed(Write write) {
        trio.submit("t", write.touch, check(ORDER, 1));
        assertThat(reason("t")).isEqualTo(Reason.valueOf(write.name()));
    }

    @ParameterizedTest
    @EnumSource
    void aStaleReadThatIsFoundLaterIsTheReason(Write write) {
        trio.millisToB = 200;
        trio.submit("t", write.touch, check(ORDER, 7));
        trio.pass(500);
        assertThat(reason("t")).isEqualTo(Reason.STALE);
    }

    /// Before the rival the check fails, and after it the write passes.
    @ParameterizedTest
    @EnumSource
    void itIsNotFinalBeforeTheRivalThatLetItsCheckPass(Write write) {
        trio.heldUp = (to, message) -> to == B && isPendOf("t", message);
        trio.submit("t", write.touch, check(ORDER, 0));
        trio.submitToBoth("rival", END_THE_HOLD, new Part.Touch(ORDER, Part.UNCHECKED, DELETE));
        trio.heldUp = (_, _) -> false;
        trio.pass(100);
        assertThat(reason("t")).isEqualTo(Reason.BUSY);
    }

    @ParameterizedTest
    @EnumSource
    void itIsNotFinalBesideARevokedWriterThatHasLandedElsewhere(Write write) {
        trio.holdMillis = 0;
        trio.heldUp = (to, message) -> to == A && Trio.isStep(message, Verb.COMMIT);
        trio.submitToBoth("confirm", END_THE_HOLD, put(ORDER, 2));
        trio.holdMillis = 10_000;
        trio.submit("t", write.touch, check(ORDER, 2));
        trio.pass(2_000);
        assertThat(reason("t")).isEqualTo(Reason.BUSY);
    }

    @ParameterizedTest
    @EnumSource
    void itIsNotFinalIfAStagedWriteWasReadWhoseWriterHasYetToArrive(Write write) {
        trio.heldUp = (to, message) -> to == A && isPendOf("confirm", message);
        trio.submitToBoth("confirm", END_THE_HOLD, put(ORDER, 2));
        trio.submit("t", write.touch, check(ORDER, trio.readStagedInB("t", ORDER)));
        trio.heldUp = (_, _) -> false;
        trio.pass(500);
        assertThat(reason("t")).isEqualTo(Reason.BUSY);
    }

    @Test
    void anAddToACollectionWhoseDropTheLeaderHadNotHeardOfRefusesNothing() {
        trio.a.unheardDrops.add(B);
        trio.submitToA("t", Write.EXPIRY_PENDING.touch);
        assertThat(requireNonNull(trio.lookUp("t")).landed()).isTrue();
    }

    @Test
    void aLeaderThatCannotTellWhatIsDroppedGivesNoFinalLoss() {
        trio.a.directoryAnswers = false;
        trio.submitToA("t", Write.EXPIRY_PENDING.touch);
        assertThat(reason("t")).isEqualTo(Reason.BUSY);
    }

    private static boolean isPendOf(String name, Message message) {
        return message instanceof ToCollection.Pend pend && pend.header().id().equals(Trio.id(name));
    }

    private Reason reason(String name) {
        return requireNonNull(trio.lookUp(name)).reason();
    }
}
