package io.landfall.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/// Starts this build on the folders that an earlier one has left.
final class RecordedCluster {
    private RecordedCluster() {}

    /// @param dir where the archive has been unpacked
    static void run(Path archive, Path dir, Consumer<LocalCluster> test) throws IOException {
        // A recording has its own ports and cluster ID, so other runs on this machine take turns with it.
        Path turn =
                Path.of("/tmp", "landfall-" + System.getProperty("user.name") + "-" + archive.getFileName() + ".lock");
        try (FileChannel lock = FileChannel.open(turn, CREATE, WRITE)) {
            lock.lock();
            LocalCluster nodes = LocalCluster.open(dir);
            try {
                nodes.setSettings(nodes.settings().withJvmOptions("-XX:TieredStopAtLevel=1", "-ea:io.landfall..."));
                nodes.members().forEach(nodes::forgetPosition);
                nodes.up();
                test.accept(nodes);
            } finally {
                NodeLogs.collectAndDestroy(nodes);
            }
        }
    }
}
