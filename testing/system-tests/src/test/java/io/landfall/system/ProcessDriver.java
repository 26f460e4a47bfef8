package io.landfall.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/// A driver in another language, which takes and gives lines of JSON.
final class ProcessDriver implements ClientDriver {
    private static final ObjectMapper JSON =
            new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

    private final Process process;
    private final PrintWriter requests;
    private final AtomicInteger tags = new AtomicInteger();
    private final Map<Integer, CompletableFuture<JsonNode>> answers = new ConcurrentHashMap<>();

    ProcessDriver(Map<String, String> environment, String... command) {
        var builder = new ProcessBuilder(command).directory(Command.ROOT.toFile());
        builder.environment().putAll(environment);
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        requests = new PrintWriter(process.outputWriter(UTF_8), true);
        Thread.ofPlatform().daemon().start(() -> process.errorReader().lines().forEach(System.err::println));
        Thread.ofPlatform().daemon().start(() -> {
            process.inputReader(UTF_8)
                    .lines()
                    .map(Http::json)
                    .forEach(answer -> answerTo(answer.get("tag").asInt()).complete(answer));
            answers.values().forEach(open -> open.completeExceptionally(new AssertionError("the driver has ended")));
        });
    }

    @Override
    public CompletableFuture<JsonNode> send(Settings client, String call, List<String> args) {
        int tag = tags.incrementAndGet();
        CompletableFuture<JsonNode> answer = answerTo(tag);
        String line = JSON.valueToTree(Map.of("tag", tag, "client", client, "call", call, "args", args))
                .toString();
        requests.println(line);
        return requests.checkError() ? CompletableFuture.failedFuture(new AssertionError("no driver")) : answer;
    }

    private CompletableFuture<JsonNode> answerTo(int tag) {
        return answers.computeIfAbsent(tag, _ -> new CompletableFuture<>());
    }

    @Override
    public void close() {
        requests.close();
        process.onExit().completeOnTimeout(process, 10, TimeUnit.SECONDS).join();
        process.destroyForcibly();
    }
}
