package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.Command.landfall;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static org.assertj.core.api.Assertions.assertThat;
/// Runs the repair worker of `docs/building.md` as it is printed there.

import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class GuideTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private static final String PROGRAM = """
            import io.landfall.api.*;
            import io.landfall.client.Landfall;
            import io.landfall.client.Outcome;

            int saved;

            void save(String cursor) {
                if (++saved == 2) System.exit(0);
            }

            void main(String[] args) {
                Landfall landfall = Landfall.connect(args[0]);
                String savedCursor = "";
                %s
            }
            """;

    @Test
    void theWorkerClosesAPartialWhoseMissingPartOnlyCheckedAndOneThatIsSoldOut(@TempDir Path temp) throws IOException {
        Landfall landfall = cluster.client();
        List.of("invoices", "capacity").forEach(landfall::createCollection);
        Stranded.bookings(cluster, "invoices", "capacity", 1);
        Outcome.Partial onlyChecked = strandACheck(landfall);
        assertThat(landfall("partials", "repair", onlyChecked.id(), "--redo", "--cluster", cluster.addresses())
                        .error())
                .contains("only checked");

        String guide = Files.readString(Command.ROOT.resolve("docs/building.md"));
        int start = guide.indexOf("landfall.followPartials(");
        Path worker = Files.writeString(
                temp.resolve("Worker.java"), PROGRAM.formatted(guide.substring(start, guide.indexOf("```", start))));
        landfall("java", worker, cluster.addresses()).succeeded();

        assertThat(landfall.partials()).isEmpty();
        assertThat(landfall.read("invoices", "owed/17").getInt()).isEqualTo(-2 * 950);
    }

    private static Outcome.Partial strandACheck(Landfall landfall) {
        cluster.setFaults(stall("capacity", COMMIT));
        var victim = landfall.async()
                .submit(new Draft()
                        .add("invoices", "victim", 950).expect("capacity", "closed", 0).toBuilder("victim")
                                .setHold(seconds(1))
                                .build());
        Await.until(
                "its invoice lands", () -> landfall.read("invoices", "victim").getInt() == 950);
        var _ = landfall.async()
                .submit(new Draft()
                        .add("invoices", "rival", 1).put("capacity", "closed", 1).toBuilder("rival")
                                .setTimeout(seconds(30))
                                .build());
        Await.until(
                "a rival has taken the key",
                () -> landfall.read("invoices", "rival").getInt() == 1);
        cluster.heal();
        return (Outcome.Partial) victim.join();
    }
}
