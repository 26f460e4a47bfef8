package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Other users of the machine can neither read a node's data nor hold its lock.
class DataFolderModesTest {
    private static final String OPEN = "rwxr-xr-x";

    @Test
    void aNewFolderIsItsOwnersAlone(@TempDir Path parent) throws IOException {
        try (DataFolder folder = DataFolder.lock(parent.resolve("data"))) {
            assertThat(mode(folder.root())).isEqualTo("rwx------");
        }
    }

    @Test
    void aFolderThatWasThereKeepsItsModeAndGetsPrivateParts(@TempDir Path root) throws IOException {
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString(OPEN));
        try (DataFolder folder = DataFolder.lock(root)) {
            folder.makeParts();
        }
        assertThat(mode(root)).isEqualTo(OPEN);
        for (String part : List.of("lock", "log", "state")) {
            assertThat(mode(root.resolve(part))).as(part).endsWith("------");
        }
    }

    @Test
    void partsThatWereRestoredWithOtherModesAreMadePrivate(@TempDir Path root) throws IOException {
        List<String> parts = List.of("lock", "log", "state", "salvaging", "set-aside");
        for (String part : parts) {
            Path path = root.resolve(part);
            Files.setPosixFilePermissions(
                    part.equals("lock") ? Files.createFile(path) : Files.createDirectory(path),
                    PosixFilePermissions.fromString(OPEN));
        }
        DataFolder.lock(root).close();
        for (String part : parts) {
            assertThat(mode(root.resolve(part))).as(part).isEqualTo("rwx------");
        }
    }

    private static String mode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
