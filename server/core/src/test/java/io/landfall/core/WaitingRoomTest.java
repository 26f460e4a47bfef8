package io.landfall.core;

import static io.landfall.core.model.WantedKey.Use.ADD;
import static io.landfall.core.model.WantedKey.Use.CHECK;
import static io.landfall.core.model.WantedKey.Use.PUT;
import static io.landfall.core.model.WantedKey.Use.REWRITE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.ToGateway.RoomAnswer;
import io.landfall.core.message.ToGateway.RoomAnswer.Verdict;
import io.landfall.core.message.ToLedger;
import io.landfall.core.message.ToLedger.PassUsed.Progress;
import io.landfall.core.model.WantedKey;
import io.landfall.core.model.WantedKey.Use;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Callers are numbered, and keys are letters. Each step lets a tenth of a second pass, and a pass lasts for 10 s.
class WaitingRoomTest {
    private final Leaders leaders = new Leaders(0);
    private final Map<Integer, RoomAnswer> answers = new HashMap<>();
    private final Map<Integer, Integer> visits = new HashMap<>();
    private int leaseMillis = 10_000;
    private int waitMillis = 600_000;
    private long sinceMicros = 1_000;
    private boolean isRetry;

    @Test
    void aWaiterKeepsNobodyFromItsOtherKeysAndGoesOnceAllAreFree() {
        enter(1, REWRITE, "a");
        enter(2, REWRITE, "ab");
        enter(3, REWRITE, "b");
        assertThat(passed()).containsExactly(1, 3);

        tell(1, Progress.COMMITTED);
        assertThat(passed()).containsExactly(1, 3);
        tell(3, Progress.SUBMITTED);
        assertThat(passed()).containsExactly(1, 2, 3);
    }

    @Test
    void aCallerThatClaimsToBeOlderGoesNoSoonerAndEachPassIsYoungerThanTheLast() {
        enter(1, REWRITE, "a");
        enter(2, REWRITE, "a");
        sinceMicros = 1;
        enter(3, REWRITE, "a");
        tell(1, Progress.SUBMITTED);
        assertThat(passed()).containsExactly(1, 2);

        tell(2, Progress.SUBMITTED);
        assertThat(IntStream.of(1, 2, 3).mapToLong(caller -> answer(caller).sinceMicros()))
                .containsExactly(1_000L, 1_001L, 1_002L);
        assertThat(answer(2).keys()).as("the keys that others wait for").containsExactly(0);
        assertThat(answer(3).keys()).isEmpty();
    }

    @Test
    void checksShareWithChecksAddsWithAddsAndPutsOnlyTheirOneContendedKey() {
        enter(1, CHECK, "a");
        enter(2, CHECK, "a");
        enter(3, ADD, "a");
        enter(4, ADD, "b");
        enter(5, ADD, "b");
        enter(6, PUT, "cd");
        enter(7, PUT, "ce");
        enter(8, PUT, "cd");

        assertThat(passed()).containsExactly(1, 2, 4, 5, 6, 7);
    }

    /// One of its keys is always taken when the other comes free.
    @Test
    void aWaiterOfTwoKeysIsNotPassedForEver() {
        enter(1, REWRITE, "a");
        enter(2, REWRITE, "b");
        enter(0, REWRITE, "ab");
        for (int caller = 3; caller < 10 && !answers.containsKey(0); caller++) {
            enter(caller, REWRITE, caller % 2 == 1 ? "a" : "b", 0);
            tell(caller - 2, Progress.COMMITTED);
        }

        assertThat(passed()).contains(0);
    }

    @Test
    void norIsAWriterByChecksThatOverlap() {
        enter(1, CHECK, "a");
        enter(0, REWRITE, "a");
        for (int caller = 2; caller < 10 && !answers.containsKey(0); caller++) {
            enter(caller, CHECK, "a");
            tell(caller - 1, Progress.COMMITTED);
        }

        assertThat(passed()).contains(0);
    }

    @Test
    void aRetryFollowsNobodyWhoseOutcomeIsOpen() {
        enter(1, REWRITE, "a");
        isRetry = true;
        enter(2, REWRITE, "a");
        tell(1, Progress.SUBMITTED);
        assertThat(passed()).containsExactly(1);

        tell(1, Progress.COMMITTED);
        assertThat(passed()).containsExactly(1, 2);
    }

