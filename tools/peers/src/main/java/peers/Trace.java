package peers;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.GZIPInputStream;

/** A parsed trace (see docs/reference/trace-format.md). */
record Trace(List<String> collections, Map<Key, byte[]> loads, List<Request> requests) {

    record Key(String collection, String name) {
        String path() {
            return collection + "/" + name;
        }

        /** The default makes numbered keys of numbered collections collide by the dozen. */
        @Override
        public int hashCode() {
            return collection.hashCode() * 0x9E3779B9 + name.hashCode();
        }
    }

    enum Op { PUT, INSERT, DELETE, ADD, RMW, CHECK }

    record Action(Op op, Key key, int bytes, long delta, long min, long max) {
        /** Neither etcd's key-value API nor Ignite's has a bounded add, so they run add as rmw. */
        boolean isCounter() {
            return op == Op.ADD || op == Op.RMW;
        }

        boolean needsRead() {
            return isCounter() || op == Op.CHECK;
        }

        boolean refuses(byte[] current) {
            if (!isCounter()) {
                return op == Op.INSERT && current != null;
            }
            long next = decode(current) + delta;
            return next < min || next > max;
        }

        byte[] newValue(byte[] current) {
            return isCounter() ? encode(decode(current) + delta) : randomBytes(bytes);
        }
    }

    sealed interface Request {
        long atNanos();
    }

    record Get(long atNanos, List<Key> keys) implements Request {}

    /** The witness is a key that the booking inserts: it stops a resend, and settles an unknown outcome. */
    record Booking(long atNanos, List<Action> actions, Key witness) implements Request {}

    static Trace read(Path file) throws IOException {
        try (InputStream raw = Files.newInputStream(file);
                var lines = new BufferedReader(new InputStreamReader(
                        file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw, StandardCharsets.UTF_8))) {
            JsonObject header = JsonParser.parseString(lines.readLine()).getAsJsonObject();
            var collections = header.getAsJsonArray("collections").asList().stream().map(JsonElement::getAsString);
            var trace = new Trace(collections.toList(), new LinkedHashMap<>(), new ArrayList<>());
            lines.lines().forEach(line -> trace.add(JsonParser.parseString(line).getAsJsonObject()));
            return trace;
        }
    }

    private void add(JsonObject line) {
        if (line.has("load")) {
            loads.put(new Key(line.get("load").getAsString(), line.get("key").getAsString()),
                    line.has("int") ? encode(number(line, "int")) : randomBytes(Math.toIntExact(number(line, "bytes"))));
            return;
        }
        long at = Math.round(line.get("at").getAsDouble() * 1e9);
        requests.add(line.has("get") ? get(at, line) : booking(at, line));
    }

    private static Get get(long at, JsonObject line) {
        List<Key> keys = new ArrayList<>();
        line.getAsJsonObject("get").asMap().forEach((collection, names) ->
                names.getAsJsonArray().forEach(name -> keys.add(new Key(collection, name.getAsString()))));
        return new Get(at, keys);
    }

    private static Booking booking(long at, JsonObject line) {
        List<Action> actions = new ArrayList<>();
        line.getAsJsonObject("parts").asMap().forEach((collection, part) ->
                part.getAsJsonArray().forEach(action -> actions.add(action(collection, action.getAsJsonObject()))));
        Key witness = actions.stream().filter(a -> a.op == Op.INSERT).map(Action::key).findFirst().orElse(null);
        if (witness == null) {
            witness = new Key(actions.get(0).key.collection, "booking/" + line.get("id").getAsString());
            actions.add(new Action(Op.INSERT, witness, 1, 0, 0, 0));
        }
        return new Booking(at, actions, witness);
    }

    private static Action action(String collection, JsonObject json) {
        Op op = Op.valueOf(json.get("op").getAsString().toUpperCase(Locale.ROOT));
        Set<String> fields = switch (op) {
            case PUT, INSERT -> Set.of("op", "key", "bytes");
            case ADD, RMW -> Set.of("op", "key", "delta", "min", "max");
            case DELETE, CHECK -> Set.of("op", "key");
        };
        json.entrySet().removeIf(field -> field.getValue().isJsonNull());
        if (!fields.containsAll(json.keySet())) {
            throw new IllegalArgumentException(json + " has a field that its operation does not take");
        }
        return new Action(op, new Key(collection, json.get("key").getAsString()),
                fields.contains("bytes") ? Math.toIntExact(number(json, "bytes")) : 0,
                fields.contains("delta") ? number(json, "delta") : 0,
                json.has("min") ? number(json, "min") : Long.MIN_VALUE,
                json.has("max") ? number(json, "max") : Long.MAX_VALUE);
    }

    private static long number(JsonObject json, String field) {
        try {
            return json.get(field).getAsBigDecimal().longValueExact();
        } catch (RuntimeException e) {
            throw new IllegalArgumentException(json + " needs a whole number as \"" + field + "\"", e);
        }
    }

    static byte[] encode(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }

    static long decode(byte[] value) {
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    private static byte[] randomBytes(int size) {
        byte[] value = new byte[size];
        ThreadLocalRandom.current().nextBytes(value);
        return value;
    }
}
