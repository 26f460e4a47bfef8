package io.landfall.bench.verify;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.PartOutcome;
import io.landfall.api.ReadResponse;
import io.landfall.api.Reason;
import io.landfall.api.Write;
import io.landfall.bench.traffic.Flight;
import io.landfall.bench.traffic.Line;
import io.landfall.bench.traffic.Op;
import io.landfall.bench.traffic.Values;
import io.landfall.client.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Starts from a truthful history, in which booking "a" took 2 of a stock of 3, and adds one untruth in each test.
class AuditTest {
    private static final Line.Booking CHECKS_STOCK = booking("b", Op.check("stock"), Op.insert("order/b", 20));

    private final Problems problems = new Problems();
    private final Problems unchecked = new Problems();
    private final Claims claims = new Claims("c", 10, problems);
    private final Answers answers = new Answers(Map.of("c", claims), problems, unchecked, true);
    private final KeyTable before = new KeyTable();
    private final List<Change> changes = new ArrayList<>();
    private final Map<String, Entry> keys = new TreeMap<>();

    @BeforeEach
    void bookOnce() {
        keys.put(
                "stock",
                Entry.newBuilder().setKey("stock").setRevision(4).setInt(3).build());
        keys.put(
                "old",
                Entry.newBuilder().setKey("old").setRevision(5).setText("x").build());
        keys.values().forEach(entry -> before.put(Values.hash(entry.getKey()), Stored.of(entry)));
        store("a~2", order("a", "order/a"), stock(1));
        answer(committed("a~2", 11), Op.insert("order/a", 20), take(2));
    }

    @Test
    void rightAnswersPass() {
        assertThat(answer(committed("a~2", 11), Op.insert("order/a", 20), take(2)))
                .isTrue();
        answer(refused("b", Reason.OUT_OF_BOUNDS, "stock"), take(2));
        answer(refused("c", Reason.EXISTS, "old"), Op.insert("old", 5));
        answers.watchRead("c", List.copyOf(keys.keySet()))
                .accept(ReadResponse.newBuilder()
                        .setRevision(11)
                        .addAllEntries(keys.values())
                        .build());
        assertThat(check()).isEmpty();
    }

    @Test
    void catchesACommitThatWasNeverStored() {
        answer(committed("b", 12), take(1));
        assertCaught("a later one was reported");
    }

    @Test
    void catchesALossThatLanded() {
        answer(
                Outcome.of(outcome("b", Kind.LOST)
                        .setReason(Reason.BUSY)
                        .setRetryable(true)
                        .build()),
                take(1));
        store("b", stock(0));
        assertCaught("which no outcome reported");
    }

    @Test
    void aBookingThatLandedAndThenExpiredIsUncheckedAndNotWrong() {
        answers.watch(new Line.Booking(0, "b", List.of(new Line.Part("c", List.of(take(1)))), false))
                .expired();
        store("b", stock(0));
        assertThat(check()).isEmpty();
        assertThat(unchecked.examples()).singleElement().asString().contains("b expired");
    }

    @Test
    void catchesANameThatLandedTwice() {
        store("a~3", stock(0));
        answer(committed("a~3", 12), take(1));
        assertCaught("already landed");
    }

    @Test
    void catchesTwoCommitsAtOneRevision() {
        answer(committed("b", 11), take(1));
        assertCaught("not free");
    }

    @Test
    void catchesALostUpdate() {
        store("b", stock(2));
        answer(committed("b", 12), Op.take(Op.Kind.RMW, "stock", 1));
        assertCaught("is not what was reported");
    }

    @Test
    void catchesAWrongValue() {
        store("b", order("another", "order/b"));
        answer(committed("b", 12), Op.insert("order/b", 20));
        assertCaught("is not what was reported");
    }

    @Test
    void catchesAnInsertOverAnExistingKey() {
        store("b", order("b", "old"));
        answer(committed("b", 12), Op.insert("old", 20));
        assertCaught("which existed");
    }

