package io.landfall.server;

import io.landfall.api.JoinNote;
import io.landfall.core.directory.Catalog;
import io.landfall.replication.loop.Halt;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/// Leaves a [JoinNote] before a local cluster's node acts on a join, since `cluster.json` lacks those made by hand.
/// The note is outside the data folder, so that restoring that does not undo it.
final class JoinNoter {
    private final @Nullable String folder = System.getProperty(JoinNote.FOLDER_PROPERTY);
    private final String founding;
    private int noted;

    JoinNoter(String founding, int founders) {
        this.founding = founding;
        noted = founders;
    }

    synchronized void note(Catalog catalog) {
        for (; folder != null && noted < catalog.nodes().size(); noted++) {
            try (FileChannel entries = FileChannel.open(Path.of(folder))) {
                Files.write(Path.of(folder, JoinNote.name(founding, noted)), new byte[0]);
                entries.force(true);
            } catch (IOException e) {
                throw Halt.because("it cannot note a join in " + folder + "; make that folder writable", e);
            }
        }
    }
}
