package io.landfall.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.landfall.api.Entry;
import io.landfall.undo.Reversal;
import io.landfall.undo.Verdict;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;

/// Prints what an undo does to each transaction, for people or as one JSON object to a line.
final class UndoReport implements Consumer<Verdict> {
    private static final int MOST_KEYS_SHOWN = 10;
    private static final int MOST_VALUE_CHARS = 60;

    private final boolean json;
    private long undone;
    private long undoneEarlier;
    private long refused;

    UndoReport(boolean json) {
        this.json = json;
    }

    @Override
    public void accept(Verdict verdict) {
        ObjectNode line = JsonNodeFactory.instance.objectNode().put("name", verdict.name());
        switch (verdict) {
            case Verdict.Ready(String name, List<Reversal> reversals) -> {
                undone++;
                print(line.put("state", "READY"), name + ": can be undone", reversals);
            }
            case Verdict.Undone(String name, String id, List<Reversal> reversals) -> {
                undone++;
                print(line.put("state", "UNDONE").put("undo", id), name + ": undone by " + id, reversals);
            }
            case Verdict.UndoneEarlier(String name, String id) -> {
                undoneEarlier++;
                print(
                        line.put("state", "ALREADY_UNDONE").put("undo", id),
                        name + ": already undone by " + id,
                        List.of());
            }
            case Verdict.Refused(String name, String why) -> {
                refused++;
                print(line.put("state", "REFUSED").put("why", why), name + ": refused: " + why, List.of());
            }
        }
    }

    private void print(ObjectNode line, String sentence, List<Reversal> reversals) {
        if (json) {
            ArrayNode writes = line.putArray("writes");
            for (Reversal each : reversals) {
                ObjectNode write = writes.addObject()
                        .put("collection", each.key().collection())
                        .put("key", each.key().key());
                putValue(each.now(), write.putObject("from"));
                putValue(each.after(), write.putObject("to"));
            }
            Listing.print(line.toString());
            return;
        }
        Listing.print(Words.printable(sentence));
        reversals.stream()
                .limit(MOST_KEYS_SHOWN)
                .map(each -> "  " + each.key().collection() + "  " + each.key().key() + "  " + brief(each.now())
                        + " -> " + brief(each.after()))
                .forEach(text -> Listing.print(Words.printable(text)));
        if (reversals.size() > MOST_KEYS_SHOWN) {
            Listing.print("  and " + (reversals.size() - MOST_KEYS_SHOWN) + " more keys, which --json shows");
        }
    }

    private static void putValue(Entry entry, ObjectNode out) {
        switch (entry.getValueCase()) {
            case TEXT -> out.put("text", entry.getText());
            case BYTES ->
                out.put(
                        "bytes",
                        Base64.getEncoder().encodeToString(entry.getBytes().toByteArray()));
            case INT -> out.put("int", Long.toString(entry.getInt()));
            case VALUE_NOT_SET -> out.put("absent", true);
        }
    }

    private static String brief(Entry entry) {
        String words = Words.of(entry.toBuilder().clearExpiry().build());
        return words.codePointCount(0, words.length()) <= MOST_VALUE_CHARS
                ? words
                : words.substring(0, words.offsetByCodePoints(0, MOST_VALUE_CHARS)) + "...";
    }

    boolean anyRefused() {
        return refused > 0;
    }

    String summary(boolean applied) {
        return "%s: %d. Already undone: %d. Refused: %d.%s"
                .formatted(
                        applied ? "Undone" : "Can be undone",
                        undone,
                        undoneEarlier,
                        refused,
                        applied || undone == 0 ? "" : " Nothing has been changed. Add --apply to run this plan.");
    }
}
