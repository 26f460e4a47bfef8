package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/// One client with its settings, as a conformance test calls it.
///
/// @param language is fit to be part of a name or a key
record DrivenClient(String language, ClientDriver driver, ClientDriver.Settings settings) {
    DrivenClient with(ClientDriver.Settings other) {
        return new DrivenClient(language, driver, other);
    }

    CompletableFuture<JsonNode> start(String call, Object... args) {
        return driver.send(settings, call, Stream.of(args).map(String::valueOf).toList())
                .orTimeout(2 * Await.LIMIT.toSeconds(), TimeUnit.SECONDS);
    }

    JsonNode call(String call, Object... args) {
        return resultOf(start(call, args));
    }

    List<String> list(String call, Object... args) {
        return texts(call(call, args));
    }

    /// The outcome in brief, such as `LOST booking-1 DECLINED replay`.
    String transact(String name, String... steps) {
        return brief(resultOf(startTransact(name, steps)));
    }

    CompletableFuture<JsonNode> startTransact(String name, String... steps) {
        return start(
                "transact", Stream.concat(Stream.of(name, ""), Stream.of(steps)).toArray());
    }

    String error(String call, Object... args) {
        JsonNode answer = start(call, args).join();
        assertThat(answer.has("error"))
                .as("%s fails, but gave %s", language, answer)
                .isTrue();
        return answer.get("error").asText();
    }

    JsonNode resultOf(CompletableFuture<JsonNode> started) {
        JsonNode answer = started.join();
        assertThat(answer.get("error")).as("what %s threw", language).isNull();
        return answer.get("result");
    }

    static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    static String brief(JsonNode outcome) {
        String words = outcome.path("kind").asText() + " " + outcome.path("id").asText() + " "
                + outcome.path("reason").asText();
        return words.strip() + (outcome.path("replay").asBoolean() ? " replay" : "");
    }
}
