package io.landfall.storage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/// RocksDB's native code, which has to be unpacked into the temporary folder.
final class RocksLibrary {
    private static boolean isLoaded;

    private RocksLibrary() {}

    /// Deletes the unpacked library at once. Left to RocksDB, every killed process would leave 17 MB behind.
    ///
    /// @throws StoreFailure if it cannot be unpacked or run
    static synchronized void load() {
        if (isLoaded) {
            return;
        }
        try {
            File unpacked = Files.createTempDirectory("landfall-rocksdb").toFile();
            try {
                NativeLibraryLoader.getInstance().loadLibrary(unpacked.getPath());
                RocksDB.loadLibrary();
                isLoaded = true;
            } finally {
                for (File file : Objects.requireNonNull(unpacked.listFiles())) {
                    file.delete();
                }
                unpacked.delete();
            }
        } catch (IOException | UnsatisfiedLinkError e) {
            throw new StoreFailure(
                    StoreFailure.Kind.OTHER,
                    "cannot run RocksDB from the temporary folder %s (%s). If that is full or mounted noexec, put -Djava.io.tmpdir=FOLDER in LANDFALL_NODE_JAVA_OPTS, or in LANDFALL_JAVA_OPTS for other commands. `landfall dev` goes by TMPDIR"
                            .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
                    null);
        }
    }
}
