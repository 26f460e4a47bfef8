package io.landfall.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeTest {
    @Test
    void itEndsThoughACrashHasCutABlobFileShortAndKeepsWhatIsLive(@TempDir Path folder) throws Exception {
        byte[] key = {1};
        byte[] value = new byte[100_000];
        new Random(1).nextBytes(value);
        try (RocksStore store = RocksStore.open(folder, _ -> {})) {
            store.write(3, rows -> rows.put(Store.Table.HISTORY, key, value)).join();
            store.flush().join();
        }
        Path whole = blobsIn(folder).getFirst();
        Path unfinished = Files.write(folder.resolve("000900.blob"), Arrays.copyOf(Files.readAllBytes(whole), 50_000));

        try (RocksStore store = RocksStore.open(folder, _ -> {})) {
            store.purge().get(60, SECONDS);

            assertThat(blobsIn(folder)).doesNotContain(whole, unfinished);
            assertThat(store.read(3, rows -> rows.get(Store.Table.HISTORY, key)).join())
                    .isEqualTo(value);
        }
    }

    private static List<Path> blobsIn(Path folder) throws Exception {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".blob")).toList();
        }
    }
}
