package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// Runs the short form of `testing/audit/`, whose client and checker share nothing with the system.
/// Its nodes listen on a loopback address of their own, so no other test has their ports.
@EnabledOnOs(OS.LINUX)
class AuditTest {
    @Test
    void anOutsiderFindsEveryPromiseKept(@TempDir Path folder) throws Exception {
        assertSucceeds(folder, "../audit/run", "--short");
    }

    @Test
    void alsoInConvoys(@TempDir Path folder) throws Exception {
        assertSucceeds(folder, "../audit/run", "--short", "--node-option=--convoys");
    }

    @Test
    void alsoWhenPowerCutsUnderAConvoyDropAndTearUnsyncedWrites(@TempDir Path folder) throws Exception {
        assumeTrue(System.getenv("CI") != null || isOnThePath("cc"), "dropping writes needs a C compiler");
        assertSucceeds(
                folder,
                "../audit/run",
                "--short",
                "--node-option=--convoys",
                "--faults",
                "lose_unsynced",
                "tear_unsynced");
    }

    @Test
    void itFindsCyclesAcrossCollections(@TempDir Path folder) throws Exception {
        assertSucceeds(folder, "../audit/test_serial.py");
    }

    private static void assertSucceeds(Path folder, String... command) throws Exception {
        assumeTrue(System.getenv("CI") != null || isOnThePath("python3"), "the audit needs python3");
        Path output = folder.resolve("verdict.txt");
        Process audit = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            int code = audit.waitFor();
            assertThat(code).withFailMessage("%s", Files.readString(output)).isZero();
        } finally {
            audit.destroy(); // It stops its nodes on SIGTERM.
        }
    }

    private static boolean isOnThePath(String program) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }
}
