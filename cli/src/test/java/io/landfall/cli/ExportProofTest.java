package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.server.process.UnderWay;
import io.landfall.server.process.UnderWay.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportProofTest {
    private static final List<Integer> FIVE = List.of(0, 1, 2, 3, 4);
    private static final Group EARLY = new Group(7, 1, 30);
    private static final Group LATE = new Group(7, 2, 20);

    private final ExportProof proof = new ExportProof();
    private boolean areNoted = true;

    @Test
    void aMajorityProvesOnlyACopyThatIsAsNewAsItsBestLog() {
        logs(EARLY, FIVE, 0, 1);
        assertThat(proof.covers(EARLY)).isFalse();
        logs(LATE, FIVE, 2);

        assertThat(proof.covers(LATE)).isTrue();
        assertThat(proof.covers(EARLY)).isFalse();
        assertThat(proof.coversTheCatalog()).isFalse();
    }

    @Test
    void neitherASecondExportNorALearnerCounts() {
        logs(LATE, FIVE, 0, 1, 1, 5);

        assertThat(proof.covers(LATE)).isFalse();
    }

    /// Node 0 may have left since, and 3, 4 and 5 be a majority.
    @Test
    void halfOfTheBestLogsVotersAreTooFew() {
        logs(EARLY, FIVE, 0, 1);
        logs(LATE, List.of(0, 1, 2, 3, 4, 5), 2);
        assertThat(proof.covers(LATE)).isFalse();

        logs(EARLY, FIVE, 5);
        assertThat(proof.covers(LATE)).isTrue();
    }

    @Test
    void logsWithoutNotesProveNothingUnlessNoVoterIsMissing() {
        logs(EARLY, FIVE, 0, 1);
        areNoted = false;
        logs(EARLY, FIVE, 2, 3);
        assertThat(proof.covers(EARLY)).isFalse();

        logs(EARLY, FIVE, 4);
        assertThat(proof.covers(EARLY)).isTrue();
        assertThat(proof.trustsUnnotedLogs()).isTrue();

        areNoted = true;
        logs(EARLY, FIVE, 4);
        assertThat(proof.trustsUnnotedLogs()).isFalse();
    }

    @Test
    void theNewestCatalogSaysWhetherARestoreHadEnded() {
        proof.consider(List.of(new UnderWay.Restore(8, true), new UnderWay.Restore(7, false)));
        assertThat(proof.wasBeingRestored()).isTrue();

        proof.consider(List.of(new UnderWay.Restore(9, false), new UnderWay.Restore(8, true)));
        assertThat(proof.wasBeingRestored()).isFalse();
    }

    private void logs(Group end, List<Integer> voters, int... nodes) {
        for (int node : nodes) {
            proof.consider(List.of(new UnderWay.Log(end, node, voters, areNoted)));
        }
    }
}
