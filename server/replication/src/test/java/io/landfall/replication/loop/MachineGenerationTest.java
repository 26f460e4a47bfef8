package io.landfall.replication.loop;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A file stands in for the device.
@EnabledOnOs(OS.LINUX)
class MachineGenerationTest {
    @Test
    void aRestoreStopsTheNodeAndALiveMigrationDoesNot(@TempDir Path folder) throws IOException {
        Path device = folder.resolve("vmclock");
        write(device, page("VCLK", 4096, 256).putLong(104, 7));
        MachineGeneration generation = new MachineGeneration(device);
        assertThat(generation.atStart()).isEqualTo(7);

        write(device, page("VCLK", 4096, 256).putLong(104, 7).putLong(16, 1));
        Halt.throwing(_ -> {}, generation::requireUnchanged);

        write(device, page("VCLK", 4096, 256).putLong(104, 8));
        assertThatThrownBy(() -> Halt.throwing(_ -> {}, generation::requireUnchanged))
                .hasMessageContaining("restored from a snapshot");
    }

    @ParameterizedTest
    @CsvSource({"JUNK, 4096, 256", "VCLK, 104, 256", "VCLK, 4096, 255"})
    void aPageThatPromisesNoCounterIsNotRead(String magic, int size, long flags, @TempDir Path folder)
            throws IOException {
        Path device = folder.resolve("vmclock");
        write(device, page(magic, size, flags).putLong(104, 7));

        assertThat(new MachineGeneration(device).atStart()).isZero();
    }

    @Test
    void withoutAUsableDeviceTheNodeRuns(@TempDir Path folder) {
        assertThat(new MachineGeneration(folder.resolve("none")).atStart()).isZero();
        assertThat(new MachineGeneration(folder).atStart()).isZero();
    }

    private static ByteBuffer page(String magic, int size, long flags) {
        return ByteBuffer.allocate(4096)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(magic.getBytes(US_ASCII))
                .putInt(size)
                .putLong(24, flags);
    }

    /// In place, since it is mapped.
    private static void write(Path device, ByteBuffer page) throws IOException {
        Files.write(device, page.array(), CREATE);
    }
}
