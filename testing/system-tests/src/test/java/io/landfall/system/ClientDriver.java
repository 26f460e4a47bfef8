package io.landfall.system;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One client, as `clients/conformance.md` has it driven.
interface ClientDriver extends AutoCloseable {
    record Settings(
            String nodes,
            long deadlineMillis,
            @Nullable String caFile,
            @Nullable String token) {
        static Settings of(String nodes) {
            return new Settings(nodes, Await.LIMIT.toMillis(), null, null);
        }

        Settings withDeadlineMillis(long millis) {
            return new Settings(nodes, millis, caFile, token);
        }

        Settings withCredentials(@Nullable String caFile, @Nullable String token) {
            return new Settings(nodes, deadlineMillis, caFile, token);
        }
    }

    /// Completes with an object that has a `result` or an `error`.
    CompletableFuture<JsonNode> send(Settings client, String call, List<String> args);

    @Override
    void close();
}
