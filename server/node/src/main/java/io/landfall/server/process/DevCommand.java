package io.landfall.server.process;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.landfall.replication.loop.Halt;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "dev",
        sortOptions = false,
        description = "Runs one node in the foreground, on loopback, for development and tests. It is not replicated.")
public final class DevCommand implements Callable<Integer> {
    private static final Duration LONGEST_OPENING = Duration.ofSeconds(20);

    @Option(names = "--port", paramLabel = "P", description = "Where to listen (${DEFAULT-VALUE}). 0 is any free port.")
    int port = 7400;

    @Option(names = "--collections", split = ",", paramLabel = "NAME", description = "Creates those that do not exist.")
    List<String> collections = new ArrayList<>();

    @Option(names = "--data", paramLabel = "D", description = "Keeps the data there. Without it, they end with it.")
    @Nullable
    Path data;

    /// Lets a test's node end with the test, even if that is killed. There is no gain to measure. Off, because a
    /// command in the background has no input. Turn it on when a program starts the node, and holds a pipe to it.
    /// See journal/development-mode.md.
    @Option(names = "--until-eof", description = "Stops when its standard input ends.")
    boolean untilEndOfInput;

    private volatile int exitCode = 1;
    private final CountDownLatch madeItsFolders = new CountDownLatch(1);

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (port < 0 || port > 65_535) {
            throw new StartupException("--port must be from 0 to 65535");
        }
        Libraries.configure(false);
        Halt.onUncaughtFailures();
        Path root = data != null ? data : Files.createTempDirectory("landfall-dev-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(root)));
        DevFolder folder;
        DevNode node;
        try {
            folder = DevFolder.lock(root);
            node = new DevNode(folder, madeItsFolders);
        } catch (IOException | RuntimeException e) {
            madeItsFolders.countDown();
            throw e;
        }
        String address = node.start(port, collections);
        exitCode = 0;
        System.out.printf(
                "Landfall serves at %s. It is not replicated: use it only for development and tests.%n%s%n",
                address, data == null ? "Its data is deleted when it stops." : "Its data is in " + folder.root() + ".");
        if (untilEndOfInput) {
            System.in.transferTo(OutputStream.nullOutputStream());
        } else {
            Thread.sleep(Long.MAX_VALUE);
        }
        Reference.reachabilityFence(folder);
        return 0;
    }

    /// An ordinary exit would run RocksDB's destructors under its running threads. But only that writes a recording.
    private void stop(Path root) {
        // A start that is under way would leave RocksDB unpacked, or make the root again.
        var _ = Uninterruptibles.awaitUninterruptibly(madeItsFolders, LONGEST_OPENING);
        if (data == null) {
            // The node still runs. Once the folder has another name it can add no file, and that is no news.
            Halt.leaveTheEndToCaller();
            try {
                Path renamed = Files.move(root, root.resolveSibling(root.getFileName() + ".deleted"));
                MoreFiles.deleteRecursively(renamed, RecursiveDeleteOption.ALLOW_INSECURE);
            } catch (IOException e) {
                System.err.println("landfall: could not delete " + root + ": " + e.getMessage());
            }
        }
        Halt.exitUnlessRecorded(exitCode);
    }
}
