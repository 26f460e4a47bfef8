package io.landfall.storage;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;

/// Slowly reads every row, at start and then daily, so that RocksDB checks every checksum. Otherwise rows that nobody
/// reads could rot on one member after another, until no good copy was left. So could the [Manifest].
///
/// Meanwhile it looks every few seconds whether the store's files still have their names. A removed file goes on
/// reading through its descriptor, so the node would count as sound until its next flush or start.
final class Scrubber implements Runnable {
    private static final int STEP_BYTES = 1 << 20;
    private static final int BYTES_CHARGED_PER_ROW = 256;
    private static final Duration BETWEEN_STEPS = Duration.ofMillis(125);
    private static final Duration BETWEEN_PASSES = Duration.ofDays(1);

    private static final Duration BETWEEN_NAME_CHECKS = Duration.ofSeconds(5);

    private final Database database;
    private long untilNameCheckNanos = BETWEEN_NAME_CHECKS.toNanos();

    Scrubber(Database database) {
        this.database = database;
    }

    @Override
    public void run() {
        try {
            while (true) {
                for (ColumnFamilyHandle family : database.families().all()) {
                    for (byte[] next = step(family, new byte[0]); next.length > 0; next = step(family, next)) {
                        rest(BETWEEN_STEPS);
                    }
                }
                rest(BETWEEN_PASSES);
                checkManifest();
            }
        } catch (InterruptedException | StoreFailure _) {
            // The store is closing, or has already reported the failure.
        }
    }

    private void rest(Duration time) throws InterruptedException {
        for (long left = time.toNanos(); left > 0; ) {
            long nanos = Math.min(left, untilNameCheckNanos);
            Thread.sleep(Duration.ofNanos(nanos));
            left -= nanos;
            untilNameCheckNanos -= nanos;
            if (untilNameCheckNanos == 0) {
                untilNameCheckNanos = BETWEEN_NAME_CHECKS.toNanos();
                var _ = database.read(rocks -> {
                    Manifest.checkNames(rocks, database.folder());
                    return true;
                });
            }
        }
    }

    void checkManifest() {
        var _ = database.read(rocks -> {
            Manifest.check(rocks, database.folder());
            return true;
        });
    }

    /// Returns the key to go on from, or an empty one at the end of the family.
    private byte[] step(ColumnFamilyHandle family, byte[] start) {
        return database.read(rocks -> {
            ByteBuffer ignored = ByteBuffer.allocate(1);
            try (ReadOptions options = new ReadOptions().setFillCache(false);
                    RocksIterator rows = rocks.newIterator(family, options)) {
                long bytes = 0;
                for (rows.seek(start); rows.isValid() && bytes < STEP_BYTES; rows.next()) {
                    bytes += BYTES_CHARGED_PER_ROW + rows.value(ignored.clear());
                }
                rows.status();
                return rows.isValid() ? rows.key() : new byte[0];
            }
        });
    }
}
