package io.landfall.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/// Initializes the classes that this build's training used, so that the JVM compiles a leader's code while this node
/// only follows. It compiles a trained method by itself once all the classes that it uses are initialized. See
/// `journal/convoy-failover.md`.
final class TrainedClasses {
    /// A file with one name to a line, in the order in which the training came to them.
    private static final String FILE = "landfall.trained-classes";

    /// A method whose last class comes while it waits for the quick compiler is not given to the optimizing one.
    private static final Duration GAP = Duration.ofMillis(1);

    private TrainedClasses() {}

    /// Takes some seconds. Call once the node has started, and so has configured its libraries.
    static void initialize() throws InterruptedException {
        if (!(System.getProperty(FILE) instanceof String file)) {
            return;
        }
        try {
            for (String name : Files.readAllLines(Path.of(file))) {
                Thread.sleep(GAP);
                initialize(name);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(TrainedClasses.class)
                    .warn(
                            "This node will be slower when it first leads, since it cannot read {}: {}",
                            file,
                            e.toString());
        }
    }

    private static void initialize(String name) {
        try {
            var _ = Class.forName(name);
        } catch (ClassNotFoundException | LinkageError _) {
            // It was generated, or it failed in the training too, as another system's sockets do.
        }
    }
}
