package io.landfall.client;

import static io.landfall.client.ScriptedNode.failure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status.Code;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.ReadResponse;
import io.landfall.api.Reason;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No name is declined, and no error is passed on, because a rival came between a plain read and the function's end. */
@Timeout(60)
class ChecksByHandTest {
    private static final String WHOLE_COLLECTION = "";

    private final Map<String, Long> revisions = new ConcurrentHashMap<>(Map.of("k", 7L, "l", 3L, WHOLE_COLLECTION, 7L));
    private final ScriptedNode node = new ScriptedNode(this::answer);
    private final Landfall landfall = Landfall.connect(node.address());
    private final AtomicInteger runs = new AtomicInteger();

    @AfterEach
    void close() {
        landfall.close();
        node.close();
    }

    @Test
    void givingUpOnAKeyThatHasChangedRunsAgain() {
        assertCommitsInRun(2, tx -> {
            tx.expect("c", "k", revision("k")).expect("c", "l", revision("l"));
            inFirstRun("k", () -> tx.giveUp("torn"));
        });
    }

    @Test
    void givingUpOnAKeyThatIsNoLongerAbsentRunsAgain() {
        assertCommitsInRun(2, tx -> {
            tx.expect("c", "new", revision("new"));
            inFirstRun("new", () -> tx.giveUp("torn"));
        });
    }

    @Test
    void throwingOnACollectionThatHasChangedRunsAgain() {
        assertCommitsInRun(2, tx -> {
            tx.expectCollection("c", revision(WHOLE_COLLECTION));
            inFirstRun(WHOLE_COLLECTION, () -> {
                throw new IllegalArgumentException("torn");
            });
        });
    }

    @Test
    void aCheckThatALaterReadContradictsRunsAgain() {
        assertCommitsInRun(2, tx -> {
            tx.expect("c", "k", revision("k"));
            inFirstRun("k", () -> {});
            tx.read("c", "k");
        });
    }

    @Test
    void aKeyThatComesAndGoesIsNotTakenForAnInsert() {
        assertCommitsInRun(5, tx -> {
            revisions.remove("lock");
            tx.expect("c", "lock", revision("lock")).put("c", "k", 1);
            if (runs.get() < 5) {
                revisions.put("lock", 10L + runs.get());
            }
        });
    }

    @Test
    void givingUpOnChecksThatHoldDeclines() {
        Outcome.Lost loss = (Outcome.Lost) transact(tx -> {
            tx.expect("c", "k", 7).insert("c", "l", 1);
            tx.giveUp("sold out");
        });
        assertThat(loss.gaveUp()).isTrue();
        assertThat(runs).hasValue(1);
    }

    @Test
    void aFixedRevisionThatAReadContradictsDeclines() {
        Outcome.Lost loss = (Outcome.Lost) transact(tx -> {
            tx.read("c", "k");
            tx.expect("c", "k", 5);
        });
        assertThat(loss.retryable()).isFalse();
        assertThat(runs).hasValue(2);
    }

    @Test
    void onlyAKeyThatWasWantedAbsentIsSaidToExist() {
        for (long revision : new long[] {0, 5}) {
            Outcome.Lost loss = (Outcome.Lost) transact(tx -> {
                tx.read("c", "k");
                tx.expect("c", "k", revision);
            });
            assertThat(loss.reason()).isEqualTo(revision == 0 ? Reason.EXISTS : Reason.STALE);
        }
    }

    @Test
    void givingUpOnAFixedRevisionThatIsStaleEndsSoonAndDeclinesNothing() {
        for (long revision : new long[] {0, 5}) {
            runs.set(0);
            Outcome.Lost loss = (Outcome.Lost) transact(tx -> {
                tx.expect("c", "k", revision);
                tx.giveUp("sold out");
            });
            assertThat(loss.reason()).isEqualTo(Reason.STALE);
            assertThat(loss.retryable()).isTrue();
            assertThat(runs).hasValue(2);
        }
        assertThat(node.calls).noneMatch(Call::hasDecline);
    }

    /**
     * See "A true "sold out" can stay BUSY" among the known issues. The client gets the same answers as in {@link
     * #givingUpOnAKeyThatComesAndGoesRunsAgain}, so it goes on for as long as the key changes.
     */
    @Test
    void knownIssueAFixedCheckOfAbsenceRunsForAsLongAsItsKeyChanges() {
        Outcome outcome = transact(tx -> {
            tx.expect("c", "k", 0);
            revisions.put("k", 10L + Math.min(runs.get(), 12));
            tx.giveUp("sold out");
        });

        assertThat(outcome).isInstanceOf(Outcome.Lost.class);
        assertThat(node.calls).noneMatch(Call::hasDecline);
        assertThatThrownBy(() -> assertThat(runs).hasValueLessThan(12)).isInstanceOf(AssertionError.class);
    }

