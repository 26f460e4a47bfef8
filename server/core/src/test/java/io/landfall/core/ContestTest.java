package io.landfall.core;

import static io.landfall.core.Rivals.check;
import static io.landfall.core.Rivals.put;
import static io.landfall.core.Rivals.ticket;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.OvertakingTest.Handover;
import io.landfall.core.collection.OfflineCollection;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Watermark;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A writer's hold has run out, and rivals that only check its key commit there. This is the collection's side.
class ContestTest {
    private static final Bytes KEY = Bytes.of("k".repeat(1024));
    private static final int WRITER = 1;
    private static final PartState LANDED = new PartState.Committed(1);

    private final Rivals rivals = new Rivals();
    private final Rig rig = rivals.rig;

    @BeforeEach
    void letTheWritersHoldRunOut() {
        rivals.pend(WRITER, put(KEY, 1));
        rig.pass(3 * Rivals.HOLD_MILLIS);
    }

    @ParameterizedTest
    @EnumSource
    void itLandsAsUsualIfTheRivalWasLostBeforeItsCommitCame(Handover handover) {
        commitCheck(2);
        hear(2, true);
        handover.on(rig);
        rivals.step(Verb.COMMIT, WRITER);

        assertThat(rivals.partState(WRITER)).isEqualTo(LANDED);
    }

    @ParameterizedTest
    @EnumSource
    void itWaitsUntilEveryRivalIsLost(Handover handover) {
        commitCheck(2);
        commitCheck(3);
        handover.on(rig);
        rivals.step(Verb.FINISH, WRITER);
        hear(3, true);
        rig.sent.clear();
        rig.pass(60_000);
        assertThat(rivals.read(KEY).revision()).isZero();
        assertThat(askedAbout()).containsExactly(ticket(2));

        hear(2, true);
        assertThat(rivals.partState(WRITER)).isEqualTo(LANDED);
    }

    @Test
    void oneRivalThatLandsOvertakesIt() {
        commitCheck(2);
        commitCheck(3);
        rivals.step(Verb.FINISH, WRITER);
        hear(2, false);
        rig.sent.clear();
        rig.pass(1_000);

        assertOvertaken();
        assertThat(askedAbout()).isEmpty();
    }

    @Test
    void itKeepsNoKeyFromOthersWhileItWaits() {
        commitCheck(2);
        rivals.step(Verb.FINISH, WRITER);
        rivals.pend(3, put(KEY, 3));
        rivals.step(Verb.COMMIT, 3);

        assertThat(rivals.partState(3)).isEqualTo(LANDED);
        assertOvertaken();
    }

    @ParameterizedTest
    @EnumSource
    void onceItHasYieldedOnlyFinishLandsIt(Handover handover) {
        commitCheck(2);
        rivals.step(Verb.COMMIT, WRITER);
        hear(2, true);
        handover.on(rig);
        rivals.step(Verb.RESTAGE, WRITER);
        rivals.step(Verb.COMMIT, WRITER);
        assertThat(rig.answers)
                .filteredOn(ToLedger.Yielded.class::isInstance)
                .hasSize(3)
                .containsOnly(new ToLedger.Yielded(ticket(WRITER), rig.group(), KEY));

        rivals.step(Verb.FINISH, WRITER);
        assertThat(rivals.partState(WRITER)).isEqualTo(LANDED);
    }

    /// A successor that restages has heard of no write, so it tells nobody of the landing. If it were kept waiting, a
    /// rival in the same state would wait for it in turn.
    @Test
    void aSuccessorsRestageIsAnsweredAfterADeposedCoordinatorsFinish() {
        commitCheck(2);
        rivals.step(Verb.COMMIT, WRITER);
        rivals.step(Verb.FINISH, WRITER);
        rig.answers.clear();
        rig.receive(new ToCollection.Step(Verb.RESTAGE, ticket(WRITER), 1L << 32));
        assertThat(rig.answers).containsExactly(new ToLedger.Yielded(ticket(WRITER), rig.group(), KEY));

        rivals.step(Verb.FINISH, WRITER);
        hear(2, true);
        assertThat(rivals.partState(WRITER)).isEqualTo(LANDED);
    }

    @Test
    void itsCoordinatorIsToldOnlyOnceTheYieldIsInTheLog() {
        commitCheck(2);
        rig.majority(false);
        rivals.step(Verb.COMMIT, WRITER);

        assertThat(rig.answers).noneMatch(ToLedger.Yielded.class::isInstance);
    }

