package io.landfall.client;

import static io.landfall.client.ScriptedNode.failure;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.grpc.Status.Code;
import io.landfall.api.Action;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Part;
import io.landfall.api.ReadRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the table of cases that the Node.js client must pass too. The table says what its fields mean. */
class RetryCasesTest {
    private record Case(
            String promise,
            String name,
            long deadlineMillis,
            long patienceMillis,
            List<String> function,
            List<JsonArray> calls,
            String result,
            int runs) {
        static Case of(JsonObject row) {
            return new Case(
                    row.get("promise").getAsString(),
                    row.has("name") ? row.get("name").getAsString() : "b",
                    row.has("deadlineMillis") ? row.get("deadlineMillis").getAsLong() : 60_000,
                    row.has("patienceMillis") ? row.get("patienceMillis").getAsLong() : 2_000,
                    items(row, "function").map(JsonElement::getAsString).toList(),
                    items(row, "calls").map(JsonElement::getAsJsonArray).toList(),
                    row.get("result").getAsString(),
                    row.get("runs").getAsInt());
        }
    }

    private static final class OwnError extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @TestFactory
    Stream<DynamicTest> theTable() throws IOException {
        JsonElement table = JsonParser.parseString(Files.readString(Path.of("../retry-cases.json")));
        return items(table.getAsJsonObject(), "cases")
                .map(row -> Case.of(row.getAsJsonObject()))
                .map(each -> dynamicTest(each.promise, () -> run(each)));
    }

    private static Stream<JsonElement> items(JsonObject object, String field) {
        return StreamSupport.stream(object.getAsJsonArray(field).spliterator(), false);
    }

    private static void run(Case each) {
        List<String> calls = new CopyOnWriteArrayList<>();
        AtomicInteger runs = new AtomicInteger();
        try (ScriptedNode node = new ScriptedNode(call -> answer(each, call, calls));
                Landfall landfall = Landfall.connect(
                        node.address(), Settings.defaults().withPatience(Duration.ofMillis(each.patienceMillis)))) {
            var outcome = landfall.async()
                    .withDeadline(Duration.ofMillis(each.deadlineMillis))
                    .transact(each.name, tx -> {
                        runs.incrementAndGet();
                        CompletableFuture<?> done = completedFuture(null);
                        for (String step : each.function) {
                            done = done.thenCompose(unused -> step(tx, step.split("[ /]")));
                        }
                        return done;
                    });
            String result = describe(outcome);

            assertThat(calls)
                    .as(each.promise)
                    .isEqualTo(each.calls.stream()
                            .map(call -> call.get(0).getAsString())
                            .toList());
            assertThat(result).as(each.promise).isEqualTo(each.result);
            assertThat(runs).as(each.promise).hasValue(each.runs);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static CompletableFuture<?> step(AsyncTx tx, String... words) {
        switch (words[0]) {
            case "give-up" -> tx.giveUp("sold out");
            case "add" -> tx.add(words[1], words[2], 1);
            case "insert" -> tx.insert(words[1], words[2], 1);
            case "delete" -> tx.delete(words[1], words[2]);
            case "forget" -> tx.read(words[1], words[2]);
            default -> {
                return tx.readInt(words[1], words[2]).thenAccept(value -> {
                    if (words[0].equals("increment")) {
                        tx.put(words[1], words[2], value + 1);
                    } else if (words[0].equals("give-up-if-zero") && value == 0) {
                        tx.giveUp("sold out");
                    } else if (words[0].equals("throw-if-zero") && value == 0) {
                        throw new OwnError();
                    }
                });
            }
        }
        return completedFuture(null);
    }

    private static Answer.Builder answer(Case each, Call call, List<String> calls) {
        if (call.getRead().getCollection().equals("silent")) {
            return failure(Code.UNAVAILABLE);
        }
        calls.add(describe(call));
        if (calls.size() > each.calls.size()) {
            return failure(Code.INVALID_ARGUMENT);
        }
        try {
            Answer.Builder answer = Answer.newBuilder();
            JsonFormat.parser().merge(each.calls.get(calls.size() - 1).get(1).toString(), answer);
            return answer;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(each.promise, e);
        }
    }

    private static String describe(Call call) {
        ReadRequest read = call.getRead();
        return switch (call.getRequestCase()) {
            case READ ->
                "read " + read.getCollection() + "/" + read.getKeys(0) + (read.hasTurn() ? " turn" : "")
                        + (read.getTentative() ? " tentative" : "");
            case SUBMIT ->
                "submit "
                        + call.getSubmit()
                                .getId()
                                .replaceFirst("(/check)-\\p{XDigit}{16}$", "$1")
                                .replaceFirst("(-7abc)-(?!8d9e-0f1a2b3c4d5e)[89ab][0-9a-f]{3}-[0-9a-f]{12}$", "$1")
                        + " " + describe(call.getSubmit().getPartsList());
            case LOOKUP -> "lookup " + call.getLookup().getId();
            case RESOLVE -> "resolve " + call.getResolve().getId();
            case DECLINE ->
                (call.getDecline().getUnlessFinal() ? "decline " : "decline even if final ")
                        + call.getDecline().getName() + ": "
                        + call.getDecline().getWhy().getNote();
            default -> call.toString();
        };
    }

    private static String describe(List<Part> parts) {
        List<String> words = new ArrayList<>();
        for (Part part : parts) {
            String prefix = part.getCollection() + "/";
            part.getChecksList().forEach(check -> words.add(prefix + check.getKey() + "@" + check.getRevision()));
            part.getActionsList().forEach(action -> words.add(prefix + describe(action)));
        }
        return String.join(" ", words.stream().sorted().toList());
    }

    private static String describe(Action action) {
        return switch (action.getKindCase()) {
            case PUT -> action.getPut().getKey() + "=" + action.getPut().getInt();
            case ADD -> action.getAdd().getKey() + "+" + action.getAdd().getDelta();
            default -> action.getDelete().getKey() + "-";
        };
    }

    private static String describe(CompletableFuture<Outcome> result) {
        try {
            Outcome outcome = result.join();
            return outcome.answer().getOutcome() + " " + outcome.id()
                    + (outcome instanceof Outcome.Lost loss ? " " + loss.reason() : "");
        } catch (CompletionException e) {
            if (e.getCause() instanceof LandfallException refusal) {
                return "throws " + refusal.code();
            }
            if (e.getCause() instanceof IllegalStateException misuse) {
                return String.valueOf(misuse.getMessage()).contains("cannot insert")
                        ? "throws on the insert"
                        : "throws a misuse";
            }
            return e.getCause() instanceof OwnError ? "throws its own error" : e.toString();
        }
    }
}
