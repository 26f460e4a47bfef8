package io.landfall.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/// Prints items as they come: as a table for people, or as one JSON object to a line.
///
/// A table is printed a page at a time, and its columns only ever widen, so that it needs little memory.
final class Listing<T extends Message> implements AutoCloseable {
    private static final int PAGE_ROWS = 1000;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final boolean json;
    private final Function<T, List<List<String>>> rowsOf;
    private final int[] widths;
    private final List<List<String>> unprinted = new ArrayList<>();

    Listing(boolean json, List<String> headings, Function<T, List<List<String>>> rowsOf) {
        this.json = json;
        this.rowsOf = rowsOf;
        widths = new int[headings.size()];
        if (!json) {
            unprinted.add(headings);
        }
    }

    void add(T item) {
        if (json) {
            printJson(item);
        } else if (unprinted.addAll(rowsOf.apply(item)) && unprinted.size() >= PAGE_ROWS) {
            flush();
        }
    }

    /// For a stream, whose next item may be long in coming.
    void addNow(T item) {
        add(item);
        flush();
    }

    @Override
    public void close() {
        flush();
    }

    private void flush() {
        unprinted.replaceAll(row -> row.stream().map(Words::printable).toList());
        for (List<String> row : unprinted) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        for (List<String> row : unprinted) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < row.size(); column++) {
                line.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            print(line.toString().stripTrailing());
        }
        unprinted.clear();
    }

    /// Protobuf's printer escapes apostrophes and the like, so its output is written out again.
    static void printJson(Message message) {
        printJson(Map.of(), message);
    }

    /// @param first fields to put before those of the messages
    static void printJson(Map<String, String> first, Message... messages) {
        try {
            ObjectNode line = JSON.createObjectNode();
            first.forEach(line::put);
            for (Message message : messages) {
                line.setAll((ObjectNode) JSON.readTree(JsonFormat.printer().print(message)));
            }
            print(line.toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// A stream would otherwise go on for ever after `| head`.
    static void print(String line) {
        System.out.println(line);
        if (System.out.checkError()) {
            throw new IllegalStateException("the output was closed");
        }
    }
}