    @Test
    void aCancelNamesTheKeyOnWhichItYielded() {
        commitCheck(2);
        rivals.step(Verb.COMMIT, WRITER);
        rivals.step(Verb.CANCEL, WRITER);

        assertOvertaken();
    }

    @Test
    void aClusterThatHasNotFinalizedItsUpgradeLogsNoContest() {
        rig.clusterVersion = ClusterVersion.CONTESTS - 1;
        commitCheck(2);
        rivals.step(Verb.COMMIT, WRITER);

        assertOvertaken();
    }

    @Test
    void aLeaderWhoseCatalogLagsStillKeepsToAContest() {
        commitCheck(2);
        rig.clusterVersion = ClusterVersion.CONTESTS - 1;
        rig.reload();
        rivals.step(Verb.FINISH, WRITER);
        assertThat(rivals.read(KEY).revision()).isZero();

        hear(2, true);
        assertThat(rivals.partState(WRITER)).isEqualTo(LANDED);
    }

    @Test
    void aLaterLeaderFinishesACommitWhoseContestsTookSeveralEntries() {
        int writers = 3_000;
        rivals.step(Verb.DISCARD, WRITER);
        IntStream.rangeClosed(2, writers)
                .forEach(number -> rig.receiveNow(rivals.pendOf(number, Rivals.TIMEOUT_MILLIS, Rivals.addOne(KEY))));
        rig.pass(3 * Rivals.HOLD_MILLIS);
        rivals.pend(writers + 1, check(KEY, 0));
        rig.majority(false);
        rivals.step(Verb.COMMIT, writers + 1);
        rig.commitOneRound();
        rig.reload();
        rig.pass(100);
        assertThat(rig.largestEntryBytes).isLessThan(2 << 20);

        IntStream.rangeClosed(2, writers)
                .forEach(number -> rig.receiveNow(new ToCollection.Step(Verb.FINISH, ticket(number), 2)));
        assertThat(rivals.read(KEY).revision()).isZero();
        hear(writers + 1, true);
        rig.pass(1_000);
        assertThat(rivals.read(KEY).revision()).isEqualTo(writers - 1);
    }

    @Test
    void rivalsWithoutEndOvertakeItAndLeaveNoMemoryBehind() {
        IntStream.range(2, 4_000).forEach(this::commitCheck);
        rivals.step(Verb.FINISH, WRITER);
        assertOvertaken();

        rig.receive(new ToCollection.Forget(new Watermark(new Ticket(1, 2, 0), Set.of())));
        rig.pass(2_000);
        assertThat(rig.stagedBytes).isZero();
    }

    /// See "A lost rival that only checked a key counts as committed" among the known issues.
    @Test
    void knownIssueThousandsOfUndecidedRivalsKeepItOutThoughAllAreLost() {
        IntStream.range(2, 4_000).forEach(this::commitCheck);
        IntStream.range(2, 4_000).forEach(number -> hear(number, true));
        rivals.step(Verb.FINISH, WRITER);

        assertThatThrownBy(() -> assertThat(rivals.partState(WRITER)).isEqualTo(LANDED))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void anExportShowsItAsOvertakenOnlyWhileARivalIsUndecided() {
        commitCheck(2);
        assertThat(exportedReason()).isEqualTo(Reason.OVERTAKEN);
        hear(2, true);
        assertThat(exportedReason()).isEqualTo(Reason.UNDONE);
    }

    private Reason exportedReason() {
        rig.reload();
        OfflineCollection copy = new OfflineCollection(rig.group(), rig);
        assertThat(copy.openParts()).singleElement().matches(OfflineCollection.Open::revoked);
        return copy.standings().get(ticket(WRITER)) instanceof PartState.Dropped end ? end.reason() : Reason.NONE;
    }

    private void commitCheck(int number) {
        rivals.pend(number, check(KEY, 0));
        rivals.step(Verb.COMMIT, number);
    }

    private void hear(int number, boolean lost) {
        rig.receive(new ToCollection.Landing(ticket(number), lost));
    }

    private List<Ticket> askedAbout() {
        return rig.sent.stream()
                .filter(sent -> sent.message() instanceof ToLedger.AskLanding)
                .map(sent -> ((ToLedger.AskLanding) sent.message()).ticket())
                .distinct()
                .toList();
    }

    private void assertOvertaken() {
        assertThat(rivals.partState(WRITER)).isInstanceOfSatisfying(PartState.Dropped.class, dropped -> {
            assertThat(dropped.reason()).isEqualTo(Reason.OVERTAKEN);
            assertThat(dropped.key()).isEqualTo(KEY);
        });
    }
}
