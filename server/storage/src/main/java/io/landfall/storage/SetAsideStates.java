package io.landfall.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/// The stores that a node has given up as damaged, in `set-aside/N/state`. What could not be read then may read now.
public final class SetAsideStates {
    private static final String OWN_MARK = "SALVAGED";

    private SetAsideStates() {}

    /// Newest first. One with a log beside it was set aside because it may be another node's, and is left out.
    ///
    /// @throws UncheckedIOException if the disk does not say which there are
    public static List<Path> in(Path dataFolder) {
        Path all = dataFolder.resolve("set-aside");
        String[] numbers = all.toFile().list((_, name) -> name.matches("[0-9]{1,9}"));
        if (numbers == null && !Files.notExists(all)) {
            throw new UncheckedIOException(new IOException("cannot list " + all + ": check its disk and permissions"));
        }
        return Stream.of(Objects.requireNonNullElse(numbers, new String[0]))
                .sorted(Comparator.<String>comparingInt(Integer::parseInt).reversed())
                .map(number -> all.resolve(number, "state"))
                .filter(state -> exists(state) && !exists(state.resolveSibling("log")))
                .toList();
    }

    private static boolean exists(Path path) {
        boolean exists = Files.exists(path);
        if (!exists && !Files.notExists(path)) {
            throw new UncheckedIOException(
                    new IOException("cannot look for " + path + ": check its disk and permissions"));
        }
        return exists;
    }

    /// Those of them that are known to belong with the node's log.
    static List<Path> ownIn(Path dataFolder) {
        return in(dataFolder).stream()
                .filter(state -> !Files.notExists(state.resolve(OWN_MARK)))
                .toList();
    }

    /// Call before the node's own store is set aside.
    public static void markAsOwn(Path state) throws IOException {
        Files.write(state.resolve(OWN_MARK), new byte[0]);
        try (FileChannel folder = FileChannel.open(state)) {
            folder.force(true);
        }
    }
}
