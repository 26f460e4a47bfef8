package io.landfall.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.common.base.Ascii;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Duration;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.landfall.server.common.ApiException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/// Protobuf's standard JSON mapping, read strictly and in one pass.
///
/// Protobuf's own parser guesses: it accepts broken JSON, keeps the last of two fields with one name, takes `["a"]` for
/// a
/// string, and expands `1e99999999` digit by digit.
public final class Json {
    private static final JsonFactory STRICT = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final JsonFactory PLAIN = new JsonFactory();
    private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,20}");
    private static final Pattern SECONDS = Pattern.compile("-?[0-9]{1,11}(\\.[0-9]{1,9})?s");

    /// The only fields in which a null is taken for absent. JavaScript writes NaN as null, so in any other it could
    /// switch off a bound, a check or an expiry that the caller meant to give.
    private static final Set<String> NULLABLE = Set.of("note", "page_token");

    private interface ScalarParser {
        Object apply(String text) throws ParseException;
    }

    private Json() {}

    static byte[] print(Message message) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator plain = PLAIN.createGenerator(bytes)) {
            JsonPrinter.print(message, plain);
            plain.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /// An empty body sets nothing.
    public static void merge(byte[] body, Message.Builder into) {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(body))
                    .toString();
            merge(text.startsWith("\uFEFF") ? text.substring(1) : text, into);
        } catch (CharacterCodingException _) {
            throw ApiException.invalid("the body must be JSON in UTF-8");
        }
    }

    /// Sets fields from the parameters of a path or a query. Commas divide a list.
    static void merge(Iterable<Map.Entry<String, String>> parameters, Message.Builder into) {
        if (!parameters.iterator().hasNext()) {
            return;
        }
        ByteArrayOutputStream object = new ByteArrayOutputStream();
        try (JsonGenerator json = STRICT.createGenerator(object)) {
            json.writeStartObject();
            for (Map.Entry<String, String> parameter : parameters) {
                if (field(into.getDescriptorForType(), parameter.getKey()).isRepeated()) {
                    String[] items = parameter.getValue().split(",", -1);
                    json.writeFieldName(parameter.getKey());
                    json.writeArray(items, 0, items.length);
                } else {
                    json.writeStringField(parameter.getKey(), parameter.getValue());
                }
            }
        } catch (IOException _) {
            throw ApiException.invalid("the path and the query must be percent-encoded UTF-8");
        }
        merge(object.toByteArray(), into);
    }

    private static void merge(String text, Message.Builder into) {
        try (JsonParser json = STRICT.createParser(text)) {
            if (json.nextToken() == null) {
                return;
            }
            readObject(json, into);
            require(json, json.nextToken() == null, "one JSON object, with nothing after it");
        } catch (JsonProcessingException e) {
            String problem = e.getOriginalMessage().split(" \\(start marker|: enable `", 2)[0];
            var at = e.getLocation();
            throw ApiException.invalid("malformed JSON%s: %s"
                    .formatted(
                            at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr(),
                            brief(problem)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Message.Builder readObject(JsonParser json, Message.Builder into) throws IOException {
        require(json, json.isExpectedStartObjectToken(), "a JSON object");
        while (json.nextToken() != JsonToken.END_OBJECT) {
            FieldDescriptor field = field(into.getDescriptorForType(), json.currentName());
            if (json.nextToken() == JsonToken.VALUE_NULL) {
                require(json, NULLABLE.contains(field.getName()), "given a value or left out, and not null");
                continue;
            }
            if (field.isRepeated()) {
                require(json, json.isExpectedStartArrayToken(), "an array");
                require(json, into.getRepeatedFieldCount(field) == 0, "given only once");
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    into.addRepeatedField(field, readValue(json, field, into));
                }
            } else {
                Object value = readValue(json, field, into);
                require(json, !into.hasField(field), "given only once");
                OneofDescriptor choice = field.getRealContainingOneof();
                if (choice != null && into.hasOneof(choice)) {
                    throw notValid(
                            json,
                            "given without \""
                                    + into.getOneofFieldDescriptor(choice).getJsonName() + '"');
                }
                into.setField(field, value);
            }
        }
        return into;
    }

    private static FieldDescriptor field(Descriptor type, String name) {
        for (FieldDescriptor field : type.getFields()) {
            if (name.equals(field.getJsonName()) || name.equals(field.getName())) {
                return field;
            }
        }
        throw ApiException.invalid("%s has no field \"%s\": its fields are %s"
                .formatted(
                        type.getName(),
                        brief(name),
                        type.getFields().stream()
                                .map(FieldDescriptor::getJsonName)
                                .toList()));
    }

    private static Object readValue(JsonParser json, FieldDescriptor field, Message.Builder parent) throws IOException {
        boolean string = json.currentToken() == JsonToken.VALUE_STRING;
        String text = json.getText();
        return switch (field.getType()) {
            case MESSAGE, GROUP ->
                field.getMessageType().equals(Duration.getDescriptor())
                        ? convert(
                                json,
                                SECONDS.matcher(text).matches(),
                                Durations::parse,
                                "a time in seconds, like \"5s\" or \"0.25s\"")
                        : field.getMessageType().equals(Timestamp.getDescriptor())
                                ? convert(json, string, Timestamps::parse, "a time like \"2026-03-01T09:30:00Z\"")
                                : readObject(json, parent.newBuilderForField(field))
                                        .build();
            case STRING -> convert(json, string && isUnicode(text), same -> same, "a string of Unicode text");
            case BYTES -> convert(json, string, Json::fromBase64, "a string in base64");
            case INT32, SINT32, SFIXED32 -> integer(json, Integer::parseInt, "of 32 bits");
            case UINT32, FIXED32 -> integer(json, Integer::parseUnsignedInt, "of 32 bits, and not negative");
            case INT64, SINT64, SFIXED64 -> integer(json, Long::parseLong, "of 64 bits");
            case UINT64, FIXED64 -> integer(json, Long::parseUnsignedLong, "of 64 bits, and not negative");
            case BOOL -> convert(json, text.equals("true") || text.equals("false"), Boolean::valueOf, "true or false");
            case FLOAT -> convert(json, true, Float::valueOf, "a number");
            case DOUBLE -> convert(json, true, Double::valueOf, "a number");
            case ENUM ->
                field.getEnumType().findValueByName(text) != null
                        ? field.getEnumType().findValueByName(text)
                        : convert(
                                json,
                                INTEGER.matcher(text).matches(),
                                number -> field.getEnumType()
                                        .findValueByNumberCreatingIfUnknown(Integer.parseInt(number)),
                                "one of its names, or a number");
        };
    }

    private static Object integer(JsonParser json, ScalarParser parser, String range) throws IOException {
        require(json, INTEGER.matcher(json.getText()).matches(), "a whole number");
        return convert(json, true, parser, "a whole number " + range);
    }

    private static Object convert(JsonParser json, boolean isWellFormed, ScalarParser parser, String expected)
            throws IOException {
        require(json, isWellFormed, expected);
        try {
            return parser.apply(json.getText());
        } catch (IllegalArgumentException | ParseException _) {
            throw notValid(json, expected);
        }
    }

    /// The mapping allows both alphabets.
    private static ByteString fromBase64(String text) {
        return UnsafeByteOperations.unsafeWrap(
                BaseEncoding.base64().decode(text.replace('-', '+').replace('_', '/')));
    }

    /// Half a surrogate pair would be stored as a question mark.
    private static boolean isUnicode(String text) {
        for (int at = 0, point; at < text.length(); at += Character.charCount(point)) {
            point = text.codePointAt(at);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                return false;
            }
        }
        return true;
    }

    private static void require(JsonParser json, boolean met, String expected) {
        if (!met) {
            throw ApiException.invalid(mustBe(json, expected));
        }
    }

    /// For a value that has the right form.
    private static ApiException notValid(JsonParser json, String expected) {
        return ApiException.invalid("the request is not valid: " + mustBe(json, expected));
    }

    private static String mustBe(JsonParser json, String expected) {
        String path = json.getParsingContext().pathAsPointer().toString();
        return (path.isEmpty() ? "the body" : brief(path)) + " must be " + expected;
    }

    private static String brief(String text) {
        return Ascii.truncate(text, 200, "...");
    }
}
