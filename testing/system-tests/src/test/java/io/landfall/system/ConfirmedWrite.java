package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Entry;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// A write that a client was told is committed. From then on the cluster may show it or stay silent, and nothing else.
record ConfirmedWrite(String collection, String id) {
    private static final String KEY = "k";

    static ConfirmedWrite to(String collection, Landfall client) {
        Outcome outcome = client.transact(TestCluster.unique("write"), tx -> tx.put(collection, KEY, "confirmed"));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return new ConfirmedWrite(collection, outcome.id());
    }

    static List<ConfirmedWrite> toEach(List<String> collections, Landfall client) {
        return collections.stream()
                .map(collection ->
                        CompletableFuture.supplyAsync(() -> to(collection, client), Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    /// Reads and resolves them all at once. Every answer that comes within the wait must be true.
    static void assertNoneDenied(List<ConfirmedWrite> writes, Landfall client, Duration wait) {
        var impatient = client.withDeadline(wait).async();
        var reads = writes.stream()
                .map(write -> orSilence(impatient.read(write.collection, List.of(KEY))))
                .toList();
        var outcomes = writes.stream()
                .map(write -> orSilence(impatient.resolve(write.id)))
                .toList();
        for (int i = 0; i < writes.size(); i++) {
            ConfirmedWrite write = writes.get(i);
            reads.get(i).join().ifPresent(read -> write.assertShownBy(read.getEntries(0)));
            outcomes.get(i)
                    .join()
                    .ifPresent(outcome -> assertThat(outcome)
                            .as("the outcome of " + write)
                            .isInstanceOfAny(Outcome.Committed.class, Outcome.Pending.class));
        }
    }

    void assertNotDenied(Landfall client, Duration wait) {
        assertNoneDenied(List.of(this), client, wait);
    }

    /// Waits for as long as the client does, and accepts no silence.
    void assertServed(Landfall client) {
        assertShownBy(client.read(collection, KEY));
        assertThat(client.resolve(id)).as("the outcome of " + this).isInstanceOf(Outcome.Committed.class);
    }

    private void assertShownBy(Entry entry) {
        assertThat(entry.getTransaction())
                .as("the last writer in " + collection)
                .isEqualTo(id);
    }

    private static <T> CompletableFuture<Optional<T>> orSilence(CompletableFuture<T> answer) {
        return answer.handle((value, _) -> Optional.ofNullable(value));
    }
}
