package io.landfall.storage;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.Status;

/// A process in which one byte of a table cannot be read by position, which is how RocksDB reads.
@EnabledOnOs(OS.LINUX)
class BadSectorTest {
    private static final String TABLE = "000007.sst";
    private static final int TABLE_BYTES = 200_000;

    static final class Judge {
        public static void main(String[] arguments) {
            Path folder = Path.of(arguments[0]);
            String error = "While pread offset 0 len 4096: " + folder.resolve(TABLE) + ": Input/output error";
            StoreFailure failure = StoreFailure.of(folder, new Status(Status.Code.IOError, Status.SubCode.None, error));
            System.out.println("passed=" + failure.hasPassed());
        }
    }

    @ParameterizedTest
    @CsvSource({"199999, false", "1000000, true"})
    void aFailedReadHasPassedOnlyIfTheWholeTableCanBeReadAsRocksDbReadsIt(
            int badOffset, boolean hasPassed, @TempDir Path temp) throws Exception {
        Path table = Files.write(temp.resolve(TABLE), new byte[TABLE_BYTES]);
        Path output = temp.resolve("output");
        ProcessBuilder judge = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Judge.class.getName(),
                        temp.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        Path shim = Shims.compile("../../testing/system-tests/src/test/resources/bad-sector.c", temp);
        judge.environment().put("LD_PRELOAD", shim.toString());
        judge.environment().put("BAD_INODES", "," + Files.getAttribute(table, "unix:ino") + ",");
        judge.environment().put("BAD_OFFSET", Integer.toString(badOffset));

        Process process = judge.start();
        try {
            assertThat(process.waitFor(2, MINUTES)).as("it decides").isTrue();
        } finally {
            process.destroyForcibly().waitFor();
        }

        assertThat(output).content().contains("passed=" + hasPassed);
    }
}
