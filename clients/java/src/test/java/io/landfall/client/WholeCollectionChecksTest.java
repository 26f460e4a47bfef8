package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Entry;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.ReadResponse;
import io.landfall.api.Reason;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With these checks a function's verdict rests on all of a collection, and not only on the keys that it read. */
@Timeout(60)
class WholeCollectionChecksTest {
    private static final String TAKEN = "taken";

    private final AtomicLong revision = new AtomicLong(7);
    private final AtomicInteger runs = new AtomicInteger();
    private final ScriptedNode node = new ScriptedNode(this::answer);
    private final Landfall landfall =
            Landfall.connect(node.address(), Settings.defaults().withChecks(Settings.Checks.WHOLE_COLLECTION));

    @AfterEach
    void close() {
        landfall.close();
        node.close();
    }

    @Test
    void givingUpAfterAnotherKeyHasChangedRunsAgain() {
        assertCommitsInTheSecondRun(List.of("k"), tx -> tx.giveUp("torn"));
    }

    @Test
    void throwingAfterAReadOfNoKeyRunsAgain() {
        assertCommitsInTheSecondRun(List.of(), tx -> {
            throw new IllegalArgumentException("torn");
        });
    }

    @Test
    void anInsertWhoseKeyMayComeFromAnOldScanRunsAgain() {
        assertCommitsInTheSecondRun(List.of(), tx -> tx.insert("d", TAKEN, 1));
    }

    @Test
    void readingItsOwnWriteDependsOnTheCollectionToo() {
        Outcome outcome = landfall.transact("b", tx -> {
            tx.put("c", "k", 9);
            assertThat(tx.readInt("c", "k")).isEqualTo(9);
            if (runs.incrementAndGet() == 1) {
                revision.incrementAndGet();
                tx.giveUp("torn");
            }
        });

        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void givingUpOnAnUnchangedCollectionDeclines() {
        Outcome outcome = landfall.transact("b", tx -> {
            runs.incrementAndGet();
            tx.read("c", "k");
            tx.giveUp("sold out");
        });

        assertThat(((Outcome.Lost) outcome).reason()).isEqualTo(Reason.DECLINED);
        assertThat(runs).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void expectingAKeyToBeAbsentThatItReadsAsPresentDeclines(boolean readsFirst) {
        Outcome outcome = landfall.transact("b", tx -> {
            runs.incrementAndGet();
            if (readsFirst) {
                tx.read("c", "k");
            }
            tx.expect("c", "k", 0);
            tx.read("c", "k");
            tx.put("c", "other", 1);
        });

        assertThat(outcome.answer().getDeclined().getCause()).isEqualTo(Reason.EXISTS);
        assertThat(runs).hasValue(2);
    }

    /** In the first run a rival writes another key of the collection after the read. */
    private void assertCommitsInTheSecondRun(List<String> keys, Consumer<Tx> endOfFirstRun) {
        Outcome outcome = landfall.transact("b", tx -> {
            tx.read("c", keys);
            if (runs.incrementAndGet() == 1) {
                revision.incrementAndGet();
                endOfFirstRun.accept(tx);
            } else {
                tx.put("c", "k", 9);
            }
        });

        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        assertThat(runs).hasValue(2);
    }

    private Answer.Builder answer(Call call) {
        Answer.Builder answer = Answer.newBuilder();
        if (call.hasRead()) {
            ReadResponse.Builder read = ReadResponse.newBuilder().setRevision(revision.get());
            call.getRead()
                    .getKeysList()
                    .forEach(key ->
                            read.addEntries(Entry.newBuilder().setKey(key).setRevision(3)));
            return answer.setRead(read);
        }
        if (call.hasSubmit()) {
            return answer.setOutcome(judge(call.getSubmit().getPartsList()));
        }
        return answer.setOutcome(
                call.hasDecline()
                        ? loss(Reason.DECLINED)
                                .setRetryable(false)
                                .setDeclined(call.getDecline().getWhy())
                        : loss(Reason.RESOLVED));
    }

    private io.landfall.api.Outcome.Builder judge(List<Part> parts) {
        if (parts.stream().anyMatch(part -> part.getCollection().equals("d"))) {
            return refusal(Reason.EXISTS, "d", TAKEN);
        }
        if (parts.get(0).getChecksList().stream().anyMatch(check -> check.getRevision() == 0)) {
            return refusal(Reason.EXISTS, "c", "k");
        }
        return parts.get(0).hasRevision() && parts.get(0).getRevision() != revision.get()
                ? refusal(Reason.STALE, "c", "")
                : io.landfall.api.Outcome.newBuilder().setOutcome(Kind.COMMITTED);
    }

    private static io.landfall.api.Outcome.Builder refusal(Reason reason, String collection, String key) {
        return loss(reason)
                .addParts(PartOutcome.newBuilder()
                        .setCollection(collection)
                        .setKey(key)
                        .setReason(reason));
    }

    private static io.landfall.api.Outcome.Builder loss(Reason reason) {
        return io.landfall.api.Outcome.newBuilder()
                .setOutcome(Kind.LOST)
                .setReason(reason)
                .setRetryable(true);
    }
}
