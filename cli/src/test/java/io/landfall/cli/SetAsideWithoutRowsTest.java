package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.storage.RocksStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A member whose state was damaged sets aside its log entries alone. They may be a collection's confirmed writes.
class SetAsideWithoutRowsTest {
    @Test
    void itsEntriesAreMentionedAndItIsNotDeniedToBeACollections(@TempDir Path data) throws IOException {
        try (RocksStore store = RocksStore.open(data.resolve("state"), _ -> {})) {
            store.setAside(3, new byte[1]).join();
        }
        StringWriter errors = new StringWriter();

        int code = Main.commandLine()
                .setErr(new PrintWriter(errors))
                .execute("set-aside", data.resolve("set-aside/group-3.1.rows").toString());

        assertThat(code).isOne();
        assertThat(errors.toString())
                .contains("no rows", "may have been confirmed")
                .doesNotContain("not a copy of a collection");
    }
}
