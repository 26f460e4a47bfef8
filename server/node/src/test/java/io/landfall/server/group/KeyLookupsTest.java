package io.landfall.server.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.wire.Bytes;
import io.landfall.server.metrics.LoopMetrics;
import io.landfall.server.monitoring.ManualLoop;
import io.landfall.storage.Store;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class KeyLookupsTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<Integer> batches = new ArrayList<>();
    private final List<String> found = new ArrayList<>();

    /// Its filter rules out the keys that begin with "new". Each other key is its own row, and is only in the tables.
    private final Store store = (Store) Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> method.getName().equals("glimpse")
                    ? glimpse((byte[]) arguments[1], (BooleanSupplier) arguments[2])
                    : lookUp((List<?>) arguments[0]));

    private final KeyLookups lookups = new KeyLookups(loop, store, new LoopMetrics());

    @Test
    void aTurnSearchesTwiceAndLeavesTheRestToOneBatch() {
        ask("new 1", "a", "new 2", "b", "c", "new 3", "d", "e");
        assertThat(found).containsExactly("absent", "a", "absent", "b", "absent");

        found.clear();
        loop.run(0);
        assertThat(found).containsExactly("c", "d", "e");

        found.clear();
        ask("f", "g");
        assertThat(found).containsExactly("f", "g");
        loop.run(0);
        assertThat(batches).containsExactly(3);
    }

    private void ask(String... keys) {
        for (String key : keys) {
            lookups.add(1, Bytes.of(key), 100, row -> found.add(row == null ? "absent" : new Bytes(row).toString()));
        }
    }

    private static Store.Glimpse glimpse(byte[] key, BooleanSupplier maySearch) {
        if (new Bytes(key).startsWith(Bytes.of("new"))) {
            return Store.Glimpse.ABSENT;
        }
        return maySearch.getAsBoolean() ? new Store.Glimpse(true, key) : Store.Glimpse.UNKNOWN;
    }

    private CompletableFuture<List<byte[]>> lookUp(List<?> keys) {
        batches.add(keys.size());
        return CompletableFuture.completedFuture(
                keys.stream().map(key -> ((Store.Lookup) key).key()).toList());
    }
}
