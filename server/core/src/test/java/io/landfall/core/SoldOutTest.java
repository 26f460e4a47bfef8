package io.landfall.core;

import static io.landfall.core.Rivals.check;
import static io.landfall.core.Rivals.put;
import static io.landfall.core.Trio.A;
import static io.landfall.core.Trio.B;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// "Sold out" is final, so it must be true in one state of the serial order. Lanes are in A, and pallets in B.
class SoldOutTest {
    private static final Bytes LANE = Bytes.of("lane");
    private static final Bytes PALLETS = Bytes.of("pallets");
    private static final Part.Touch DELETE_LANE = new Part.Touch(LANE, Part.UNCHECKED, new Action.Put(Value.absent()));

    private final Trio trio = new Trio();

    @Test
    void aBookingThatChecksNothingIsNotSoldOutBetweenTwoPartsOfARestocking() {
        trio.heldUp = (to, message) -> to == B && Trio.isStep(message, Verb.COMMIT);
        trio.submit("restock", put(LANE, 1), pallets(10));
        trio.submit("booking", null, pallets(-1));
        assertThat(reason("booking")).isEqualTo(Reason.BUSY);
    }

    @ParameterizedTest
    @CsvSource({"false, -10, BUSY", "false, -11, OUT_OF_BOUNDS", "true, -10, BUSY", "true, -11, OUT_OF_BOUNDS"})
    void aRevokedWriterCastsDoubtOnlyIfItCouldMakeRoom(boolean overwrites, long delta, Reason expected) {
        trio.heldUp = (_, message) -> Trio.isStep(message, Verb.COMMIT);
        trio.holdMillis = 0;
        trio.submit("restock", null, overwrites ? put(PALLETS, 10) : pallets(10));
        trio.submit("revoker", null, check(PALLETS, 0));
        trio.submit("booking", check(LANE, 0), pallets(delta));
        assertThat(reason("booking")).isEqualTo(expected);
    }

    /// See "A true "sold out" can stay `BUSY`" among the known issues.
    @Test
    void knownIssueARevokedWriterThatNobodySettlesKeepsItBusy() {
        trio.heldUp = (_, message) -> Trio.isStep(message, Verb.COMMIT);
        trio.holdMillis = 0;
        trio.submit("restock", null, pallets(10));
        trio.submit("revoker", null, check(PALLETS, 0));
        for (int attempt = 1; attempt <= 4; attempt++) {
            trio.submit("booking" + attempt, check(LANE, 0), pallets(-1));
            trio.pass(10_000);
        }

        Reason last = reason("booking4");

        assertThatThrownBy(() -> assertThat(last).isNotEqualTo(Reason.BUSY)).isInstanceOf(AssertionError.class);
    }

    @Test
    void revokedAndStagedCreditsCountTogether() {
        trio.heldUp = (_, message) -> Trio.isStep(message, Verb.COMMIT);
        trio.holdMillis = 0;
        trio.submit("revoked", null, pallets(Long.MAX_VALUE - 5));
        trio.submit("staged", null, pallets(10));
        trio.submit("booking", null, pallets(-Long.MAX_VALUE));
        assertThat(reason("booking")).isEqualTo(Reason.BUSY);
    }

    /// Before the rival there is a pallet, and after it the check fails.
    @Test
    void aBookingIsNotSoldOutByTheRivalThatOvertookItsCheck() {
        trio.submit("stock", put(LANE, 1), pallets(1));
        trio.holdMillis = 0;
        trio.heldUp = (to, message) -> to == B && isPendOf("booking", message);
        trio.submit("booking", check(LANE, 1), pallets(-1));
        trio.submit("rival", put(LANE, 2), pallets(-1));
        trio.heldUp = (_, _) -> false;
        trio.pass(100);
        assertThat(reason("booking")).isEqualTo(Reason.BUSY);
    }

    /// Before the rival the check fails, and after it there are pallets.
    @Test
    void aBookingIsNotSoldOutBeforeTheRivalThatLetItsCheckPass() {
        Bytes closed = Bytes.of("closed");
        trio.submit("close", put(closed, 1), null);
        trio.heldUp = (to, message) -> to == A && isPendOf("booking", message);
        trio.submit("booking", check(closed, 0), pallets(-1));
        trio.submit("reopen", new Part.Touch(closed, Part.UNCHECKED, new Action.Put(Value.absent())), pallets(10));
        trio.heldUp = (_, _) -> false;
        trio.pass(100);
        assertThat(reason("booking")).isEqualTo(Reason.BUSY);
    }

    /// Before the rival one check fails, and after it the other. The add fails in both states.
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void aBookingIsNotSoldOutIfARivalLetsOneCheckPassAndMakesThatOfTheAddStale(
            boolean rivalStaysStaged, boolean leaderChanges) {
        trio.submit("close", put(LANE, 1), pallets(1));
        trio.heldUp = (to, message) -> (to == A && isPendOf("booking", message))
                || (to == B && rivalStaysStaged && Trio.isStep(message, Verb.COMMIT));
        trio.submit("booking", check(LANE, 0), fivePalletsAt(1));
        trio.submit("reopen", DELETE_LANE, pallets(1));
        if (leaderChanges) {
            trio.a.elect();
        }
        trio.heldUp = (to, message) -> to == B && Trio.isStep(message, Verb.COMMIT);
        trio.pass(100);
        assertThat(reason("booking")).isEqualTo(Reason.BUSY);
    }

