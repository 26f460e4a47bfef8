package io.landfall.bench.traffic;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.landfall.bench.traffic.Line.Part;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Reads the lines of docs/reference/trace-format.md token by token, without building a tree for each.
final class TraceParser implements Closeable {
    /// Whichever fields a line has.
    static final class Fields {
        int version;
        String name = "trace";
        List<String> collections = List.of();
        String load = "";
        String key = "";
        boolean isInteger;
        long amount;
        double at = Double.NaN;
        String id = "";
        List<Part> parts = List.of();
        Map<String, List<String>> get = Map.of();
    }

    private final String source;
    private final JsonParser json;

    TraceParser(String source, InputStream in) throws IOException {
        this.source = source;
        // Collections are field names, and there may be too many of them to intern.
        this.json = JsonFactory.builder()
                .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                .build()
                .createParser(in);
    }

    /// Null at the end.
    @Nullable
    Fields next() throws IOException {
        try {
            return json.nextToken() == null ? null : fields();
        } catch (JsonProcessingException e) {
            throw malformed(e.getOriginalMessage());
        }
    }

    private Fields fields() throws IOException {
        Fields line = new Fields();
        expect(JsonToken.START_OBJECT);
        for (String field; (field = nextField()) != null; ) {
            switch (field) {
                case "trace" -> line.version = json.getIntValue();
                case "name" -> line.name = json.getText();
                case "collections" -> line.collections = strings();
                case "load" -> line.load = json.getText();
                case "key" -> line.key = json.getText();
                case "int", "bytes" -> {
                    line.isInteger = field.equals("int");
                    line.amount = json.getLongValue();
                }
                case "at" -> line.at = json.getDoubleValue();
                case "id" -> line.id = json.getText();
                case "parts" -> line.parts = parts();
                case "get" -> line.get = keys();
                default -> json.skipChildren();
            }
        }
        return line;
    }

    private List<Part> parts() throws IOException {
        expect(JsonToken.START_OBJECT);
        List<Part> parts = new ArrayList<>(6);
        for (String collection; (collection = nextField()) != null; ) {
            expect(JsonToken.START_ARRAY);
            List<Op> ops = new ArrayList<>(2);
            while (json.nextToken() != JsonToken.END_ARRAY) {
                ops.add(op());
            }
            if (ops.size() > 1) {
                requireOneWriteForEachKey(ops);
            }
            if (!ops.isEmpty()) {
                parts.add(new Part(collection, ops));
            }
        }
        return parts;
    }

    private void requireOneWriteForEachKey(List<Op> ops) {
        Set<String> written = new HashSet<>();
        for (Op op : ops) {
            if (op.writes() && !written.add(op.key())) {
                throw malformed("a booking writes " + op.key() + " twice");
            }
        }
    }

    private Op op() throws IOException {
        expect(JsonToken.START_OBJECT);
        Op.Kind kind = null;
        String key = null;
        int bytes = 0;
        long delta = 0;
        long min = Long.MIN_VALUE;
        long max = Long.MAX_VALUE;
        for (String field; (field = nextField()) != null; ) {
            switch (json.currentToken() == JsonToken.VALUE_NULL ? "" : field) {
                case "op" -> kind = kind(json.getText());
                case "key" -> key = json.getText();
                case "bytes" -> bytes = json.getIntValue();
                case "delta" -> delta = json.getLongValue();
                case "min" -> min = json.getLongValue();
                case "max" -> max = json.getLongValue();
                default -> json.skipChildren();
            }
        }
        if (kind == null || key == null) {
            throw malformed("an operation needs \"op\" and \"key\"");
        }
        return new Op(kind, key, bytes, delta, min, max);
    }

    private Op.Kind kind(String name) {
        return switch (name) {
            case "put" -> Op.Kind.PUT;
            case "insert" -> Op.Kind.INSERT;
            case "delete" -> Op.Kind.DELETE;
            case "add" -> Op.Kind.ADD;
            case "rmw" -> Op.Kind.RMW;
            case "check" -> Op.Kind.CHECK;
            default -> throw malformed("there is no operation \"" + name + "\"");
        };
    }

    private Map<String, List<String>> keys() throws IOException {
        expect(JsonToken.START_OBJECT);
        Map<String, List<String>> keys = new LinkedHashMap<>();
        for (String collection; (collection = nextField()) != null; ) {
            keys.put(collection, strings());
        }
        return keys;
    }

    private List<String> strings() throws IOException {
        expect(JsonToken.START_ARRAY);
        List<String> strings = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            expect(JsonToken.VALUE_STRING);
            strings.add(json.getText());
        }
        return strings;
    }

    /// Moves on to the next field's value, and returns its name.
    private @Nullable String nextField() throws IOException {
        String field = json.nextFieldName();
        if (field != null) {
            json.nextToken();
        }
        return field;
    }

    private void expect(JsonToken token) throws IOException {
        if (json.currentToken() != token) {
            throw malformed("did not expect " + json.getText());
        }
    }

    IllegalArgumentException malformed(String why) {
        return new IllegalArgumentException(source + ", line "
                + json.currentLocation().getLineNr() + ": " + why + " (see docs/reference/trace-format.md)");
    }

    @Override
    public void close() throws IOException {
        json.close();
    }
}
