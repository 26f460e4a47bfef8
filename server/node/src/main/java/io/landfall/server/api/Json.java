package io.landfall.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Duration;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.landfall.api.Add;
import io.landfall.server.common.ApiException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;

/// Protobuf's standard JSON mapping, behind a strict check of the input.
///
/// Its own parser guesses: it accepts broken JSON, keeps the last of two fields with one name, takes `["a"]` for a
/// string, and expands `1e99999999` digit by digit.
public final class Json {
    private static final JsonFactory STRICT = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,20}");
    private static final Pattern SECONDS = Pattern.compile("-?[0-9]{1,11}(\\.[0-9]{1,9})?s");

    private static final FieldDescriptor DELTA = Add.getDescriptor().findFieldByNumber(Add.DELTA_FIELD_NUMBER);

    private Json() {}

    /// Protobuf's printer escapes apostrophes and the like, so its output is written out again.
    static byte[] print(Message message) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonParser printed = STRICT.createParser(JsonFormat.printer().print(message));
                JsonGenerator plain = STRICT.createGenerator(bytes)) {
            printed.nextToken();
            plain.copyCurrentStructure(printed);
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

    /// Sets fields from the parameters of a path or a query.
    static void merge(Iterable<Map.Entry<String, String>> parameters, Message.Builder into) {
        ByteArrayOutputStream object = new ByteArrayOutputStream();
        try (JsonGenerator json = STRICT.createGenerator(object)) {
            json.writeStartObject();
            for (Map.Entry<String, String> parameter : parameters) {
                json.writeStringField(parameter.getKey(), parameter.getValue());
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
            checkObject(json, into.getDescriptorForType());
            require(json, json.nextToken() == null, "one JSON object, with nothing after it");
            JsonFormat.parser().merge(text, into);
        } catch (JsonProcessingException e) {
            String problem = e.getOriginalMessage().split(" \\(start marker|: enable `", 2)[0];
            var at = e.getLocation();
            throw ApiException.invalid("malformed JSON%s: %s"
                    .formatted(
                            at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr(),
                            brief(problem)));
        } catch (InvalidProtocolBufferException e) {
            throw ApiException.invalid("the request is not valid: " + brief(String.valueOf(e.getMessage())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void checkObject(JsonParser json, Descriptor type) throws IOException {
        require(json, json.isExpectedStartObjectToken(), "a JSON object");
        while (json.nextToken() != JsonToken.END_OBJECT) {
            FieldDescriptor field = field(type, json.currentName());
            if (json.nextToken() == JsonToken.VALUE_NULL) {
                // JavaScript writes NaN so. Taken for absent, it would commit a booking that reserves nothing.
                require(json, !field.equals(DELTA), "a whole number");
                continue;
            }
            if (field.isRepeated()) {
                require(json, json.isExpectedStartArrayToken(), "an array");
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    checkValue(json, field);
                }
            } else {
                checkValue(json, field);
            }
        }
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

    private static void checkValue(JsonParser json, FieldDescriptor field) throws IOException {
        boolean string = json.currentToken() == JsonToken.VALUE_STRING;
        String text = json.getText();
        switch (field.getJavaType()) {
            case MESSAGE -> {
                if (field.getMessageType().equals(Duration.getDescriptor())) {
                    require(json, SECONDS.matcher(text).matches(), "a time in seconds, like \"5s\" or \"0.25s\"");
                } else {
                    checkObject(json, field.getMessageType());
                }
            }
            case STRING -> require(json, string && isUnicode(text), "a string of Unicode text");
            case BYTE_STRING -> require(json, string, "a string in base64");
            case INT, LONG -> require(json, INTEGER.matcher(text).matches(), "a whole number");
            case BOOLEAN -> require(json, text.equals("true") || text.equals("false"), "true or false");
            case ENUM, FLOAT, DOUBLE ->
                require(json, string || INTEGER.matcher(text).matches(), "a name or a number");
        }
    }

    /// Half a surrogate pair would be stored as a question mark.
    private static boolean isUnicode(String text) {
        return text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
    }

    private static void require(JsonParser json, boolean met, String expected) {
        if (!met) {
            String path = json.getParsingContext().pathAsPointer().toString();
            throw ApiException.invalid((path.isEmpty() ? "the body" : brief(path)) + " must be " + expected);
        }
    }

    private static String brief(String text) {
        return Ascii.truncate(text, 200, "...");
    }
}
