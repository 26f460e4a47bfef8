package io.landfall.server.process;

import io.landfall.core.ledger.ImportedLedger;
import io.landfall.storage.ScratchTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// An [ImportedLedger] in a temporary folder, since a cluster's outcomes do not fit in memory.
final class ScratchLedger implements AutoCloseable {
    private record OnDisk(ScratchTable table) implements ImportedLedger.Table {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return table.get(key);
        }

        @Override
        public void put(byte[] key, byte[] value) {
            table.put(key, value);
        }

        @Override
        public void forEach(BiConsumer<byte[], byte[]> visitor) {
            table.forEach(visitor);
        }
    }

    final ImportedLedger ledger;

    private final Path folder;
    private final ScratchTable rows;
    private final ScratchTable landings;

    ScratchLedger(int shards) throws IOException {
        Path parent = Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
        folder = Files.createTempDirectory(parent, "landfall-import");
        rows = new ScratchTable(folder.resolve("rows"));
        landings = new ScratchTable(folder.resolve("landings"));
        ledger = new ImportedLedger(shards, new OnDisk(rows), new OnDisk(landings));
    }

    @Override
    public void close() throws IOException {
        rows.close();
        landings.close();
        new FileTree.Local().delete(folder);
    }
}
