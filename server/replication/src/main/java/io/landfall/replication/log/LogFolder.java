package io.landfall.replication.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.landfall.replication.log.FileReadRetries.Consent;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Moves the log away from files whose inodes are ruined.
///
/// Such a file cannot be renamed or deleted, and the log will need its name again. So the other files move, into the
/// subfolder `moved`, and the log lives there from then on. That works also where the log's folder is a mount point.
/// The subfolder is called `moving` until it is complete, and a start that finds it so goes on with the move.
final class LogFolder {
    private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
    private static final String MOVING = "moving";
    private static final String MOVED = "moved";

    interface Renamer {
        void rename(Path from, Path to) throws IOException;
    }

    private LogFolder() {}

    /// Where the log that began in that folder now lives.
    static Path find(Path first) throws IOException {
        Path folder = first;
        while (RealDisk.readOnly(folder).list().contains(MOVED)) {
            folder = folder.resolve(MOVED);
        }
        return folder;
    }

    /// Whether the newest files have left that folder.
    static boolean isMoving(Path folder) throws IOException {
        return RealDisk.readOnly(folder).list().contains(MOVING);
    }

    /// Where the log lives, after moving it if it must.
    static Path prepare(Path first, Consent consent) throws IOException {
        return prepare(first, (from, to) -> Files.move(from, to, StandardCopyOption.ATOMIC_MOVE), consent);
    }

    static Path prepare(Path first, Renamer files, Consent consent) throws IOException {
        Path folder = Files.createDirectories(first);
        // A listing fails on a disk that falters, where a failed look for the subfolder would say that there is none.
        List<String> names = RealDisk.readOnly(folder).list();
        if (names.contains(MOVED)) {
            // A killed process may have left its name unsynced.
            RealDisk.sync(folder);
            return prepare(folder.resolve(MOVED), files, consent);
        }
        List<String> inUse = names.stream().filter(Segments::isInUse).toList();
        return names.contains(MOVING) || isAnyStuck(folder, inUse, files, consent)
                ? move(folder, inUse, files, consent)
                : folder;
    }

    /// Renaming a file to its own name changes nothing, but needs its inode.
    private static boolean isAnyStuck(Path folder, List<String> names, Renamer files, Consent consent)
            throws IOException {
        for (String name : names) {
            if (!tryToRename(folder.resolve(name), folder.resolve(name), files, consent)) {
                return true;
            }
        }
        return false;
    }

    private static Path move(Path folder, List<String> names, Renamer files, Consent consent) throws IOException {
        Path moving = Files.createDirectories(folder.resolve(MOVING));
        RealDisk.sync(folder);
        // Newest first, so that an export finds no gap in what an unfinished move has left.
        for (String name : names.reversed()) {
            if (!tryToRename(folder.resolve(name), moving.resolve(name), files, consent)) {
                LOG.warn("{} cannot be renamed, so the log moves on without it. Check the disk.", folder.resolve(name));
                // An empty file takes its place, so that a missing segment is found as damage.
                FileChannel.open(moving.resolve(name), CREATE, WRITE).close();
            }
        }
        RealDisk.sync(moving);
        RealDisk.sync(folder);
        files.rename(moving, folder.resolve(MOVED));
        RealDisk.sync(folder);
        return folder.resolve(MOVED);
    }

    private static boolean tryToRename(Path from, Path to, Renamer files, Consent consent) throws IOException {
        FileReadRetries.Read<Boolean> rename = () -> {
            files.rename(from, to);
            return true;
        };
        return new FileReadRetries(consent)
                .attempt(rename, Segments::isBadInode)
                .isPresent();
    }
}
