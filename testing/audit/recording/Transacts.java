import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.landfall.api.Entry;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Settings;
import io.landfall.client.Tx;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;

/// Calls the Java client's `transact` for `transacts.py`. It reads one plan a line, and prints one line for each:
/// what every run of the function was shown and did, and what the call returned. It judges nothing.
public final class Transacts {
    /// @param byCheck whether to use `check`, which takes no turn, in place of `read`
    record Read(String collection, String key, boolean byCheck) {}

    /// @param verb "put", "put text", "take" or "restock". Each value follows from the total of what was read.
    record Write(String collection, String key, String verb) {}

    /// @param refusal "give up" or "throw", which the function does if the total is a multiple of three, or null
    record Plan(
            long number,
            String name,
            String client,
            long deadlineMillis,
            List<Read> reads,
            String refusal,
            List<Write> writes) {}

    static final class Refused extends RuntimeException {
        Refused(String run) {
            super(run, null, false, false);
        }
    }

    /// One run of a function. Its fields are what is recorded.
    static final class Run {
        public final String id;
        public final double start = System.nanoTime() / 1e9;
        public final List<Map<String, Object>> reads = new ArrayList<>();
        public final Map<String, List<Object>> actions = new HashMap<>();
        public String ending = "failed to read";

        Run(String id) {
            this.id = id;
        }

        void perform(Plan plan, Tx tx) {
            long total = 0;
            for (Read read : plan.reads) {
                Entry entry = read.byCheck ? tx.check(read.collection, read.key) : tx.read(read.collection, read.key);
                reads.add(Map.of("collection", read.collection, "byCheck", read.byCheck, "entry", json(entry)));
                total += entry.getInt() + entry.getText().length();
            }
            ending = plan.refusal != null && total % 3 == 0 ? plan.refusal : "submit";
            switch (ending) {
                case "throw" -> throw new Refused(id);
                case "give up" -> tx.giveUp(id);
                default -> {
                    for (Write write : plan.writes) {
                        write(tx, write, total);
                    }
                    // The commit orders then show which run has landed.
                    for (String collection : List.copyOf(actions.keySet())) {
                        putText(tx, collection, "run/" + plan.name, id);
                    }
                }
            }
        }

        private void write(Tx tx, Write write, long total) {
            long amount = 1 + total % 5;
            switch (write.verb) {
                case "put" -> {
                    long value = (total + 1) % 1000;
                    tx.put(write.collection, write.key, value);
                    note(write.collection, "put", Map.of("key", write.key, "int", Long.toString(value)));
                }
                case "put text" -> putText(tx, write.collection, write.key, id + ".".repeat(99 << amount));
                case "take" -> {
                    tx.add(write.collection, write.key, -amount, 0);
                    note(write.collection, "add", Map.of("key", write.key, "delta", -amount, "min", 0));
                }
                case "restock" -> {
                    tx.add(write.collection, write.key, amount);
                    note(write.collection, "add", Map.of("key", write.key, "delta", amount));
                }
                default -> throw new IllegalArgumentException(write.verb);
            }
        }

        private void putText(Tx tx, String collection, String key, String text) {
            tx.put(collection, key, text);
            note(collection, "put", Map.of("key", key, "text", text));
        }

        private void note(String collection, String verb, Map<String, Object> body) {
            actions.computeIfAbsent(collection, _ -> new ArrayList<>()).add(Map.of(verb, body));
        }
    }

    private static final ObjectMapper JSON = new ObjectMapper();

    public static void main(String[] nodes) throws IOException {
        Settings usual = Settings.defaults();
        Map<String, Landfall> clients = Map.of(
                "usual", Landfall.connect(List.of(nodes), usual),
                "no hold", Landfall.connect(List.of(nodes), usual.withHold(Duration.ZERO)),
                "short hold", Landfall.connect(List.of(nodes), usual.withHold(Duration.ofMillis(50))),
                "impatient", Landfall.connect(List.of(nodes), usual.withWaitOutOverload(false)));
        System.out.println("ready");
        try (var callers = Executors.newVirtualThreadPerTaskExecutor();
                var plans = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
            for (String line; (line = plans.readLine()) != null; ) {
                Plan plan = JSON.readValue(line, Plan.class);
                callers.execute(() -> call(clients.get(plan.client), plan));
            }
        }
        clients.values().forEach(Landfall::close);
    }

    private static void call(Landfall client, Plan plan) {
        List<Run> runs = new ArrayList<>();
        Map<String, Object> report = new HashMap<>(Map.of("number", plan.number, "runs", runs));
        report.put("start", System.nanoTime() / 1e9);
        try {
            var outcome = client.withDeadline(Duration.ofMillis(plan.deadlineMillis)).transact(plan.name, tx -> {
                runs.add(new Run(plan.number + "." + runs.size()));
                runs.getLast().perform(plan, tx);
            });
            report.put("returned", json(outcome.answer()));
        } catch (Refused refused) {
            report.put("rethrew", refused.getMessage());
        } catch (LandfallException error) {
            report.put("error", error.code().name());
        } catch (RuntimeException | Error crash) {
            crash.printStackTrace();
            report.put("error", crash.toString());
        }
        report.put("end", System.nanoTime() / 1e9);
        System.out.println(JSON.<JsonNode>valueToTree(report));
    }

    private static JsonNode json(Message message) {
        try {
            return JSON.readTree(JsonFormat.printer().print(message));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
