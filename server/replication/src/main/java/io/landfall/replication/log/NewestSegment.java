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

    /// A hint that cannot be read may name a missing one.
    static boolean isMissing(Path folder) {
        try {
            String noted = Files.readString(folder.resolve(NAME), ISO_8859_1);
            return Segments.SEGMENT_NAME.matcher(noted).matches()
                    && RealDisk.readOnly(folder).list().stream()
                            .filter(Segments.SEGMENT_NAME.asMatchPredicate())
                            .allMatch(name -> name.compareTo(noted) < 0);
        } catch (IOException e) {
            return !(e instanceof NoSuchFileException);
        }
    }
}