    /// Both parts are refused, so neither keeps its keys.
    @Test
    void twoFailedAddsAreNotSoldOutOnChecksThatNeverHeldTogether() {
        trio.submit("close", put(LANE, 1), pallets(1));
        trio.heldUp = (to, message) -> to == A && isPendOf("booking", message);
        trio.submit("booking", new Part.Touch(LANE, 0, pallets(-1).action()), fivePalletsAt(1));
        trio.submit("reopen", DELETE_LANE, pallets(1));
        trio.heldUp = (_, _) -> false;
        trio.pass(100);
        assertThat(reason("booking")).isEqualTo(Reason.BUSY);
    }

    /// The coordinator has not heard from A, and so cannot tell that the deletion is old.
    @Test
    void aTrueSoldOutOnAQuietKeyIsFinalAtOnceAfterADeletion() {
        deleteLaneUnderAnotherCoordinator();
        trio.submit("booking", check(LANE, 0), fivePalletsAt(1));
        assertThat(reason("booking")).isEqualTo(Reason.OUT_OF_BOUNDS);
    }

    /// The add's own check is stale at every second try.
    @Test
    void aTrueSoldOutOnAHotKeyIsFinalOnceTheCoordinatorHasHeardFromTheOtherCollection() {
        deleteLaneUnderAnotherCoordinator();
        for (int attempt = 1; attempt <= 2; attempt++) {
            trio.heldUp = (_, message) -> message instanceof ToCollection.Recheck;
            trio.submit("booking" + attempt, check(LANE, 0), fivePalletsAt(attempt));
            trio.submit("rival" + attempt, null, pallets(1));
            trio.heldUp = (_, _) -> false;
            trio.pass(100);
        }
        assertThat(reason("booking2")).isEqualTo(Reason.OUT_OF_BOUNDS);
    }

    /// So many other keys are deleted during each attempt that some share the lane's place in `RecentDeletions`.
    @Test
    void aTrueSoldOutOnAHotKeyIsFinalBesideVeryManyDeletions() {
        trio.submit("stock", null, pallets(1));
        for (int attempt = 1; attempt <= 2; attempt++) {
            String booking = "booking" + attempt;
            touchManyKeys("put" + attempt, key -> put(key, 1));
            trio.heldUp = (to, message) -> to == A && isPendOf(booking, message);
            trio.submit(booking, check(LANE, 0), fivePalletsAt(attempt));
            touchManyKeys("delete" + attempt, key -> new Part.Touch(key, Part.UNCHECKED, DELETE_LANE.action()));
            trio.submit("rival" + attempt, null, pallets(1));
            trio.heldUp = (_, _) -> false;
            trio.pass(100);
        }
        assertThat(reason("booking1")).as("the scene").isEqualTo(Reason.BUSY);
        assertThat(reason("booking2")).isEqualTo(Reason.OUT_OF_BOUNDS);
    }

    /// The first loss makes the leader watch the lane apart from the other keys of its place.
    @Test
    void aDeletionOfAKeyThatALoserWantedAbsentStillCastsDoubt() {
        deleteLaneUnderAnotherCoordinator();
        trio.submit("loser", check(LANE, 0), fivePalletsAt(1));
        trio.submit("close again", put(LANE, 1), null);
        trio.heldUp = (to, message) -> to == A && isPendOf("booking", message);
        trio.submit("booking", check(LANE, 0), fivePalletsAt(1));
        trio.submit("reopen again", DELETE_LANE, pallets(1));
        trio.heldUp = (_, _) -> false;
        trio.pass(100);
        assertThat(reason("booking")).isEqualTo(Reason.BUSY);
    }

    /// Every question is then asked several times.
    @Test
    void aTrueSoldOutIsFinalOverASlowLinkToo() {
        trio.millisToB = 1_200;
        trio.submit("booking", check(LANE, 0), pallets(-1));
        trio.pass(4_000);
        assertThat(reason("booking")).isEqualTo(Reason.OUT_OF_BOUNDS);
    }

    private static boolean isPendOf(String name, Message message) {
        return message instanceof ToCollection.Pend pend && pend.header().id().equals(Trio.id(name));
    }

    private void touchManyKeys(String name, Function<Bytes, Part.Touch> touch) {
        trio.submitToA(
                name,
                IntStream.range(1_000, 4_000)
                        .mapToObj(key -> Bytes.of("k" + key))
                        .map(touch)
                        .toArray(Part.Touch[]::new));
    }

    private static Part.Touch pallets(long delta) {
        return new Part.Touch(PALLETS, Part.UNCHECKED, new Action.Add(delta, 0, Long.MAX_VALUE));
    }

    private static Part.Touch fivePalletsAt(long revision) {
        return new Part.Touch(PALLETS, revision, pallets(-5).action());
    }

    private void deleteLaneUnderAnotherCoordinator() {
        trio.submit("close", put(LANE, 1), pallets(1));
        trio.submit("reopen", DELETE_LANE, null);
        trio.shard.elect();
    }

    private Reason reason(String name) {
        return requireNonNull(trio.lookUp(name)).reason();
    }
}
