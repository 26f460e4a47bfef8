package io.landfall.replication.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/// Names the newest segment in a file of its own. A log that has lost that segment looks just like an older one, so
/// an export could not otherwise say that it is short.
///
/// It is only a hint, and is not synced: one that is lost, torn or old only checks less.
final class NewestSegment {
    private static final String NAME = "NEWEST";

    private NewestSegment() {}

    static void note(Path folder, String segment) {
        try {
            Files.writeString(folder.resolve(NAME), segment, ISO_8859_1, CREATE, WRITE);
        } catch (IOException _) {
            // If the disk is at fault, the log's own writes will show it.
        }
    }

    /// Tells a disk that falters from a bad sector in a segment, which leaves this file readable.
    static void requireReadable(Path folder) throws IOException {
        Path file = folder.resolve(NAME);
        PageCache.evict(file, 0);
        try {
            var _ = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            // Nothing speaks against a bad sector.
        } catch (IOException _) {
            // It has no cause, since a node that stops prints only the root one.
            throw new IOException(
                    "the disk fails the reads of a segment and of " + file + ". Try again once it is sound. If this"
                            + " lasts, and every group serves, delete that file: the segment then counts as damaged");
        }
    }

    static boolean isMissing(Path folder) {
        try {
            String noted = Files.readString(folder.resolve(NAME), ISO_8859_1);
            return Segments.SEGMENT_NAME.matcher(noted).matches()
                    && RealDisk.readOnly(folder).list().stream()
                            .filter(Segments.SEGMENT_NAME.asMatchPredicate())
                            .allMatch(name -> name.compareTo(noted) < 0);
        } catch (IOException _) {
            return false;
        }
    }
}
