package io.landfall.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.checker.Report;
import io.landfall.torture.Scenario;
import io.landfall.torture.Torture;
import io.landfall.torture.TorturePlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

final class Tortures {
    private static final long SEED = 1;
    private static final Duration LENGTH = Duration.ofSeconds(35);

    private Tortures() {}

    /// Requires every promise to be kept. A failure leaves the history and the nodes' logs in `target/torture/`.
    static Report survive(Scenario scenario, boolean convoys) throws IOException {
        return survive(scenario, convoys, LENGTH);
    }

    static Report survive(Scenario scenario, boolean convoys, Duration length) throws IOException {
        String name = scenario + (convoys ? "-in-convoys" : "");
        Path evidence = Path.of("target", "torture", name);
        Report report;
        try {
            report = new Torture(
                            TorturePlan.of(SEED, length).withConvoys(convoys), evidence, false, System.out::println)
                    .local(scenario);
        } finally {
            try (var logs = Files.newDirectoryStream(Files.createDirectories(evidence), "*.log")) {
                for (Path log : logs) {
                    NodeLogs.add(name + "-" + log.getFileName(), Files.readAllLines(log, ISO_8859_1));
                }
            }
        }
        assertThat(report.passed())
                .withFailMessage(
                        "%s%nEvidence: %s%nAgain: ./landfall torture --scenario %s --seed %d --seconds %d%s",
                        report,
                        evidence.toAbsolutePath(),
                        scenario,
                        SEED,
                        length.toSeconds(),
                        convoys ? " --convoys" : "")
                .isTrue();
        return report;
    }
}
