package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.landfall.api.Action;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ExpiryAdd;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.PartOutcome;
import io.landfall.api.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random functions, judged by what their calls returned: once every hold has lapsed, only what was sold is missing. */
class ReservationsTest {
    private static final Map<String, Long> HELD = Map.of("h0", 2L, "h1", 3L, "h2", 5L);
    private static final List<String> KEYS = List.of("h0", "h1", "h2", "new0", "new1", "a");
    private static final List<String> COUNTERS = List.of("a", "b", "text");
    private static final Duration TTL = Duration.ofMinutes(1);

    /** A function holds it while it makes its calls, so that they are all open at once. */
    private final Object answering = new Object();

    private final ScriptedNode node = new ScriptedNode(this::answer);
    private final Landfall landfall = Landfall.connect(node.address());
    private final Random random = new Random(1);
    private final AtomicLong expected = new AtomicLong();

    @AfterEach
    void close() {
        landfall.close();
        node.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"confirm release", "reserve", "redo", "extend", "reserve redo confirm release extend"})
    void eachAmountIsKeptOrGivenBackOnce(String verbs) {
        for (int run = 0; run < 200; run++) {
            Outcome outcome = landfall.async()
                    .transact(
                            "b",
                            tx -> sideBySide(tx, List.of(verbs.split(" ")))
                                    .thenRun(() -> assertThat(changeAfterEveryLapse(tx.build("b")))
                                            .isEqualTo(expected.get())))
                    .join();

            assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        }
    }

    @Test
    void anExtensionWithoutItsAddIsToldWhatToWrite() {
        landfall.transact("b", tx -> {
            String text = tx.read("c", "h0").getText();
            Transaction before = tx.build("b");
            assertThatThrownBy(() -> tx.put("c", "h0", text, Expiry.after(TTL)))
                    .hasMessageContaining(".add(\"c\", \"a\", 2)");
            assertThat(tx.build("b")).isEqualTo(before);
        });
    }

    @Test
    void onlyTheWritesThatAreMeantToCancelAnExpirySaySo() {
        landfall.transact("b", tx -> {
            tx.confirm("c", "h0");
            tx.put("c", "h0", "sold");
            tx.release("c", "h1");
            tx.deleteRange("c", Range.prefix("h1"));
            tx.deleteRange("c", Range.prefix("x")).cancelExpiry("c", Range.prefix("x"));
            tx.delete("c", "h2").add("c", "sum", 1).cancelExpiry("c", "sum");
            assertThatThrownBy(() -> tx.cancelExpiry("c", "unwritten")).hasMessageContaining("Only a write");
            assertThatThrownBy(() -> tx.cancelExpiry("c", Range.prefix("y"))).hasMessageContaining("Only a write");

            var part = tx.build("b").getParts(0);
            assertThat(part.getReplacedList())
                    .filteredOn(replaced -> replaced.getActions(0).getDelete().getCancelExpiry())
                    .map(replaced -> replaced.getKey())
                    .containsExactly("h0", "h1");
            assertThat(part.getActionsList())
                    .filteredOn(action -> action.toString().contains("cancel_expiry"))
                    .map(action -> action.getAdd().getKey())
                    .containsExactly("sum");
            assertThat(part.getDeleteRangesList())
                    .map(range -> range.getCancelExpiry())
                    .containsExactly(false, true);
        });
    }

    @Test
    void textAloneCreditsNoCounter() {
        assertNeedsItsAdd(new Draft(), "h1");
        landfall.transact("b", tx -> {
            tx.read("c", "h0");
            assertNeedsItsAdd(tx, "h0");
            assertNeedsItsAdd(tx, "h1");
        });
    }

    @Test
    @SuppressWarnings("NullAway")
    void anInsertThatThrowsNeitherChecksNorGivesUp() {
        landfall.transact("b", tx -> {
            tx.put("c", "h0", tx.read("c", "h0").getText());
            Transaction before = tx.build("b");
            assertThatThrownBy(() -> tx.insert("c", "h0", 1)).hasMessageContaining("already writes");
            assertThatThrownBy(() -> tx.insert("c", "new", (String) null)).isInstanceOf(NullPointerException.class);
            assertThat(tx.build("b")).isEqualTo(before);
        });

        assertThat(node.calls).anyMatch(Call::hasSubmit).noneMatch(Call::hasDecline);
    }

    @Test
    void theNodeIsToldWhatWasReadUnderAnAddThatALaterWriteReplaces() {
        landfall.transact("b", tx -> {
            tx.add("c", "unread", 5, 0, 5).add("c", "read", 5, 0, 5).add("c", "h0", 5, 0, 5);
            tx.read("c", "read");
            assertThatThrownBy(() -> tx.read("c", "h0")).hasMessageContaining("integer");
            List.of("unread", "read", "h0").forEach(key -> tx.put("c", key, 1));

            assertThat(tx.readInt("c", "read")).isEqualTo(1);
            assertThat(tx.build("b").getParts(0).getReplacedList())
                    .map(each -> each.getActions(0).getAdd().getMax() + " " + each.hasRead())
                    .containsExactly("5 false", "5 true", "5 false");
        });
    }

    private static void assertNeedsItsAdd(Draft draft, String key) {
        String text = "reserved 3 of a";
        assertThatThrownBy(() -> draft.put("c", key, text, Expiry.after(TTL))).hasMessageContaining("nothing back");
        assertThatThrownBy(() -> draft.insert("c", key, text, Expiry.after(TTL)))
                .hasMessageContaining("nothing back");
        draft.put("c", key, text, Expiry.after(TTL).add("d", "a", 3));
        assertThat(lastAdds(draft)).containsExactly("d/a+3");
    }

    private static List<String> lastAdds(Draft draft) {
        List<Action> actions = draft.build("b").getParts(0).getActionsList();
        return actions.get(actions.size() - 1).getPut().getOnExpiryList().stream()
                .map(add -> add.getCollection() + "/" + add.getKey() + "+" + add.getDelta())
                .toList();
    }

    private CompletableFuture<Void> sideBySide(AsyncTx tx, List<String> verbs) {
        tx.put("c", "text", "no counter");
        expected.set(changeAfterEveryLapse(tx.build("b")));
        List<CompletableFuture<?>> steps = new ArrayList<>();
        synchronized (answering) {
            for (int i = 0; i < 8; i++) {
                steps.add(step(tx, pick(verbs), pick(KEYS), pick(COUNTERS)).exceptionally(error -> {
                    assertThat(error).hasMessageFindingMatch("a does not hold a reservation|already writes a\\.");
                    return null;
                }));
            }
        }
        return CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<?> step(AsyncTx tx, String verb, String key, String counter) {
        return switch (verb) {
            case "reserve" ->
                CompletableFuture.completedFuture(
                        attempt(tx, () -> tx.reserve("c", key.replace("h", "other"), counter, 7, TTL), 0));
            case "redo" -> {
                PartOutcome.Builder missing = PartOutcome.newBuilder().setCollection("c");
                COUNTERS.stream()
                        .filter(other -> !other.equals(counter))
                        .forEach(other -> missing.addActionsBuilder()
                                .getAddBuilder()
                                .setKey(other)
                                .setDelta(-11));
                yield CompletableFuture.completedFuture(attempt(tx, () -> tx.redo(missing.build()), -22));
            }
            case "confirm" -> tx.confirm("c", key).thenAccept(sold -> expected.addAndGet(-sold));
            case "release" -> tx.release("c", key);
            default -> tx.read("c", key).thenApply(entry -> entry.hasText() && extend(tx, key));
        };
    }

    /** Takes the text as it is now, since another step may have ended the reservation. */
    private boolean extend(AsyncTx tx, String key) {
        synchronized (tx) {
            String text = tx.known("c", key).getText();
            Reservation held = Reservation.parse(text);
            return held != null
                    && (attempt(tx, () -> tx.put("c", key, text, Expiry.after(TTL)), 0)
                            || attempt(
                                    tx,
                                    () -> tx.put(
                                            "c", key, text, Expiry.after(TTL).add("c", held.counter(), held.amount())),
                                    0));
        }
    }

    private String pick(List<String> items) {
        return items.get(random.nextInt(items.size()));
    }

    /** The draft's own lock keeps other steps from writing between the two looks. */
    private boolean attempt(AsyncTx tx, Runnable write, long change) {
        synchronized (tx) {
            Transaction before = tx.build("b");
            try {
                write.run();
                expected.addAndGet(change);
                return true;
            } catch (IllegalStateException | IllegalArgumentException refused) {
                assertThat(tx.build("b")).isEqualTo(before);
                return false;
            }
        }
    }

    private static long changeAfterEveryLapse(Transaction transaction) {
        Map<String, Long> adds = new HashMap<>(HELD);
        for (Action action : transaction.getParts(0).getActionsList()) {
            String key = action.getAdd().getKey()
                    + action.getPut().getKey()
                    + action.getDelete().getKey();
            long onExpiry = action.getPut().getOnExpiryList().stream()
                    .mapToLong(ExpiryAdd::getDelta)
                    .sum();
            adds.put(key, action.getAdd().getDelta() + onExpiry);
        }
        return adds.values().stream().mapToLong(Long::longValue).sum();
    }

    private Answer.Builder answer(Call call) {
        Answer.Builder answer = Answer.newBuilder();
        if (call.hasLookup()) {
            return ScriptedNode.failure(Status.Code.NOT_FOUND);
        }
        if (!call.hasRead()) {
            return answer.setOutcome(io.landfall.api.Outcome.newBuilder().setOutcome(Kind.COMMITTED));
        }
        synchronized (answering) {
            String key = call.getRead().getKeys(0);
            var entry = answer.getReadBuilder().addEntriesBuilder().setKey(key);
            if (HELD.containsKey(key)) {
                entry.setRevision(1).setText("reserved " + HELD.get(key) + " of a");
            }
            return answer;
        }
    }
}