    @Test
    void nobodyFollowsThoseWhoFollowedALoss() {
        List<String> chain = List.of("a", "ab", "bc");
        for (int caller = 0; caller < chain.size(); caller++) {
            enter(caller, REWRITE, chain.get(caller));
            tell(caller, Progress.SUBMITTED, 50);
        }
        tell(0, Progress.LEFT, 50);
        enter(3, REWRITE, "c");
        assertThat(passed()).containsExactly(0, 1, 2);

        tell(2, Progress.LEFT, 50);
        assertThat(passed()).contains(3);
    }

    /// It would not end if each key's chain were walked anew.
    @Test
    void passesToManyKeysCanFollowEachOther() {
        String keys = IntStream.range(0, 2_000).mapToObj(Character::toString).collect(Collectors.joining());
        for (int caller = 0; caller < 4; caller++) {
            enter(caller, REWRITE, keys, 0);
            tell(caller, Progress.SUBMITTED, 50);
        }

        assertThat(passed()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aGiveUpWakesItsWholeLineButEachCallerOnlyTwiceAndAllKeepTheirPlaces() {
        for (int giver = 1; giver <= 3; giver++) {
            enter(giver, REWRITE, "a");
            for (int caller : giver == 1 ? List.of(10, 11, 12) : List.of(12, 11, 10)) {
                enter(caller, REWRITE, "a");
            }
            tell(giver, Progress.GAVE_UP);
            if (giver < 3) {
                assertThat(List.of(answer(10), answer(11), answer(12))).containsOnly(RoomAnswer.LOOK_AGAIN);
            }
        }

        assertThat(passed()).containsExactly(1, 2, 3, 10);
        assertThat(answers).doesNotContainKeys(11, 12);
    }

    @Test
    void aPassThatIsNotUsedRunsOut() {
        leaseMillis = 350;
        enter(1, REWRITE, "a");
        enter(2, REWRITE, "a");
        assertThat(passed()).containsExactly(1);

        leaders.pass(300);
        assertThat(passed()).containsExactly(1, 2);
    }

    @Test
    void aWaiterBehindASlowRunComesBackButOneBehindUnusedPassesGoesWithout() {
        leaseMillis = 2_000;
        enter(1, REWRITE, "a");
        enter(2, REWRITE, "a");
        waitMillis = 1_500;
        enter(3, REWRITE, "a");
        leaders.pass(1_500);
        assertThat(answer(3).verdict()).isEqualTo(Verdict.NOT_YET);

        enter(3, REWRITE, "a");
        leaders.pass(1_500);
        assertThat(answer(3)).isEqualTo(RoomAnswer.GO_WITHOUT);
    }

    @Test
    void aCopyOfAVisitGetsTheSamePassAndALateOneGetsNone() {
        enter(1, REWRITE, "a");
        visits.clear();
        enter(1, REWRITE, "a");
        assertThat(passed()).containsExactly(1);

        tell(1, Progress.COMMITTED);
        visits.clear();
        enter(1, REWRITE, "a");
        enter(2, REWRITE, "aa");
        assertThat(passed()).containsExactly(2);
    }

    private void enter(int caller, Use use, String keys) {
        enter(caller, use, keys, 50);
    }

    private void enter(int caller, Use use, String keys, int moreMillis) {
        answers.remove(caller);
        List<WantedKey> wanted =
                keys.chars().mapToObj(key -> new WantedKey(1, key, use)).toList();
        int visit = visits.merge(caller, 1, Integer::sum);
        leaders.call(
                caller, // Each is another tenant, and is not penalized for the passes that others waste.
                Leaders.LEDGER,
                new ToLedger.EnterRoom(caller, visit, sinceMicros, isRetry, wanted, leaseMillis, 600_000, waitMillis),
                answer -> answers.put(caller, (RoomAnswer) answer));
        leaders.pass(50 + moreMillis);
    }

    private void tell(int caller, Progress progress) {
        tell(caller, progress, 100);
    }

    private void tell(int caller, Progress progress, int millis) {
        leaders.call(Leaders.LEDGER, new ToLedger.PassUsed(caller, visits.getOrDefault(caller, 0), progress), _ -> {});
        leaders.pass(millis);
    }

    private RoomAnswer answer(int caller) {
        return requireNonNull(answers.get(caller));
    }

    private List<Integer> passed() {
        return answers.keySet().stream()
                .filter(caller -> answer(caller).verdict() == Verdict.PASS)
                .sorted()
                .toList();
    }
}
