package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.Change;
import io.landfall.api.Outcome;
import io.landfall.backup.Target;
import io.landfall.simulator.world.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The known issues of a cluster that goes on from a copy, and has no trace of what its original did afterwards.
class LostHistoryTest {
    @AutoClose
    private final BackupScene original = new BackupScene(1);

    /// See "After a restore, a name that landed after the backup's end runs as new".
    @Test
    void knownIssueANameFromAfterTheBackupsEndCommitsTwice(@TempDir Path folder) throws IOException {
        original.access.create("money");
        original.backUp(folder);
        original.commit("late", "money");

        try (BackupScene restored = new BackupScene(2)) {
            restored.restore(folder, new Target.Latest());
            Outcome resent = restored.add("late", "money");

            assertThatThrownBy(() -> assertThat(resent.getOutcome()).isEqualTo(Outcome.Kind.LOST))
                    .hasMessageContaining("COMMITTED");
            assertThat(restored.counter("money")).isEqualTo(1);
        }
    }

    /// See "Two copies of a whole cluster have one ID".
    @Test
    void knownIssueACopyOfAllDisksTakesACursorOfItsOriginal() {
        original.access.create("money");
        List<Machine.Image> copies = original.copyDisks();
        original.commit("in-the-original", "money");
        String cursor =
                original.call("changes { collection: 'money' }").getChanges().getCursor();

        original.returnTo(copies);
        original.commit("skipped", "money");
        original.commit("shown", "money");
        Answer page = original.call("changes { collection: 'money' cursor: '" + cursor + "' }");

        assertThat(page.getChanges().getChangesList())
                .map(Change::getTransaction)
                .containsExactly("shown");
        assertThatThrownBy(() -> assertThat(page.hasFailure()).isTrue()).isInstanceOf(AssertionError.class);
    }
}
