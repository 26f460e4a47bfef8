package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import io.landfall.simulator.world.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingSegmentTest {
    private static final Duration LIMIT = Duration.ofSeconds(30);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatHasLostItsBeginningIsKeptBeforeItsEntriesAreDiscarded(boolean losesPower) throws IOException {
        Cluster cluster = new Cluster(1, 3, RaftSettings.defaults());
        Machine machine = cluster.machine(0).configure(2, 2000);
        cluster.bootAll().awaitConvergence();
        cluster.world.runFor(Duration.ofSeconds(5));
        machine.crash();
        if (losesPower) {
            machine.losePower();
        }
        machine.disk().delete(files(machine, ".log").getFirst());
        List<String> rest = files(machine, ".log");

        cluster.boot(0);

        assertThat(rest)
                .hasSizeGreaterThan(2)
                .allMatch(name -> files(machine, ".damaged").stream().anyMatch(copy -> copy.startsWith(name)));
        cluster.awaitConvergence();
    }

    @Test
    void aLogThatWasOnlyTrimmedIsNotCopied() {
        Cluster cluster = new Cluster(1, 3, RaftSettings.tiny());
        cluster.extraEntryBytes = 2000;
        cluster.bootAll().await("every group is settled", LIMIT, cluster::isSettled);
        for (int restart = 0; restart < 20; restart++) {
            cluster.world.runFor(Duration.ofMillis(1000 + 37 * restart));
            cluster.machine(0).losePower();
            cluster.boot(0);
        }
        assertThat(cluster.machine(0).process().log().start()).as("trimmed").isGreaterThan(100_000);
        assertThat(files(cluster.machine(0), ".damaged")).isEmpty();
    }

    private static List<String> files(Machine machine, String suffix) {
        return machine.disk().list().stream()
                .filter(name -> name.endsWith(suffix))
                .toList();
    }
}