    @Test
    void givingUpOnAKeyThatComesAndGoesRunsAgain() {
        assertCommitsInRun(13, tx -> {
            revisions.remove("k");
            tx.expect("c", "k", revision("k"));
            if (runs.get() <= 12) {
                revisions.put("k", 10L + runs.get());
                tx.giveUp("torn");
            }
        });
    }

    @Test
    void aWriteOnAFixedRevisionThatIsStaleEndsSoonAndSaysWhy() {
        Outcome.Lost loss = (Outcome.Lost) transact(tx -> tx.expect("c", "k", 5).put("c", "k", 9));
        assertThat(loss.reason()).isEqualTo(Reason.STALE);
        assertThat(runs).hasValue(2);
    }

    @Test
    void soDoesOneOnACollectionThatWasToBeUntouched() {
        Outcome.Lost loss =
                (Outcome.Lost) transact(tx -> tx.expectCollection("c", 0).put("c", "k", 9));
        assertThat(loss.reason()).isEqualTo(Reason.STALE);
        assertThat(runs).hasValue(2);
    }

    /** The read adds no check of the key then, so only the node can find the one by hand stale. */
    @Test
    void soDoesOneOnAKeyThatWasReadWithAWholeCollectionsCheck() {
        revisions.remove(WHOLE_COLLECTION);
        Settings whole = Settings.defaults().withChecks(Settings.Checks.WHOLE_COLLECTION);
        try (Landfall naive = Landfall.connect(node.address(), whole)) {
            Outcome.Lost loss = (Outcome.Lost) naive.transact("b", tx -> {
                runs.incrementAndGet();
                tx.read("c", "k");
                tx.expect("c", "k", 5).put("c", "k", 9);
            });
            assertThat(runs).hasValue(2);
            assertThat(loss.reason()).isEqualTo(Reason.STALE);
        }
    }

    @Test
    void aWriteOnARevisionThatIsReadAnewGoesOn() {
        assertCommitsInRun(4, tx -> {
            tx.expect("c", "k", revision("k")).put("c", "k", 9);
            if (runs.get() < 4) {
                revisions.put("k", 10L + runs.get());
            }
        });
    }

    @Test
    void throwingOnFixedRevisionsThatAreStaleEndsSoon() {
        assertThatThrownBy(() -> transact(tx -> {
                    tx.expect("c", "k", 5).expect("c", "l", 1);
                    throw new IllegalArgumentException("changed since you looked");
                }))
                .hasMessage("changed since you looked");
        assertThat(runs).hasValue(3);
    }

    private void assertCommitsInRun(int run, Consumer<Tx> function) {
        assertThat(transact(function)).isInstanceOf(Outcome.Committed.class);
        assertThat(runs).hasValue(run);
    }

    private Outcome transact(Consumer<Tx> function) {
        return landfall.transact("b", tx -> {
            runs.incrementAndGet();
            function.accept(tx);
        });
    }

    /** A rival writes the key, and then the function goes on like this. */
    private void inFirstRun(String key, Runnable then) {
        if (runs.get() == 1) {
            revisions.put(key, 8L);
            then.run();
        }
    }

    private long revision(String key) {
        return revisions.getOrDefault(key, 0L);
    }

    private Answer.Builder answer(Call call) {
        Answer.Builder answer = Answer.newBuilder();
        switch (call.getRequestCase()) {
            case READ -> {
                String key = call.getRead().getKeys(0);
                answer.setRead(ReadResponse.newBuilder()
                        .addEntries(Entry.newBuilder().setKey(key).setRevision(revision(key))));
            }
            case SUBMIT -> answer.setOutcome(judge(call.getSubmit().getParts(0)));
            case RESOLVE -> answer.setOutcome(loss(Reason.RESOLVED));
            case DECLINE ->
                answer.setOutcome(loss(Reason.DECLINED)
                        .setRetryable(false)
                        .setDeclined(call.getDecline().getWhy()));
            default -> answer = failure(Code.NOT_FOUND);
        }
        return answer;
    }

    private io.landfall.api.Outcome.Builder judge(Part part) {
        if (part.hasRevision() && part.getRevision() != revision(WHOLE_COLLECTION)) {
            return refusal(Reason.STALE, WHOLE_COLLECTION);
        }
        for (Check check : part.getChecksList()) {
            if (check.getRevision() != revision(check.getKey())) {
                return refusal(check.getRevision() == 0 ? Reason.EXISTS : Reason.STALE, check.getKey());
            }
        }
        return io.landfall.api.Outcome.newBuilder().setOutcome(Kind.COMMITTED);
    }

    private static io.landfall.api.Outcome.Builder refusal(Reason reason, String key) {
        return loss(reason)
                .addParts(
                        PartOutcome.newBuilder().setCollection("c").setKey(key).setReason(reason));
    }

    private static io.landfall.api.Outcome.Builder loss(Reason reason) {
        return io.landfall.api.Outcome.newBuilder()
                .setOutcome(Kind.LOST)
                .setReason(reason)
                .setRetryable(true);
    }
}
