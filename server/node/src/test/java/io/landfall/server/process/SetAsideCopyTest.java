package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.runtime.RevisionAges;
import io.landfall.core.wire.Bytes;
import io.landfall.server.group.StoredRows;
import io.landfall.storage.RocksStore;
import io.landfall.storage.Store;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetAsideCopyTest {
    @Test
    void itAccountsForEveryRevisionThatItDoesNotShow(@TempDir Path root) throws IOException {
        try (Store store = RocksStore.open(root.resolve("state"), _ -> {})) {
            RevisionAges ages = store.readNow(7, rows -> new RevisionAges(StoredRows.view(rows)));
            ages.skipTo(30);
            store.write(7, rows -> {
                        ages.takeUnsaved().accept(StoredRows.writer(rows));
                        rows.put(Store.Table.STATE, Bytes.of("revision").array(), new byte[] {32});
                    })
                    .join();
            store.setAside(7, new byte[0]).join();
        }

        SetAsideCopy copy = SetAsideCopy.read(root.resolve("set-aside/group-7.1.rows"), _ -> {});

        assertThat(copy.prunedThrough()).isEqualTo(30);
        assertThat(copy.holes()).containsExactly("revisions 31 to 32");
    }
}
