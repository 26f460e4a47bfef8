package io.landfall.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.replication.loop.Halt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/// Keeps a node down under a supervisor that starts it again whatever its exit code, as container engines do.
final class StopFile {
    private StopFile() {}

    /// Ends the process if an earlier one has left the file. Call before the node touches its disk or its peers.
    static void obey(Path file) throws IOException {
        if (Files.exists(file)) {
            throw Halt.andStayDown("it stays down until %s is deleted, because %s"
                    .formatted(file, new String(Files.readAllBytes(file), UTF_8).strip()));
        }
        if (!(file.toAbsolutePath().getParent() instanceof Path folder
                && Files.isDirectory(folder)
                && Files.isWritable(folder))) {
            throw new StartupException(
                    "--stop-file must be in a folder that this user may write in, and %s is not", file);
        }
        Halt.beforeStayingDown(reason -> {
            try {
                Files.writeString(file, reason + "\n");
            } catch (IOException e) {
                System.err.println("landfall: cannot write " + file + " (" + e + "), so stop this node's supervisor");
            }
        });
    }
}
