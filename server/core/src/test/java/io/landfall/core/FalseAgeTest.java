package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A caller keeps three reads open that claim to be older than any other, and never submits.
class FalseAgeTest {
    private static final Bytes KEY = Bytes.of("lane");
    private static final long HONEST_MICROS = 1_000_000_000;

    private final Rig rig = new Rig(20, CollectionReplica::new);
    private int forged;
    private boolean hasPass;
    private boolean forgesPasses;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anHonestReaderIsAnsweredAllTheSame(boolean whole) {
        waitForAnAnswer(() -> forge(whole));

        assertThat(answersWith(2)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsAReaderWithAPassWhateverThoseNamesReadFirstAndEvenIfTheyClaimPasses(boolean claimPasses) {
        hasPass = true;
        forgesPasses = claimPasses;
        while (forged <= 10) {
            forgeInTwoReads();
            rig.pass(10);
        }
        waitForAnAnswer(this::forgeInTwoReads);

        assertThat(answersWith(2)).isPositive();
    }

    /// See "Readers that queue at their keys" among the known issues.
    @Test
    void knownIssueButNotIfEachOfThoseNamesReadsAnotherKeyFirst() {
        waitForAnAnswer(this::forgeInTwoReads);

        assertThatThrownBy(() -> assertThat(answersWith(2)).isPositive()).isInstanceOf(AssertionError.class);
    }

    private void waitForAnAnswer(Runnable forger) {
        forger.run();
        var honest = new ToCollection.TakeTurn(
                new ToCollection.Read(List.of(KEY, Bytes.of("other"))),
                Bytes.of("honest"),
                HONEST_MICROS,
                false,
                2_000);
        for (int millis = 0; millis < 7_000 && answersWith(2) == 0; millis += 10) {
            if (millis % 1_000 == 0) {
                rig.receiveNow(hasPass ? withPass(honest) : honest);
            }
            rig.pass(10);
            forger.run();
        }

        assertThat(forged).isGreaterThan(10);
    }

    private void forge(boolean whole) {
        while (forged - answersWith(1) < 3) {
            rig.receiveNow(new ToCollection.TakeTurn(
                    new ToCollection.Read(List.of(KEY)), Bytes.of("forged-" + forged++), 1, whole, 2_000));
        }
    }

    private void forgeInTwoReads() {
        while (forged - answersWith(1) < 3) {
            Bytes name = Bytes.of("forged-" + forged++);
            rig.receiveNow(
                    new ToCollection.TakeTurn(new ToCollection.Read(List.of(name, name, name)), name, 1, false, 2_000));
            var turn = new ToCollection.TakeTurn(new ToCollection.Read(List.of(KEY)), name, 1, false, 2_000);
            rig.receiveNow(forgesPasses ? withPass(turn) : turn);
        }
    }

    private static ToCollection withPass(ToCollection.TakeTurn turn) {
        return new ToCollection.TryTurn(turn, ToCollection.TryTurn.WAITS, 200, ToCollection.TryTurn.Line.NONE);
    }

    private long answersWith(int keys) {
        return rig.answers.stream()
                .filter(answer -> answer instanceof ToGateway.KeyStates read
                        && read.states().size() == keys)
                .count();
    }
}
