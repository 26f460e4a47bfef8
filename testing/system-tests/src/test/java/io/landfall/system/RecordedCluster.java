package io.landfall.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.landfall.local.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/// Starts this build on the folders that an earlier one has left.
final class RecordedCluster {
    interface Use {
        void on(LocalCluster nodes) throws IOException;
    }

    private RecordedCluster() {}

    /// @param dir where the archive has been unpacked
    static void run(Path archive, Path dir, Use test) throws IOException {
        // A recording has its own ports and cluster ID, so other runs on this machine take turns with it.
        Path turn =
                Path.of("/tmp", "landfall-" + System.getProperty("user.name") + "-" + archive.getFileName() + ".lock");
        try (FileChannel lock = FileChannel.open(turn, CREATE, WRITE)) {
            lock.lock();
            LocalCluster nodes = LocalCluster.open(dir);
            // Unlike a finally block, this does not hide why the nodes did not start.
            try (Closeable _ = () -> NodeLogs.collectAndDestroy(nodes)) {
                nodes.setSettings(nodes.settings().withJvmOptions("-XX:TieredStopAtLevel=1", "-ea:io.landfall..."));
                nodes.members().forEach(nodes::forgetPosition);
                nodes.up();
                test.on(nodes);
            }
        }
    }
}
