package io.landfall.cli;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/// Reads JSON objects that follow each other, however they are laid out in lines, and also as one array.
final class JsonRows {
    /// Numbers keep all their digits.
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private JsonRows() {}

    static void read(RowFile file, Consumer<Row> visitor) throws IOException {
        long rowLine = 0;
        try (JsonParser json = JSON.createParser(file.open())) {
            JsonToken next = json.nextToken() == JsonToken.START_ARRAY ? json.nextToken() : json.currentToken();
            for (; next != null; next = json.nextToken()) {
                if (next != JsonToken.END_ARRAY) {
                    rowLine = json.currentTokenLocation().getLineNr();
                    visitor.accept(JsonRow.of(rowLine, JSON.readTree(json)));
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
            return value.isContainerNode() ? value.toString() : value.asText();
        }

        @Override
        public String json() {
            return object.toString();
        }
    }
}
