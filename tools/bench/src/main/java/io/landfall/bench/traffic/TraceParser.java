package io.landfall.bench.traffic;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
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
///
/// A field that it does not know is a note, and is skipped, except in an operation: only there are fields optional, so
/// that a misspelt one would change the meaning.
final class TraceParser implements Closeable {
    /// Whichever fields a line has.
    static final class Fields {
        long version;
        String name = "trace";
        List<String> collections = List.of();
        String load = "";

        @Nullable
        String key;

        /// How many of "int" and "bytes" it has.
        int values;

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
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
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
            switch (json.currentToken() == JsonToken.VALUE_NULL ? "" : field) {
                case "trace" -> line.version = integer(field);
                case "name" -> line.name = text(field);
                case "collections" -> line.collections = strings();
                case "load" -> line.load = text(field);
                case "key" -> line.key = text(field);
                case "int", "bytes" -> {
                    line.isInteger = field.equals("int");
                    line.amount = line.isInteger ? integer(field) : size();
                    line.values++;
                }
                case "at" -> line.at = seconds();
                case "id" -> line.id = text(field);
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
        int bytes = -1;
        boolean hasDelta = false;
        long delta = 0;
        long min = Long.MIN_VALUE;
        long max = Long.MAX_VALUE;
        for (String field; (field = nextField()) != null; ) {
            if (json.currentToken() == JsonToken.VALUE_NULL) {
                continue;
            }
            switch (field) {
                case "op" -> kind = kind(text(field));
                case "key" -> key = text(field);
                case "bytes" -> bytes = size();
                case "delta" -> {
                    delta = integer(field);
                    hasDelta = true;
                }
                case "min" -> min = integer(field);
                case "max" -> max = integer(field);
                default -> throw malformed("an operation has no field \"" + field + "\"");
            }
        }
        if (kind == null || key == null) {
            throw malformed("an operation needs \"op\" and \"key\"");
        }
        Op op = new Op(kind, key, Math.max(0, bytes), delta, min, max);
        boolean counts = kind == Op.Kind.ADD || kind == Op.Kind.RMW;
        if (hasDelta != counts || (op.isBounded() && !counts)) {
            throw malformed("add and rmw need \"delta\", and only they take that, \"min\" or \"max\"");
        }
        if ((bytes >= 0) != (kind == Op.Kind.PUT || kind == Op.Kind.INSERT)) {
            throw malformed("put and insert need \"bytes\", and only they take it");
        }
        return op;
    }

    /// Takes 2.0 and 1e3 too, as tools that hold every number as a float write them.
    private long integer(String field) throws IOException {
        try {
            if (json.currentToken().isNumeric()) {
                return json.currentToken() == JsonToken.VALUE_NUMBER_INT
                        ? json.getLongValue()
                        : json.getDecimalValue().longValueExact();
            }
        } catch (ArithmeticException _) {
            // It is refused below.
        }
        throw malformed("\"" + field + "\" must be a whole number of 64 bits, and is " + json.getText());
    }

    private int size() throws IOException {
        long bytes = integer("bytes");
        if (bytes < 0 || bytes > Integer.MAX_VALUE) {
            throw malformed("a value cannot have " + bytes + " bytes");
        }
        return (int) bytes;
    }

    private double seconds() throws IOException {
        double at = json.currentToken().isNumeric() ? json.getDoubleValue() : -1;
        if (at < 0 || !Double.isFinite(at)) {
            throw malformed("\"at\" must be the seconds from the start, and is " + json.getText());
        }
        return at;
    }

    /// A whole number stands for its digits.
    private String text(String field) throws IOException {
        if (json.currentToken() != JsonToken.VALUE_STRING && json.currentToken() != JsonToken.VALUE_NUMBER_INT) {
            throw malformed("\"" + field + "\" must be a string, and is " + json.getText());
        }
        return json.getText();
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
