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

    @Test
    void theCacheGivesUpTheBlocksOfAFileThatWasMergedAway(@TempDir Path folder) throws Exception {
        try (Database database = new Database(folder)) {
            var family = database.families().of(Store.Table.KEYS, 0);
            KeyPrefix prefix = new KeyPrefix(0, 0);
            for (int flush = 0; flush < 2; flush++) {
                try (WriteBatch batch = new WriteBatch()) {
                    for (byte key = 0; key < 100; key++) {
                        batch.put(family, prefix.before(new byte[] {key}), new byte[50_000]);
                    }
                    database.write(batch);
                }
                database.flush();
            }
            for (byte key = 0; key < 100; key++) {
                var _ = database.get(prefix, new byte[] {key}, length -> length);
            }
            assertThat(cachedBytes(database)).isGreaterThan(5_000_000);

            database.run(rocks -> rocks.compactRange(family));

            for (int wait = 0; wait < 3_000 && cachedBytes(database) >= 2_000_000; wait++) {
                Thread.sleep(20);
            }
            assertThat(cachedBytes(database)).isLessThan(2_000_000);
        }
    }

    private static long cachedBytes(Database database) {
        return database.call(rocks -> rocks.getLongProperty("rocksdb.block-cache-usage"));
    }

    private static void put(Database database, int bytes) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            batch.put(database.families().of(Store.Table.KEYS, 0), new byte[1], new byte[bytes]);
            database.write(batch);
        }
    }
}
