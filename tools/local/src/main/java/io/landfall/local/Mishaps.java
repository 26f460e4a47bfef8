package io.landfall.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/// Finds crashes, restarts and damage in the nodes' logs. A cluster heals from those, so no answer shows them.
///
/// `tools/mishaps` looks for the same words.
public final class Mishaps {
    private static final List<String> WORDS = words();
    /// Those of them that a spoiled disk explains. It excuses no crash.
    private static final Set<String> OF_DAMAGE =
            Set.of("this node is restarting", "is damaged", "has lost its beginning");

    private Mishaps() {}

    /// The lines that tell of one, except for the damage that [LocalCluster#expectDamage] has excused.
    public static List<String> of(LocalCluster cluster) {
        return cluster.nodes().stream()
                .flatMap(node -> node.logLines().stream()
                        .filter(line -> tellsOfOne(line, cluster.expectsDamage(node.index())))
                        .map(line -> "node " + node.index() + ": " + line))
                .toList();
    }

    public static boolean tellsOfOne(String line, boolean isDamageExpected) {
        return WORDS.stream()
                .anyMatch(words -> line.contains(words) && !(isDamageExpected && OF_DAMAGE.contains(words)));
    }

    private static List<String> words() {
        try (InputStream in = requireNonNull(Mishaps.class.getResourceAsStream("mishaps.txt"))) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
