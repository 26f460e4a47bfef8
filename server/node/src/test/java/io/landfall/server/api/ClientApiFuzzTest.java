package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.landfall.api.Call;
import io.landfall.server.calls.RequestChecks;
import io.landfall.server.common.ApiException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Runs Jazzer in a JVM of its own. `-Dfuzz.times=100` makes the run that much longer.
public final class ClientApiFuzzTest {
    private static final List<String> EXAMPLES = List.of("""
            {"submit": {"id": "t~2", "timeout": "5s", "hold": "0.5s", "parts": [
              {"collection": "a", "revision": "4", "checks": [{"key": "k", "revision": "38"}],
               "actions": [{"put": {"key": "k", "bytes": "AAE="}}, {"delete": {"key": "d"}}]},
              {"collection": "b", "actions": [{"add": {"key": "n", "delta": "-2", "min": 0, "max": 9}}]}]}}""", """
            {"read": {"collection": "a", "keys": ["k"], "turn": {"name": "t", "sinceMicros": "1", "release": true}}}""", """
            {"scan": {"collection": "a", "prefix": "p", "start": "s", "end": "z", "limit": 5, "pageToken": "eA"}}""", """
            {"changes": {"collection": "a", "after": "7", "local": true}}""", """
            {"transact": {"run": {"name": "t", "elapsedMicros": "9"}, "callId": 7, "transaction": {"parts": [
              {"collection": "a", "checks": [{"key": "k", "inserts": true}]}]}}}""", """
            {"read": {"collection": "a", "keys": ["k"], "run": {"name": "t", "leftMillis": 5}}}""", """
            {"lookup": {"id": "t", "wait": "1s"}}""", """
            {"resolve": {"id": "t~3"}}""", """
            {"acknowledge": {"id": "t~repair~2", "note": "n"}}""", """
            {"partialFeed": {"cursor": "AgAAAAABAg", "onlyOpen": true}}""", """
            {"partials": {"pageToken": "eA"}}""");

    @Test
    void anyBytesAreAcceptedOrRefusedAsJsonAndAsProtobuf(@TempDir Path corpus) throws Exception {
        for (int i = 0; i < EXAMPLES.size(); i++) {
            byte[] json = EXAMPLES.get(i).getBytes(UTF_8);
            assertThat(RequestChecks.accepts(fromJson(json)))
                    .as(EXAMPLES.get(i))
                    .isTrue();
            Files.write(corpus.resolve("json-" + i), json);
            Files.write(corpus.resolve("protobuf-" + i), fromJson(json).toByteArray());
        }
        Process jazzer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "com.code_intelligence.jazzer.Jazzer",
                        "--target_class=" + getClass().getName(),
                        "--instrumentation_includes=io.landfall.**:com.google.protobuf.util.**",
                        "--custom_hook_includes=io.landfall.**",
                        "-runs=" + 40_000 * Long.getLong("fuzz.times", 1),
                        "-max_len=1024",
                        "-timeout=60",
                        "-seed=1",
                        corpus.toString())
                .directory(Path.of("target").toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(jazzer.getInputStream().readAllBytes(), UTF_8);
        String end = output.substring(Math.max(0, output.length() - 6000));
        assertThat(jazzer.waitFor()).as(end).isZero();
        assertThat(end).contains("DONE");
    }

    public static void fuzzerTestOneInput(byte[] input) {
        try {
            Call call = input.length > 0 && input[0] == '{' ? fromJson(input) : Call.parseFrom(input);
            var _ = RequestChecks.accepts(call);
        } catch (ApiException | InvalidProtocolBufferException _) {
            // Bad input, and told so.
        }
    }

    private static Call fromJson(byte[] json) {
        Call.Builder call = Call.newBuilder();
        Json.merge(json, call);
        return call.build();
    }
}
