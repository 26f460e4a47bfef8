package io.landfall.server.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import io.landfall.api.Answer;
import io.landfall.api.Failure;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// Holds `/openapi.json` to what the node really takes and gives.
class OpenApiTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int LARGEST_ONEOF = 4;
    private static final String FINISH_OF_ONE_STEP =
            "{\"run\": {\"name\": \"x\"}, \"callId\": 1, \"ending\": \"FAILED\"}";

    @AutoClose
    private final ScriptedNode node = new ScriptedNode();

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    private final String text = send("GET", "/openapi.json", "").body();
    private final JsonNode document = JSON.readTree(text);

    OpenApiTest() throws Exception {}

    @Test
    void itIsValidOpenApiAndHasTheCommentsOfTheProtoFiles() {
        assertThat(new OpenAPIV3Parser().readContents(text).getMessages()).isEmpty();
        assertThat(document.at("/paths/~1v1~1transactions/post/description").asText())
                .startsWith("Waits for the outcome");
        assertThat(document.at("/components/schemas/Reason/description").asText())
                .contains("OUT_OF_BOUNDS: An add would pass");
        assertThat(document.at("/paths/~1v1~1status/get/description").asText()).isNotEmpty();
    }

    @Test
    void itHasEveryRouteOfTheApi() {
        List<String> described = new ArrayList<>();
        document.get("paths")
                .forEachEntry((path, verbs) -> verbs.forEachEntry((verb, _) ->
                        described.add(verb.toUpperCase(Locale.ROOT) + " " + path.replaceAll("\\{(\\w+)}", ":$1"))));

        assertThat(node.routes().stream()
                        .filter(route ->
                                !route.isFallback() && route.patternString().startsWith("/v1/"))
                        .flatMap(route -> route.methods().stream().map(verb -> verb + " " + route.patternString())))
                .hasSizeGreaterThan(20)
                .containsExactlyInAnyOrderElementsOf(described.stream()
                        .filter(each -> each.contains(" /v1/"))
                        .toList());
    }

    @Test
    void everyFieldOfEveryMessageIsPrintedAsDescribed() throws IOException {
        for (HttpApi.Route route : HttpApi.ROUTES) {
            JsonNode operation = document.get("paths")
                    .get(route.path())
                    .get(route.verb().name().toLowerCase(Locale.ROOT));
            for (int choice = 0; choice < LARGEST_ONEOF; choice++) {
                if (operation.has("requestBody")) {
                    assertFits(full(route.descriptor().getInputType(), choice, 0), operation.get("requestBody"));
                }
                if (!route.streams()) {
                    assertFits(full(route.descriptor().getOutputType(), choice, 0), operation.at("/responses/200"));
                }
            }
        }
    }

    @Test
    void everyOperationTakesItsParametersAndAnswersAsDescribed() throws Exception {
        var failure = Failure.parseFrom(full(Failure.getDescriptor(), 0, 0).toByteString());
        node.answer = Answer.newBuilder().setFailure(failure).build();

        for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
            for (Map.Entry<String, JsonNode> verb : path.getValue().properties()) {
                JsonNode operation = verb.getValue();
                String query = operation
                        .path("parameters")
                        .valueStream()
                        .filter(parameter -> parameter.get("in").asText().equals("query"))
                        .map(parameter -> parameter.get("name").asText() + "=" + sample(parameter.get("schema")))
                        .collect(joining("&"));
                String url = path.getKey().replaceAll("\\{\\w+}", "x") + "?" + query;
                node.calls.clear();
                String body = url.equals("/v1/transact?") ? FINISH_OF_ONE_STEP : "";

                var response = send(verb.getKey().toUpperCase(Locale.ROOT), url, body);

                assertThat(response.body()).as(url).doesNotContain("no such route", "has no field", " must be ");
                if (operation.at("/tags/0").asText().equals("Landfall")) {
                    assertThat(node.calls).as(url).hasSize(1);
                }
                JsonNode responses = operation.get("responses");
                JsonNode described = responses.path(Integer.toString(response.statusCode()));
                described = described.isMissingNode() ? responses.get("default") : described;
                String type = response.headers().firstValue("content-type").orElseThrow();
                assertThat(type)
                        .as(url)
                        .startsWith(described.get("content").fieldNames().next());
                if (type.startsWith("application/json")) {
                    assertFits(JSON.readTree(response.body()), described);
                }
            }
        }
    }

    private static String sample(JsonNode schema) {
        return schema.path("example").asText(schema.path("type").asText().equals("boolean") ? "false" : "1");
    }

    private void assertFits(Message message, JsonNode body) throws IOException {
        assertFits(JSON.readTree(Json.print(message)), body);
    }

    /// The document leaves room for later fields. Here one that it does not describe is a mistake.
    private void assertFits(JsonNode value, JsonNode body) {
        ObjectNode schema = body.at("/content/application~1json/schema").deepCopy();
        JsonNode components = document.get("components").deepCopy();
        components.get("schemas").forEach(each -> ((ObjectNode) each).put("additionalProperties", false));
        schema.set("components", components);
        var validator =
                JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V4).getSchema(schema);
        assertThat(validator.validate(value)).as("%s", schema.get("$ref")).isEmpty();
    }

    /// Every field is set, and of each oneof the one that `choice` picks.
    private static Message full(Descriptor type, int choice, int depth) {
        var message = DynamicMessage.newBuilder(type);
        for (FieldDescriptor field : type.getFields()) {
            var oneof = field.getRealContainingOneof();
            boolean isChosen = oneof == null || field.equals(oneof.getField(choice % oneof.getFieldCount()));
            if (!isChosen || (depth > 4 && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)) {
                continue;
            }
            Object value = switch (field.getJavaType()) {
                case STRING -> "text";
                case BOOLEAN -> true;
                case BYTE_STRING -> ByteString.copyFromUtf8("bytes");
                case INT -> 9;
                case LONG -> 9L;
                case FLOAT -> 0.5f;
                case DOUBLE -> 0.5;
                case ENUM -> field.getEnumType().getValues().getLast();
                case MESSAGE -> full(field.getMessageType(), choice, depth + 1);
            };
            message = field.isRepeated() ? message.addRepeatedField(field, value) : message.setField(field, value);
        }
        return message.build();
    }

    private HttpResponse<String> send(String verb, String path, String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(node.url() + path))
                .version(HttpClient.Version.HTTP_1_1)
                .method(verb, HttpRequest.BodyPublishers.ofString(body));
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
