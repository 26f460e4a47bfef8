package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.backup.LandedTransaction;
import io.landfall.core.model.LapseNames;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UndoneFileTest {
    private final Path file;

    UndoneFileTest(@TempDir Path folder) {
        file = folder.resolve("undone.jsonl");
    }

    @Test
    void eachEarlierListIsKept() throws IOException {
        restore("first");
        restore("second");

        assertThat(restore("third")).contains("undone.jsonl.2");
        assertThat(file).content().contains("third").hasLineCount(1);
        assertThat(earlier(1)).content().contains("first");
        assertThat(earlier(2)).content().contains("second");
    }

    @Test
    void aRestoreThatUndoesNothingLeavesNoListToPassForItsOwn() throws IOException {
        assertThat(restore()).isEmpty();
        assertThat(file).doesNotExist();
        restore("first");

        assertThat(restore()).contains("undone.jsonl.1");
        assertThat(file).isEmptyFile();
        assertThat(earlier(1)).content().contains("first");
    }

    @Test
    void aResumedRestoreLeavesOneList() throws IOException {
        restore("a");
        restore("a", "b");
        restore("a", "b");

        assertThat(file).content().hasLineCount(2);
        assertThat(earlier(1)).doesNotExist();
    }

    @Test
    void lapsesAreCountedApart() throws IOException {
        String timed = LapseNames.of(true, 1_800_000_000_000L, 7, 2, 0).toString();
        String untimed = LapseNames.of(false, 1_800_000_000_000L, 7, 2, 1).toString();

        assertThat(restore(timed, "expiry-of-a-card", untimed)).contains("are undone: 1,", "not listed: 2");
        assertThat(file).content().contains("expiry-of-a-card").hasLineCount(1);
    }

    private Path earlier(int number) {
        return Path.of(file + "." + number);
    }

    private String restore(String... undone) throws IOException {
        try (UndoneFile list = new UndoneFile(file)) {
            for (String id : undone) {
                list.add(new LandedTransaction(id, Instant.EPOCH, LandedTransaction.Kind.COMMITTED, List.of("orders")));
            }
            list.sync();
            return list.summary();
        }
    }
}
