package io.landfall.cli;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/// Reads JSON objects that follow each other, however they are laid out in lines, and also as one array.
final class JsonRows {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final Pattern REVISION = Pattern.compile("[1-9][0-9]*");

    private JsonRows() {}

    static void read(RowFile file, Consumer<Row> visitor) throws IOException {
        long rowLine = 0;
        try (JsonParser json = JSON.createParser(file.open())) {
            JsonToken next = json.nextToken() == JsonToken.START_ARRAY ? json.nextToken() : json.currentToken();
            for (; next != null; next = json.nextToken()) {
                if (next != JsonToken.END_ARRAY) {
                    rowLine = json.currentTokenLocation().getLineNr();
                    visitor.accept(JsonRow.of(rowLine, value(json)));
                    rowLine = 0;
                }
            }
        } catch (JacksonException e) {
            long line =
                    rowLine == 0 && e.getLocation() != null ? e.getLocation().getLineNr() : rowLine;
            String problem = e.getOriginalMessage().split(" \\(start marker|: enable `|\\n", 2)[0];
            throw new IOException(file.place(line) + ": malformed JSON: " + Words.printable(problem), e);
        }
    }

    /// Reads the value at the current token. Unlike in Jackson's own trees, a number stays as it is spelled.
    private static JsonNode value(JsonParser json) throws IOException {
        return switch (json.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = JSON.createObjectNode();
                for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                    json.nextToken();
                    object.set(name, value(json));
                }
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = JSON.createArrayNode();
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    array.add(value(json));
                }
                yield array;
            }
            case VALUE_STRING -> TextNode.valueOf(json.getText());
            case VALUE_NULL -> JSON.nullNode();
            default -> JSON.getNodeFactory().rawValueNode(new RawValue(json.getText()));
        };
    }

    private record JsonRow(long line, JsonNode object, Map<String, JsonNode> fields) implements Row {
        static JsonRow of(long line, JsonNode object) {
            Map<String, JsonNode> fields = new HashMap<>();
            object.forEachEntry((name, value) -> fields.merge(Row.normal(name), value, (_, _) -> JSON.missingNode()));
            return new JsonRow(line, object, fields);
        }

        @Override
        public Set<String> columns() {
            return fields.keySet();
        }

        @Override
        public String cell(String column) {
            JsonNode value = fields.get(column);
            if (value == null || value.isNull()) {
                throw new Bad(object.isObject() ? "it has no '" + column + "'" : "it is not a JSON object");
            }
            if (value.isMissingNode()) {
                throw new Bad("it has '" + column + "' twice, spelled in two ways");
            }
            return value.isTextual() ? value.textValue() : value.toString();
        }

        @Override
        public boolean hasScannedRevision() {
            return object.path("revision") instanceof TextNode revision
                    && REVISION.matcher(revision.textValue()).matches();
        }

        @Override
        public String json() {
            return object.toString();
        }
    }
}
