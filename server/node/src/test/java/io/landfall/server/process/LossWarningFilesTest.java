package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.LossWarning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LossWarningFilesTest {
    @Test
    void aWarningOutlivesItsProcessUntilItsFileIsDeletedAndCanThenBeRaisedAgain(@TempDir Path data) throws IOException {
        new LossWarningFiles(data, new FileTree.Local()).raise(LossWarning.COMMITTED_ENTRIES);

        LossWarningFiles restarted = new LossWarningFiles(data, new FileTree.Local());
        assertThat(restarted.raised()).containsExactly(LossWarning.COMMITTED_ENTRIES);
        Files.delete(data.resolve("COMMITTED-ENTRIES-DROPPED"));
        assertThat(restarted.raised()).isEmpty();
        restarted.raise(LossWarning.COMMITTED_ENTRIES);
        assertThat(restarted.raised()).containsExactly(LossWarning.COMMITTED_ENTRIES);
    }
}
