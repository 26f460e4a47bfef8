package io.landfall.raft.harness;

import io.landfall.raft.ErrorLogger;
import java.util.function.Consumer;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/// MicroRaft logs and swallows its own exceptions and failed assertions. As the tests' logging back end, this hands
/// each one to the test that runs on the same thread, and discards everything else.
public final class SwallowedErrors implements SLF4JServiceProvider {
    private static final ThreadLocal<Consumer<Throwable>> WATCHER = ThreadLocal.withInitial(() -> _ -> {});

    /// Replaces this thread's watcher.
    public static void watch(Consumer<Throwable> watcher) {
        WATCHER.set(watcher);
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new ErrorLogger((_, thrown) -> {
            if (thrown != null) {
                WATCHER.get().accept(thrown);
            }
        });
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}
}
