package io.landfall.storage;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.stream.Stream;

/// Tells a disk that fails all reads from one with bad sectors. Giving a state up gains nothing on the first, since a
/// copy from peers could not be read either.
public final class FalteringDisk {
    private FalteringDisk() {}

    /// Whether the store in the folder has several tables, and the end of none can be read.
    public static boolean failsEveryRead(Path folder) {
        File[] tables = folder.toFile().listFiles(file -> file.getName().endsWith(".sst") && file.length() > 0);
        return tables != null && tables.length > 1 && Stream.of(tables).allMatch(FalteringDisk::failsToRead);
    }

    private static boolean failsToRead(File table) {
        try (FileChannel file = FileChannel.open(table.toPath())) {
            file.read(ByteBuffer.allocate(1), Math.max(0, file.size() - 1));
            return false;
        } catch (IOException e) {
            return StoreFailure.isFaultOfDisk(e);
        }
    }
}
