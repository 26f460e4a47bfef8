package io.landfall.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/// Finds crashes, restarts and damage in the nodes' logs. A cluster heals from those, so no answer shows them.
///
/// `tools/mishaps` looks for the same words.
public final class Mishaps {
    private static final List<String> WORDS = words();

    private Mishaps() {}

    /// The lines that tell of one, from the nodes that [LocalCluster#expectDamage] has not excused.
    public static List<String> of(LocalCluster cluster) {
        return cluster.nodes().stream()
                .filter(node -> !cluster.expectsDamage(node.index()))
                .flatMap(node -> node.logLines().stream()
                        .filter(line -> WORDS.stream().anyMatch(line::contains))
                        .map(line -> "node " + node.index() + ": " + line))
                .toList();
    }

    private static List<String> words() {
        try (InputStream in = requireNonNull(Mishaps.class.getResourceAsStream("mishaps.txt"))) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
