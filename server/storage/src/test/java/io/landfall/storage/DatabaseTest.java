package io.landfall.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

class DatabaseTest {
    @Test
    void aFlushBehindTwoOfRocksDbsOwnStopsNoWrites(@TempDir Path folder) throws RocksDBException {
        try (Database database = new Database(folder);
                FlushOptions inBackground = new FlushOptions().setWaitForFlush(false)) {
            for (int bytes : new int[] {20 << 20, 1}) {
                put(database, bytes);
                database.run(
                        rocks -> rocks.flush(inBackground, database.families().all()));
            }
            put(database, 1);
            database.flush();
        }
        assertThat(folder.resolve("LOG")).content().doesNotContain("Stopping writes");
    }

    private static void put(Database database, int bytes) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            batch.put(database.families().of(Store.Table.KEYS, 0), new byte[1], new byte[bytes]);
            database.write(batch);
        }
    }
}
