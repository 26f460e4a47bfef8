package io.landfall.cli;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.landfall.api.BackupCatalog;
import io.landfall.api.Entry;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.HeldBlock;
import io.landfall.server.process.UnderWay;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/// The JSON of an [ExportFile]'s keys and pages, and of what was under way.
final class ExportLines {
    /// No key or value has this, since their quotes are escaped.
    private static final String EXPIRY = ",\"ttl\":\"";
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer().omittingInsignificantWhitespace();
    private static final ObjectMapper JSON = new ObjectMapper()
            .addMixIn(UnderWay.class, Kinds.class)
            .registerModule(new SimpleModule()
                    .addSerializer(Message.class, new MessageWriter())
                    .addDeserializer(Part.class, new MessageReader<>(Part.class, Part.getDefaultInstance()))
                    .addDeserializer(
                            BackupCatalog.class,
                            new MessageReader<>(BackupCatalog.class, BackupCatalog.getDefaultInstance())));

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
    @JsonSubTypes({
        @JsonSubTypes.Type(name = "group", value = UnderWay.Group.class),
        @JsonSubTypes.Type(name = "log", value = UnderWay.Log.class),
        @JsonSubTypes.Type(name = "restore", value = UnderWay.Restore.class),
        @JsonSubTypes.Type(name = "dropped", value = UnderWay.Dropped.class),
        @JsonSubTypes.Type(name = "target", value = UnderWay.Target.class),
        @JsonSubTypes.Type(name = "staged", value = UnderWay.Staged.class),
        @JsonSubTypes.Type(name = "convoy", value = UnderWay.Convoy.class),
        @JsonSubTypes.Type(name = "counter", value = UnderWay.Counter.class),
        @JsonSubTypes.Type(name = "standing", value = UnderWay.Standing.class),
        @JsonSubTypes.Type(name = "forgotten", value = UnderWay.Forgotten.class),
        @JsonSubTypes.Type(name = "binding", value = UnderWay.Binding.class),
        @JsonSubTypes.Type(name = "horizon", value = UnderWay.Horizon.class),
        @JsonSubTypes.Type(name = "directory", value = UnderWay.Directory.class),
        @JsonSubTypes.Type(name = "receipt", value = UnderWay.Receipt.class),
        @JsonSubTypes.Type(name = "begun", value = UnderWay.Begun.class),
        @JsonSubTypes.Type(name = "ended", value = UnderWay.Ended.class),
        @JsonSubTypes.Type(name = "unknown", value = UnderWay.Unknown.class)
    })
    private interface Kinds {}

    private static final class MessageWriter extends JsonSerializer<Message> {
        @Override
        public void serialize(Message message, JsonGenerator out, SerializerProvider provider) throws IOException {
            out.writeRawValue(PRINTER.print(message));
        }
    }

    private static final class MessageReader<M extends Message> extends JsonDeserializer<M> {
        private final Class<M> type;
        private final M empty;

        MessageReader(Class<M> type, M empty) {
            this.type = type;
            this.empty = empty;
        }

        @Override
        public M deserialize(JsonParser in, DeserializationContext context) throws IOException {
            Message.Builder message = empty.toBuilder();
            JsonFormat.parser().merge(context.readTree(in).toString(), message);
            return type.cast(message.build());
        }
    }

    private ExportLines() {}

    /// The fields of its entry, and then those of its expiry.
    static String of(ExportedKey key) {
        try {
            String entry = PRINTER.print(key.entry());
            return key.expiry().hasTtl()
                    ? entry.substring(0, entry.length() - 1) + ","
                            + PRINTER.print(key.expiry()).substring(1)
                    : entry;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String of(List<UnderWay> facts) throws IOException {
        return JSON.writeValueAsString(facts.toArray(UnderWay[]::new));
    }

    static String print(Message message) throws IOException {
        return PRINTER.print(message);
    }

    static String of(byte[] records, int group) {
        return JSON.createObjectNode()
                .put("group", group)
                .put("records", records)
                .toString();
    }

    static String of(HeldBlock held) throws IOException {
        ObjectNode line = JSON.createObjectNode()
                .put("held", held.block())
                .put("group", held.group())
                .put("revision", held.revision())
                .putRawValue("underWay", new RawValue(of(held.underWay())));
        held.written().forEach(line.putArray("written")::add);
        held.keys().stream().map(ExportLines::of).forEach(line.putArray("keys")::add);
        held.pages().forEach(line.putArray("records")::add);
        return line.toString();
    }

    private static HeldBlock heldBlock(JsonNode line) throws IOException {
        List<ExportedKey> keys = new ArrayList<>();
        for (JsonNode key : line.path("keys")) {
            keys.add(key(key.asText()));
        }
        List<byte[]> pages = new ArrayList<>();
        for (JsonNode page : line.path("records")) {
            pages.add(page.binaryValue());
        }
        return new HeldBlock(
                line.path("group").asInt(),
                line.path("held").asLong(),
                line.path("revision").asLong(),
                underWay(line.path("underWay")),
                line.path("written").valueStream().map(JsonNode::asText).toList(),
                keys,
                pages);
    }

    /// Passes a line between the first and the last to the visitor of its kind.
    static void read(String line, Consumer<ExportedKey> keys, ObjIntConsumer<byte[]> pages, Consumer<HeldBlock> held)
            throws IOException {
        if (line.startsWith("{\"held\":")) {
            held.accept(heldBlock(JSON.readTree(line)));
            return;
        }
        if (!line.startsWith("{\"group\":")) {
            keys.accept(key(line));
            return;
        }
        JsonNode page = JSON.readTree(line);
        if (!page.path("records").isTextual()) {
            throw new IOException("a page has no records");
        }
        pages.accept(page.path("records").binaryValue(), page.path("group").asInt());
    }

    private static ExportedKey key(String line) throws IOException {
        Entry.Builder entry = Entry.newBuilder();
        Put.Builder expiry = Put.newBuilder();
        int expiryAt = line.indexOf(EXPIRY);
        JsonFormat.parser().merge(expiryAt < 0 ? line : line.substring(0, expiryAt) + "}", entry);
        if (expiryAt >= 0) {
            JsonFormat.parser().merge("{" + line.substring(expiryAt + 1), expiry);
        }
        return new ExportedKey(entry.build(), expiry.build());
    }

    static List<UnderWay> underWay(JsonNode facts) throws IOException {
        return facts.isMissingNode()
                ? List.of()
                : JSON.readerForListOf(UnderWay.class).readValue(facts);
    }
}