    @Test
    void catchesOverselling() {
        store("b", stock(-1));
        answer(committed("b", 12), take(2));
        assertCaught("passed its bounds");
    }

    @Test
    void catchesSoldOutWithStockLeft() {
        answer(refused("b", Reason.OUT_OF_BOUNDS, "stock"), take(1));
        assertCaught("but never was");
    }

    @Test
    void catchesSoldOutThatWasTrueOnlyBeforeTheBookingBegan() {
        store("refill", stock(9));
        answer(committed("refill", 12), Op.count(Op.Kind.ADD, "stock", 8));
        answer(refused("b", Reason.OUT_OF_BOUNDS, "stock"), take(2));
        assertCaught("but never was");
    }

    /// The copy that did not decline may have read other values, or none, and its answer may come first.
    @Test
    void ofTwoCopiesOfABookingTheOneThatDeclinedItMustExplainWhy() {
        var booking =
                new Line.Booking(0, "b", List.of(new Line.Part("c", List.of(Op.take(Op.Kind.RMW, "stock", 1)))), false);
        var decliner = answers.watch(booking);
        var resent = answers.watch(booking);
        var declined = outcome("b", Kind.LOST).setReason(Reason.DECLINED);

        boolean isRepeat =
                resent.answered(Outcome.of(declined.clone().setReplay(true).build()));

        assertThat(problems.examples()).isEmpty();
        assertThat(isRepeat).isTrue();
        decliner.answered(Outcome.of(declined.build()));
        assertCaught("not for any of its operations");
    }

    @Test
    void ifBothAreToldThatTheOtherDidItIsJudgedAllTheSame() {
        var booking =
                new Line.Booking(0, "b", List.of(new Line.Part("c", List.of(Op.take(Op.Kind.RMW, "stock", 1)))), false);
        var replay = outcome("b", Kind.LOST).setReason(Reason.DECLINED).setReplay(true);
        List.of(answers.watch(booking), answers.watch(booking))
                .forEach(copy -> copy.answered(Outcome.of(replay.build())));

        answers.judgeDeferred();

        assertCaught("not for any of its operations");
    }

    /// An outcome that was resolved by its ID is never marked as a replay.
    @Test
    void whatALateCopyReadIsNotHeldAgainstTheCopyThatLanded() {
        read(answers.watch(CHECKS_STOCK)).answered(committed("b", 12));
        store("b", order("b", "order/b"));
        refill(13);

        assertThat(resolved(read(answers.watch(CHECKS_STOCK)), committed("b", 12)))
                .isTrue();

        assertThat(check()).isEmpty();
    }

    @Test
    void norIfThatIsStillUnderWayAndTheFirstCopyWasShed() {
        var shed = answers.watch(CHECKS_STOCK);
        var lander = read(answers.watch(CHECKS_STOCK));
        shed.rejected();
        store("b", order("b", "order/b"));
        refill(13);

        resolved(read(answers.watch(CHECKS_STOCK)), committed("b", 12));
        resolved(lander, committed("b", 12));

        assertThat(check()).isEmpty();
    }

    @Test
    void catchesAStaleCheckOfABookingThatWasPending() {
        var only = read(answers.watch(CHECKS_STOCK));
        refill(12);
        store("b", order("b", "order/b"));
        resolved(only, committed("b", 13));
        assertCaught("something else than the key held");
    }

