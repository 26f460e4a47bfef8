package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.JsonFormat;
import com.google.protobuf.util.Timestamps;
import io.landfall.api.Transaction;
import io.landfall.server.common.ApiException;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Holds the mapping to protobuf's own, on random messages of every route.
class JsonTest {
    private static final ObjectMapper TREES = new ObjectMapper();

    private final Random random = new Random(1);

    @Test
    void answersArePrintedAsProtobufPrintsThem() throws Exception {
        for (HttpApi.Route route : HttpApi.ROUTES) {
            Class<?> type = Class.forName(
                    "io.landfall.api." + route.descriptor().getOutputType().getName());
            for (int i = 0; i < 20; i++) {
                Message answer =
                        fill((Message.Builder) type.getMethod("newBuilder").invoke(null), 0);

                assertThat(TREES.readTree(Json.print(answer)))
                        .isEqualTo(TREES.readTree(JsonFormat.printer().print(answer)));
            }
        }
    }

    @Test
    void requestsAreReadBackFromWhatProtobufPrints() throws Exception {
        for (HttpApi.Route route : HttpApi.ROUTES) {
            for (int i = 0; i < 20; i++) {
                Message request = fill(route.prototype().newBuilderForType(), 0);
                JsonFormat.Printer printer = i % 2 == 0
                        ? JsonFormat.printer()
                        : JsonFormat.printer().preservingProtoFieldNames().printingEnumsAsInts();
                Message.Builder read = request.newBuilderForType();
                Json.merge(printer.print(request).getBytes(UTF_8), read);

                assertThat(read.build()).isEqualTo(request);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"callId": 4294967296}                                      | /callId must be a whole number of 32 bits
            {"sinceMicros": "9223372036854775808"}                      | /sinceMicros must be a whole number of 64 bits
            {"parts": [{"revision": -1}]}                               | and not negative
            {"callId": 1, "call_id": 2}                                 | /call_id must be given only once
            {"parts": [{"actions": [{"put": {"text": "", "int": 1}}]}]} | /int must be given without "text"
            {"parts": [{"actions": [{"put": {"bytes": "a b"}}]}]}       | /bytes must be a string in base64
            """)
    void whatCannotBeTakenExactlyIsRefused(String json, String message) {
        assertThatThrownBy(() -> Json.merge(json.getBytes(UTF_8), Transaction.newBuilder()))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(message);
    }

    /// A field that is added later is walked too, so it refuses a null unless it is listed here.
    @Test
    void aNullSwitchesNothingOffInAnyFieldOfAnyRequest() {
        Set<String> takenForAbsent = new TreeSet<>();
        for (HttpApi.Route route : HttpApi.ROUTES) {
            Message request = route.prototype();
            withEachFieldNull(request.getDescriptorForType()).forEach((path, json) -> {
                try {
                    Json.merge(json.getBytes(UTF_8), request.newBuilderForType());
                    takenForAbsent.add(path);
                } catch (ApiException refusal) {
                    assertThat(refusal).hasMessageContaining(path + " must be ");
                }
            });
        }

        assertThat(takenForAbsent).containsExactly("/note", "/pageToken", "/why/note");
        assertThat(withEachFieldNull(Transaction.getDescriptor()))
                .containsKeys("/atomic", "/parts/0/actions/0/add/min", "/parts/0/actions/0/put/onExpiry/0/delta");
    }

    /// One body for each field and each item of a list, at every depth, by the path to its null.
    private static Map<String, String> withEachFieldNull(Descriptor type) {
        Map<String, String> bodies = new TreeMap<>();
        for (FieldDescriptor field : type.getFields()) {
            String name = field.getJsonName();
            Map<String, String> values = new TreeMap<>(Map.of("", "null"));
            if (field.getType() == FieldDescriptor.Type.MESSAGE
                    && field.getMessageType().getFullName().startsWith("landfall.")) {
                values.putAll(withEachFieldNull(field.getMessageType()));
            }
            String path = "/" + name + (field.isRepeated() ? "/0" : "");
            values.forEach((rest, value) ->
                    bodies.put(path + rest, object(name, field.isRepeated() ? "[" + value + "]" : value)));
            bodies.put("/" + name, object(name, "null"));
        }
        return bodies;
    }

    private static String object(String name, String value) {
        return "{\"%s\": %s}".formatted(name, value);
    }

    private Message fill(Message.Builder message, int depth) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            for (int times = depth > 4 ? 0 : random.nextInt(3); times > 0; times--) {
                if (field.isRepeated() && !(field.isMapField() && times > 1)) {
                    message.addRepeatedField(field, valueOf(field, message, depth));
                } else if (!field.isRepeated()) {
                    message.setField(field, valueOf(field, message, depth));
                }
            }
        }
        return message.build();
    }

    private Object valueOf(FieldDescriptor field, Message.Builder parent, int depth) {
        return switch (field.getJavaType()) {
            case INT -> random.nextInt(3) * random.nextInt();
            case LONG -> random.nextInt(3) * random.nextLong();
            case FLOAT -> random.nextFloat() / random.nextInt(3);
            case DOUBLE -> random.nextDouble() / random.nextInt(3);
            case BOOLEAN -> random.nextBoolean();
            case STRING -> "'\"<\n\u00e9\uD83D\uDEA2".repeat(random.nextInt(3));
            case BYTE_STRING -> ByteString.copyFrom(new byte[] {-5, -1, -2, 0}, 0, random.nextInt(5));
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(6));
            case MESSAGE ->
                switch (field.getMessageType().getName()) {
                    case "Duration" -> Durations.fromMicros(random.nextInt());
                    case "Timestamp" -> Timestamps.fromMillis(random.nextInt());
                    default -> fill(parent.newBuilderForField(field), depth + 1);
                };
        };
    }
}
