package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Draft;
import io.landfall.client.Expiry;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.client.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Makes random transactions, one at a time, on keys that nobody else uses. So it knows exactly what those hold.
final class ModelledWriter {
    private static final int KEYS = 6;

    /// @param effects on the model, if it commits
    private record Open(String id, Draft draft, List<Runnable> effects) {}

    private final String prefix;
    private final Random random;
    private final Map<String, SortedMap<String, Long>> model = new HashMap<>();
    private final List<String> committed = new ArrayList<>();
    private @Nullable Open open;
    private int drawn;

    ModelledWriter(String name, long seed) {
        prefix = name + "/";
        random = new Random(seed);
    }

    /// Sends the transaction that has no answer yet, or else a new one. Pass the result to [#heard].
    ///
    /// @param usesRanges whether the cluster's version has them
    CompletableFuture<Outcome> send(Landfall client, List<String> collections, boolean usesRanges) {
        open = open == null ? draw(collections, usesRanges) : open;
        return client.async().submit(open.draft.build(open.id));
    }

    void heard(Outcome outcome) {
        assertThat(outcome).isNotInstanceOf(Outcome.Partial.class);
        if (open != null && outcome instanceof Outcome.Committed) {
            open.effects.forEach(Runnable::run);
            committed.add(open.id);
        }
        open = outcome instanceof Outcome.Pending ? open : null;
    }

    /// Sends what has no answer again, which must land at most once.
    void settle(Landfall client) {
        while (open != null) {
            heard(client.submit(open.draft.build(open.id)));
        }
    }

    void check(Landfall client, List<String> collections) {
        for (String collection : collections) {
            Map<String, Long> found = client.scan(collection, prefix)
                    .collect(Collectors.toMap(entry -> entry.getKey(), entry -> entry.getInt()));
            assertThat(found).as("%s in %s", prefix, collection).isEqualTo(keysOf(collection));
        }
        // The last few are those that the stopped nodes only held.
        for (String id : committed.subList(Math.max(0, committed.size() - 30), committed.size())) {
            assertThat(client.lookup(id)).as(id).containsInstanceOf(Outcome.Committed.class);
        }
    }

    private SortedMap<String, Long> keysOf(String collection) {
        return model.computeIfAbsent(collection, _ -> new TreeMap<>());
    }

    private Open draw(List<String> collections, boolean usesRanges) {
        Open next = new Open(prefix.replace('/', '-') + ++drawn, new Draft(), new ArrayList<>());
        List<String> shuffled = new ArrayList<>(collections);
        Collections.shuffle(shuffled, random);
        for (String collection : shuffled.subList(0, Math.min(shuffled.size(), random.nextInt(2, 4)))) {
            Consumer<SortedMap<String, Long>> effect = drawPart(next.draft, collection, usesRanges);
            next.effects.add(() -> effect.accept(keysOf(collection)));
        }
        return random.nextInt(4) == 0 ? new Open(next.id, next.draft.atomic(), next.effects) : next;
    }

    private Consumer<SortedMap<String, Long>> drawPart(Draft draft, String collection, boolean usesRanges) {
        String key = prefix + "k" + random.nextInt(KEYS);
        long value = drawn;
        int kind = random.nextInt(40);
        if (kind == 0 && usesRanges) {
            draft.deleteRange(collection, Range.prefix(prefix + "k"));
            return keys -> keys.keySet().removeIf(each -> each.startsWith(prefix + "k"));
        } else if (kind == 1) {
            draft.put(collection, key, value, Expiry.after(Duration.ofHours(1)));
        } else if (kind < 8) {
            draft.delete(collection, key);
            return keys -> keys.remove(key);
        } else if (kind < 24) {
            draft.add(collection, prefix + "n", 1);
            return keys -> keys.merge(prefix + "n", 1L, Long::sum);
        } else {
            draft.put(collection, key, value);
        }
        return keys -> keys.put(key, value);
    }
}
