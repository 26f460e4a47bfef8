package io.landfall.bench.traffic;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Traffic as a stream: first the data to load, and then the lines in order of time.
public interface Workload extends AutoCloseable {
    /// Sets a key to an integer, or to so many random bytes.
    record Load(String collection, String key, boolean isInteger, long amount) {}

    String name();

    List<String> collections();

    void forEachLoad(Consumer<Load> loader);

    /// Null at the end. Traffic that is made up has no end.
    @Nullable
    Line next();

    /// Covers every key of the collection that is not loaded, and whose value at the start matters to the check.
    default List<String> prefixesThatMatter(String collection) {
        return List.of("");
    }

    default boolean mayRepeatIds() {
        return false;
    }

    @Override
    default void close() {}
}
