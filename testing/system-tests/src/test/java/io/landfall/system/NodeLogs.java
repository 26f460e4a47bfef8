package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.LocalCluster;
import io.landfall.local.LocalNode;
import io.landfall.local.Mishaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/// Fails a class whose nodes threw or had [Mishaps]. If a class fails for any reason, the ends of its nodes' logs are
/// printed, and the whole logs are kept in `target/node-logs`. JUnit registers this for every class.
public final class NodeLogs implements TestWatcher, AfterAllCallback {
    private static final Pattern BUG =
            Pattern.compile("^(Caused by: )?java\\.lang\\.\\w+(Exception|Error)|This is a bug|A fatal error");
    private static final int PRINTED_LINES = 150;

    private record Log(String name, List<String> lines) {}

    private static final List<Log> logs = new CopyOnWriteArrayList<>();
    private static final List<String> bugs = new CopyOnWriteArrayList<>();

    private boolean failed;

    /// Use this in place of [LocalCluster#destroy], which deletes the logs unread.
    static void collectAndDestroy(LocalCluster cluster) {
        if (LocalCluster.exists(cluster.dir())) {
            bugs.addAll(Mishaps.of(cluster));
            for (LocalNode node : cluster.nodes()) {
                List<String> lines = node.logLines();
                lines.stream().filter(BUG.asPredicate()).forEach(bugs::add);
                add("node-" + node.index() + ".log", lines);
            }
        }
        cluster.destroy();
    }

    /// For the output of a `landfall dev`, which has no log.
    static void judgeDev(List<String> lines) {
        lines.stream()
                .filter(BUG.asPredicate().or(line -> Mishaps.tellsOfOne(line, false)))
                .forEach(bugs::add);
        add("dev.log", lines);
    }

    /// To be shown, and not judged.
    static void add(String name, List<String> lines) {
        logs.add(new Log(logs.size() + "-" + name, lines));
    }

    @Override
    public void testFailed(ExtensionContext context, @Nullable Throwable cause) {
        failed = true;
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        if (!context.getEnclosingTestClasses().isEmpty()) {
            return;
        }
        try {
            if (failed || context.getExecutionException().isPresent() || !bugs.isEmpty()) {
                show(Path.of(
                        "target", "node-logs", context.getRequiredTestClass().getSimpleName()));
            }
            assertThat(bugs).as("what went wrong in the nodes").isEmpty();
        } finally {
            failed = false;
            logs.clear();
            bugs.clear();
        }
    }

    private static void show(Path folder) throws IOException {
        for (Log log : logs) {
            Path kept = Files.write(Files.createDirectories(folder).resolve(log.name), log.lines);
            System.err.println("--- The end of " + kept.toAbsolutePath());
            log.lines.stream()
                    .skip(Math.max(0, log.lines.size() - PRINTED_LINES))
                    .forEach(System.err::println);
        }
    }
}