    @Test
    void catchesAStaleCheckOfACopyWhoseTwinWasAnsweredFirst() {
        var lander = read(answers.watch(CHECKS_STOCK));
        var twin = answers.watch(CHECKS_STOCK);
        refill(12);
        store("b", order("b", "order/b"));
        twin.answered(Outcome.of(
                committed("b", 13).answer().toBuilder().setReplay(true).build()));
        lander.answered(committed("b", 13));
        assertCaught("something else than the key held");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchesAStaleCheckOfAPendingCopyWithATwin(boolean twinIsPending) {
        var lander = read(answers.watch(CHECKS_STOCK));
        var twin = read(answers.watch(CHECKS_STOCK));
        refill(12);
        store("b", order("b", "order/b"));
        var _ = twinIsPending ? resolved(twin, committed("b", 13)) : twin.answered(replayed(committed("b", 13)));
        resolved(lander, committed("b", 13));
        assertCaught("something else than the key held");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofPendingTwinsOneReadingMustHaveHeld(boolean isAtomic) {
        var early = read(answers.watch(CHECKS_STOCK));
        refill(12);
        var lander = read(answers.watch(CHECKS_STOCK));
        store("b", order("b", "order/b"));
        store("c", stock(8));
        answer(committed("c", 14), take(1));
        var late = read(answers.watch(CHECKS_STOCK));
        var outcome = Outcome.of(committed("b", isAtomic ? 0 : 13).answer().toBuilder()
                .setWithoutRevisions(isAtomic)
                .build());

        List.of(early, lander, late).forEach(copy -> resolved(copy, outcome));
        answers.judgeDeferred();
        claims.number(_ -> 13, false, unchecked);

        assertThat(check()).isEmpty();
        assertThat(unchecked.count()).isZero();
    }

    @Test
    void anAbsenceHasNoRevisionAndMayBeTheNewerReading() {
        var booking = booking("b", Op.check("old"), Op.insert("order/b", 20));
        var early = read(answers.watch(booking), "old");
        store("c", Write.newBuilder().setKey("old").setDeleted(true).build());
        keys.remove("old");
        answer(committed("c", 12), Op.delete("old"));
        var lander = read(answers.watch(booking), "old");
        store("b", order("b", "order/b"));

        List.of(early, lander).forEach(copy -> resolved(copy, committed("b", 13)));

        assertThat(check()).isEmpty();
        assertThat(unchecked.count()).isZero();
    }

    @Test
    void catchesTwinsOfWhichEachHasAnotherStaleCheck() {
        var booking = booking("b", Op.check("stock"), Op.check("old"), Op.insert("order/b", 20));
        var early = read(answers.watch(booking), "stock", "old");
        refill(12);
        store("b", order("b", "order/b"));
        store("c", order("c", "old"));
        answer(committed("c", 14), Op.put("old", 20));
        var late = read(answers.watch(booking), "stock", "old");

        List.of(early, late).forEach(copy -> resolved(copy, committed("b", 13)));

        assertCaught("the checks of none of its copies");
    }

    @Test
    void atomicTwinsThatDifferInTwoChecksAreUnchecked() {
        var booking = booking("b", Op.check("stock"), Op.check("order/b"), Op.insert("order/b", 20));
        var early = read(answers.watch(booking), "stock", "order/b");
        refill(12);
        store("b", order("b", "order/b"));
        var late = read(answers.watch(booking), "stock", "order/b");
        var atomic = Outcome.of(
                committed("b", 0).answer().toBuilder().setWithoutRevisions(true).build());

        List.of(early, late).forEach(copy -> resolved(copy, atomic));
        answers.judgeDeferred();

        assertThat(unchecked.examples()).singleElement().asString().contains("which copy's checks");
    }

    @Test
    void theChecksOfALandingThatNoCopySentAreUnchecked() {
        store("b", order("b", "order/b"));
        answers.watch(CHECKS_STOCK).answered(replayed(committed("b", 12)));

        assertThat(check()).isEmpty();
        assertThat(unchecked.examples()).singleElement().asString().contains("which copy's checks");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStagedValueThatACopyGaveUpOnIsNotHeldAgainstItsTwinsDecline(boolean bothAreStaged) {
        Op possible = Op.take(Op.Kind.RMW, "stock", 1);
        Op impossible = Op.take(Op.Kind.RMW, "none", 1);
        var misled = answers.watch(booking("b", possible, impossible));
        var decliner = answers.watch(booking("b", possible, impossible));
        var empty = Entry.newBuilder().setInt(0);
        misled.flight()
                .gaveUp(new Flight.Reading(
                        "c", possible, empty.setProvisional(true).build()));
        decliner.flight()
                .gaveUp(new Flight.Reading(
                        "c", impossible, empty.setProvisional(bothAreStaged).build()));
        var declined =
                Outcome.of(outcome("b", Kind.LOST).setReason(Reason.DECLINED).build());

        List.of(misled, decliner).forEach(copy -> resolved(copy, declined));

        assertThat(check()).isEmpty();
        assertThat(unchecked.count()).isEqualTo(bothAreStaged ? 1 : 0);
    }

    @Test
    void catchesALateCopyThatLandedAgain() {
        store("a~3", stock(0));
        resolved(answers.watch(booking("a", take(1))), committed("a~3", 12));
        assertCaught("already landed");
    }

    @Test
    void aRefusalMayDateFromTheFirstOfSeveralCopiesThatOverlap() {
        var shed = answers.watch(booking("b", take(2)));
        var refused = answers.watch(booking("b", take(2)));
        shed.rejected();
        refill(12);

        resolved(answers.watch(booking("b", take(2))), refused("b", Reason.OUT_OF_BOUNDS, "stock"));
        resolved(refused, refused("b", Reason.OUT_OF_BOUNDS, "stock"));

        assertThat(check()).isEmpty();
    }

    @Test
    void butNotFromBeforeIt() {
        refill(12);
        List.of(answers.watch(booking("b", take(2))), answers.watch(booking("b", take(2))))
                .forEach(copy -> copy.answered(refused("b", Reason.OUT_OF_BOUNDS, "stock")));
        assertCaught("but never was");
    }

    @Test
    void aCopyThatWasPendingNeedNotKnowWhyItsTwinDeclined() {
        declinedWhileBothArePending(2, true);
        assertThat(check()).isEmpty();
    }

    @Test
    void butTheTwinsReasonMustHaveBeenTrue() {
        declinedWhileBothArePending(1, true);
        assertCaught("but never was");
    }

    @Test
    void andOneOfThemMustHaveGivenUp() {
        declinedWhileBothArePending(2, false);
        assertCaught("not for any of its operations");
    }

    private void declinedWhileBothArePending(int quantity, boolean secondGivesUp) {
        Op rmw = Op.take(Op.Kind.RMW, "stock", quantity);
        var copies = List.of(answers.watch(booking("b", rmw)), answers.watch(booking("b", rmw)));
        if (secondGivesUp) {
            copies.getLast().flight().gaveUp(new Flight.Reading("c", rmw, requireNonNull(keys.get("stock"))));
        }
        var declined =
                Outcome.of(outcome("b", Kind.LOST).setReason(Reason.DECLINED).build());
        copies.forEach(copy -> resolved(copy, declined));
    }

    @Test
    void catchesARefusedInsertOfANewKey() {
        answer(refused("b", Reason.EXISTS, "order/b"), Op.insert("order/b", 20));
        assertCaught("but it never did");
    }

    @Test
    void catchesAPartialThatLandedWhereItSaysItDidNot() {
        PartOutcome missing = PartOutcome.newBuilder()
                .setCollection("c")
                .setState(PartOutcome.State.NOT_LANDED)
                .build();
        answer(Outcome.of(outcome("b", Kind.PARTIAL).addParts(missing).build()), take(1));
        store("b", stock(0));
        assertCaught("which no outcome reported");
    }

    @Test
    void catchesAStaleRead() {
        answers.watchRead("c", List.of())
                .accept(ReadResponse.newBuilder().setRevision(10).build());
        assertCaught("after 11 had been reported");
    }

    @Test
    void catchesAReadOfAReplacedValue() {
        Entry old = Entry.newBuilder().setKey("stock").setRevision(4).setInt(3).build();
        answers.watchRead("c", List.of("stock"))
                .accept(ReadResponse.newBuilder()
                        .setRevision(11)
                        .addEntries(old)
                        .build());
        assertCaught("which had been replaced");
    }

    @Test
    void catchesAReadOfOtherContentThanWasLoaded() {
        Entry altered =
                Entry.newBuilder().setKey("old").setRevision(5).setText("y").build();
        answers.watchRead("c", List.of("old"))
                .accept(ReadResponse.newBuilder()
                        .setRevision(11)
                        .addEntries(altered)
                        .build());
        assertCaught("was never there");
    }

    @Test
    void catchesAReadThatLeavesOutAKey() {
        answers.watchRead("c", List.of("old"))
                .accept(ReadResponse.newBuilder().setRevision(11).build());
        assertCaught("answered with other keys");
    }

    @Test
    void catchesALoadedValueThatChangedByItself() {
        keys.computeIfPresent(
                "old", (_, entry) -> entry.toBuilder().setText("y").build());
        assertCaught("is not what the changes left");
    }

    @Test
    void aCheckAloneMustHaveHeldAfterItsSubmit() {
        Entry replaced =
                Entry.newBuilder().setKey("stock").setRevision(4).setInt(3).build();
        claims.sawSince(10, List.of(replaced));
        keys.values().forEach(entry -> claims.sawSince(10, List.of(entry)));
        claims.sawSince(11, List.of(replaced));
        assertThat(check()).singleElement().asString().contains("at revision 11, a check passed");
    }

    @Test
    void aChangeOfABookingThatStayedPendingIsNotCalledWrong() {
        answer(Outcome.of(outcome("b~2", Kind.PENDING).build()), take(1));
        answers.takeUnsettled().forEach(answers::leaveUndecided);
        store("b~2", stock(0));
        assertThat(check()).isEmpty();
    }

    @Test
    void catchesAKeyThatDisagreesWithTheChanges() {
        keys.computeIfPresent(
                "order/a", (_, entry) -> entry.toBuilder().setTransaction("a").build());
        assertCaught("is not what the changes left");
    }

    @Test
    void catchesMissingKeys() {
        keys.remove("order/a");
        keys.remove("old");
        assertCaught("2 of its keys are missing");
    }

    @Test
    void afterPruningRightAnswersPassAndOnlyWhatLeftNoEvidenceIsUnchecked() {
        store("b", order("b", "order/b"));
        answer(committed("b", 12), Op.insert("order/b", 20));
        claims.saw(12, requireNonNull(keys.get("order/a")));
        claims.saw(12, requireNonNull(keys.get("stock")));
        for (int revision = 13; revision <= 14; revision++) {
            store("c" + revision, stock(revision - 11));
            answer(committed("c" + revision, revision), Op.count(Op.Kind.ADD, "stock", 1));
        }
        assertThat(checkPrunedThrough(12)).isEmpty();
        // The parts are those at 11 and 13, and the conditions the bound at 11 and the read at 12: all on the stock.
        assertThat(unchecked.examples())
                .singleElement()
                .asString()
                .contains("Of 2 landed parts the effects add up", "and 2 reads");
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 13})
    void afterPruningALostUpdateIsStillCaught(int prunedThrough) {
        store("b", stock(0));
        answer(committed("b", 12), Op.take(Op.Kind.RMW, "stock", 1));
        store("c", stock(0));
        answer(committed("c", 13), Op.take(Op.Kind.RMW, "stock", 1));
        assertThat(checkPrunedThrough(prunedThrough)).anyMatch(found -> found.contains("counters have not moved"));
    }

    @Test
    void afterPruningMissingKeysAndWrongValuesAndReadsAreStillCaught() {
        store("b", order("another", "order/b"));
        answer(committed("b", 12), Op.insert("order/b", 20));
        store("lost", order("lost", "order/lost"));
        claims.saw(12, Entry.newBuilder().setKey("order/b").build());
        keys.remove("order/a");
        keys.remove("old");
        assertThat(String.join("\n", checkPrunedThrough(13)))
                .contains("other bytes", "no outcome reported", "1 of its keys", "its new keys", "read as absent");
    }

    @Test
    void afterPruningAChangeThatRemainsIsCheckedWhereKeysAreOverwritten() {
        store("b", order("b", "old"));
        answer(committed("b", 12), Op.put("old", 21));
        assertThat(checkPrunedThrough(11)).singleElement().asString().contains("is not what was reported");
    }

    private List<String> checkPrunedThrough(long pruned) {
        PrunedReplay replay = new PrunedReplay(claims, before, Totals.less(before), problems, unchecked);
        keys.values().forEach(replay::take);
        replay.keysEnded();
        replay.skipThrough(pruned);
        changes.stream().filter(change -> change.getRevision() > pruned).forEach(replay::follow);
        replay.changesEnded();
        return problems.examples();
    }

    private void assertCaught(String problem) {
        assertThat(check()).anyMatch(found -> found.contains(problem));
    }

    private List<String> check() {
        answers.judgeDeferred();
        Replay replay = new Replay(claims, before, problems);
        changes.forEach(replay::follow);
        replay.changesEnded();
        keys.values().forEach(replay::compare);
        replay.keysEnded();
        return problems.examples();
    }

    private boolean answer(Outcome outcome, Op... ops) {
        String name = outcome.id().replaceAll("~.*", "");
        return answers.watch(new Line.Booking(0, name, List.of(new Line.Part("c", List.of(ops))), false))
                .answered(outcome);
    }

    private static Line.Booking booking(String name, Op... ops) {
        return new Line.Booking(0, name, List.of(new Line.Part("c", List.of(ops))), false);
    }

    /// As if the copy had run, and read the stock as it is now.
    private Witness.Watch read(Witness.Watch copy) {
        return read(copy, "stock");
    }

    private Witness.Watch read(Witness.Watch copy, String... checked) {
        copy.flight()
                .checked(Stream.of(checked)
                        .map(key -> new Flight.Reading(
                                "c",
                                Op.check(key),
                                keys.getOrDefault(
                                        key, Entry.newBuilder().setKey(key).build())))
                        .toList());
        return copy;
    }

    private static Outcome replayed(Outcome outcome) {
        return Outcome.of(outcome.answer().toBuilder().setReplay(true).build());
    }

    private static boolean resolved(Witness.Watch copy, Outcome afterTheRun) {
        copy.answered(Outcome.of(outcome(afterTheRun.id(), Kind.PENDING).build()));
        return copy.answered(afterTheRun);
    }

    private void refill(long revision) {
        store("refill", stock(9));
        answer(committed("refill", revision), Op.count(Op.Kind.ADD, "stock", 8));
    }

    private void store(String transaction, Write... writes) {
        long revision = claims.start + changes.size() + 1;
        changes.add(Change.newBuilder()
                .setRevision(revision)
                .setTransaction(transaction)
                .addAllWrites(List.of(writes))
                .build());
        for (Write write : writes) {
            var entry = Entry.newBuilder()
                    .setKey(write.getKey())
                    .setRevision(revision)
                    .setTransaction(transaction);
            keys.put(
                    write.getKey(),
                    (write.hasInt() ? entry.setInt(write.getInt()) : entry.setBytes(write.getBytes())).build());
        }
    }

    private static Op take(int quantity) {
        return Op.take(Op.Kind.ADD, "stock", quantity);
    }

    private static Write stock(long left) {
        return Write.newBuilder().setKey("stock").setInt(left).build();
    }

    private static Write order(String booking, String key) {
        return Write.newBuilder()
                .setKey(key)
                .setBytes(ByteString.copyFrom(Values.of(booking, key, 20)))
                .build();
    }

    private static Outcome committed(String id, long revision) {
        var part = PartOutcome.newBuilder().setCollection("c").setState(PartOutcome.State.LANDED);
        return Outcome.of(
                outcome(id, Kind.COMMITTED).addParts(part.setRevision(revision)).build());
    }

    private static Outcome refused(String id, Reason reason, String key) {
        var part = PartOutcome.newBuilder().setCollection("c").setReason(reason).setKey(key);
        return Outcome.of(
                outcome(id, Kind.LOST).addParts(part).setReason(reason).build());
    }

    private static io.landfall.api.Outcome.Builder outcome(String id, Kind kind) {
        return io.landfall.api.Outcome.newBuilder().setId(id).setOutcome(kind);
    }
}
