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
import com.google.protobuf.util.JsonFormat;
import io.landfall.api.Entry;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.UnderWay;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/// The JSON of an [ExportFile]'s keys, and of what was under way.
final class ExportLines {
    /// No key or value has this, since their quotes are escaped.
    private static final String EXPIRY = ",\"ttl\":\"";
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer().omittingInsignificantWhitespace();
    private static final ObjectMapper JSON = new ObjectMapper()
            .addMixIn(UnderWay.class, Kinds.class)
            .registerModule(new SimpleModule()
                    .addSerializer(Part.class, new PartWriter())
                    .addDeserializer(Part.class, new PartReader()));

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
    @JsonSubTypes({
        @JsonSubTypes.Type(name = "group", value = UnderWay.Group.class),
        @JsonSubTypes.Type(name = "staged", value = UnderWay.Staged.class),
        @JsonSubTypes.Type(name = "receipt", value = UnderWay.Receipt.class),
        @JsonSubTypes.Type(name = "begun", value = UnderWay.Begun.class),
        @JsonSubTypes.Type(name = "ended", value = UnderWay.Ended.class),
        @JsonSubTypes.Type(name = "unknown", value = UnderWay.Unknown.class)
    })
    private interface Kinds {}

    private static final class PartWriter extends JsonSerializer<Part> {
        @Override
        public void serialize(Part part, JsonGenerator out, SerializerProvider provider) throws IOException {
            out.writeRawValue(PRINTER.print(part));
        }
    }

    private static final class PartReader extends JsonDeserializer<Part> {
        @Override
        public Part deserialize(JsonParser in, DeserializationContext context) throws IOException {
            Part.Builder part = Part.newBuilder();
            JsonFormat.parser().merge(context.readTree(in).toString(), part);
            return part.build();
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

    static String print(Part part) throws IOException {
        return PRINTER.print(part);
    }

    static ExportedKey key(String line) throws IOException {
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
