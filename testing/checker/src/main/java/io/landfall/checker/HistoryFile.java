package io.landfall.checker;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;

/// A history as JSON Lines. The form is in docs/verification.md.
public final class HistoryFile {
    private static final int LINES_AT_ONCE = 20_000;
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer().omittingInsignificantWhitespace();
    private static final JsonFormat.Parser PARSER = JsonFormat.parser();

    private HistoryFile() {}

    public static void write(History history, Path file) throws IOException {
        try (var out = Files.newBufferedWriter(file)) {
            var header = new JsonObject();
            header.addProperty("only_crashes", history.conditions().onlyCrashes());
            header.addProperty("true_clocks", history.conditions().trueClocks());
            header.addProperty("retention", history.conditions().retention());
            header.addProperty("first_version", history.conditions().firstVersion());
            header.addProperty("full_disks", history.conditions().fullDisks());
            header.addProperty("healed", history.healedNanos());
            out.append(header.toString()).append('\n');
            for (History.Note note : history.notes()) {
                var line = new JsonObject();
                line.addProperty("at", note.nanos());
                line.addProperty("note", note.text());
                out.append(line.toString()).append('\n');
            }
            var batches = history.operations().stream().gather(Gatherers.windowFixed(LINES_AT_ONCE));
            for (List<Operation> batch : batches.toList()) {
                for (String line :
                        batch.parallelStream().map(HistoryFile::print).toList()) {
                    out.append(line).append('\n');
                }
            }
        }
    }

    /// @throws IllegalArgumentException if the file is not a history
    public static History read(Path file) throws IOException {
        try (var in = Files.newBufferedReader(file)) {
            History.Builder history = parseHeader(String.valueOf(in.readLine()));
            in.lines()
                    .filter(line -> !line.isBlank())
                    .gather(Gatherers.windowFixed(LINES_AT_ONCE))
                    .forEach(batch ->
                            batch.parallelStream().map(HistoryFile::parse).forEachOrdered(line -> line.addTo(history)));
            return history.build();
        }
    }

    private interface Line {
        void addTo(History.Builder history);
    }

    private static String print(Operation operation) {
        try {
            Answer answer = operation.answer();
            return "{\"node\":" + operation.node()
                    + ",\"start\":" + operation.startNanos()
                    + ",\"end\":" + operation.endNanos()
                    + ",\"call\":" + PRINTER.print(operation.call())
                    + (answer == null ? "" : ",\"answer\":" + PRINTER.print(answer))
                    + "}";
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static History.Builder parseHeader(String text) {
        try {
            JsonObject header = JsonParser.parseString(text).getAsJsonObject();
            var history = History.builder(new Conditions(
                    header.get("only_crashes").getAsBoolean(),
                    header.get("true_clocks").getAsBoolean(),
                    header.has("retention") && header.get("retention").getAsBoolean(),
                    header.has("first_version") ? header.get("first_version").getAsInt() : Conditions.NEWEST,
                    header.has("full_disks") && header.get("full_disks").getAsBoolean()));
            history.healed(header.get("healed").getAsLong());
            return history;
        } catch (RuntimeException e) {
            throw malformed("The first line must give only_crashes, true_clocks and healed", text, e);
        }
    }

    private static Line parse(String text) {
        try {
            JsonObject line = JsonParser.parseString(text).getAsJsonObject();
            if (line.has("note")) {
                long nanos = line.get("at").getAsLong();
                String note = line.get("note").getAsString();
                return history -> history.note(nanos, note);
            }
            var call = Call.newBuilder();
            PARSER.merge(line.get("call").toString(), call);
            var answer = Answer.newBuilder();
            if (line.has("answer")) {
                PARSER.merge(line.get("answer").toString(), answer);
            }
            var operation = new Operation(
                    line.get("node").getAsInt(),
                    line.get("start").getAsLong(),
                    line.get("end").getAsLong(),
                    call.build(),
                    line.has("answer") ? answer.build() : null);
            return history -> history.add(operation);
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            throw malformed("This line is neither an operation nor a note", text, e);
        }
    }

    private static IllegalArgumentException malformed(String problem, String line, Exception cause) {
        return new IllegalArgumentException(problem + ": " + line.substring(0, Math.min(200, line.length())), cause);
    }
}
