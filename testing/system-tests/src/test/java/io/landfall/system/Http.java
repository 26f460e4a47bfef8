package io.landfall.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// One node's HTTP/JSON API, as a program that has only the documents would use it.
record Http(String address) {
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Reply(int code, String body) {
        JsonNode ok() {
            assertThat(code).as(body).isEqualTo(200);
            return json(body);
        }

        /// Asserts the code, and returns the error's message.
        String refused(int expected) {
            assertThat(code).as(body).isEqualTo(expected);
            String message = json(body).path("message").asText();
            assertThat(message).as(body).isNotBlank().doesNotContain("Exception");
            return message;
        }
    }

    static JsonNode json(String text) {
        try {
            return new ObjectMapper().readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException("Not JSON: " + text, e);
        }
    }

    /// An answer without what depends on who asks and when.
    static JsonNode outcomeIn(JsonNode answer) {
        return answer.<ObjectNode>deepCopy().without(List.of("replay", "fate"));
    }

    Reply get(String path) {
        return send("GET", path, "").join();
    }

    Reply put(String path) {
        return send("PUT", path, "").join();
    }

    Reply post(String path, String body) {
        return send("POST", path, body).join();
    }

    Reply submit(String transaction) {
        return post("/v1/transactions", transaction);
    }

    String clusterId() {
        return get("/v1/collections").ok().path("cluster").asText();
    }

    /// The path of a collection's changes in this cluster, which lacks only the revision.
    String changesAfter(String collection) {
        return "/v1/collections/" + collection + "/changes?cluster=" + URLEncoder.encode(clusterId(), UTF_8)
                + "&after=";
    }

    JsonNode read(String collection, String key) {
        return post("/v1/collections/" + collection + "/read", "{\"keys\": [\"" + key + "\"]}")
                .ok()
                .at("/entries/0");
    }

    CompletableFuture<Reply> send(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + path))
                .method(method, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body))
                .header("Content-Type", "application/json")
                .timeout(Await.LIMIT)
                .build();
        return CLIENT.sendAsync(request, BodyHandlers.ofString())
                .thenApply(response -> new Reply(response.statusCode(), response.body()));
    }
}
