package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.Command.landfall;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// Runs the repair worker of `docs/building.md` as it is printed there.
class GuideTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    private static final String PROGRAM = """
            import io.landfall.api.*;
            import io.landfall.client.Landfall;
            import io.landfall.client.Outcome;
            import java.util.concurrent.locks.LockSupport;

            void main(String[] args) {
                Landfall landfall = Landfall.connect(args[0]);
                // It ends once only the partial that it gives up is left.
                Thread.ofPlatform().start(() -> {
                    while (landfall.partials().count() > 1) LockSupport.parkNanos(50_000_000);
                    landfall.close();
                });
                %s
            }
            """;

    @Test
    void theWorkerCreditsEveryInvoiceThatARedoCannotFinishButNoOtherAndOversellsNothing(@TempDir Path temp)
            throws IOException {
        Landfall landfall = cluster.client();
        List.of("invoices", "capacity").forEach(landfall::createCollection);
        Stranded.bookings(
                cluster,
                "invoices",
                "capacity",
                List.of("full"),
                (draft, _) -> draft.label("book").context("owed/17"));
        strand(landfall, "checks", new Draft().expect("capacity", "checks", 0));
        strand(landfall, "puts", new Draft().put("capacity", "puts", 7));
        strand(landfall, "adds", new Draft().expect("capacity", "adds", 0).add("capacity", "adds", -3));
        strand(landfall, "unbilled", new Draft().put("invoices", "unbilled", 950), "capacity", "invoices");
        Map.of("checks", "only checked", "puts", "would overwrite", "adds", "what it checked has changed")
                .forEach((id, why) -> assertThat(
                                landfall("partials", "repair", id, "--redo", "--cluster", cluster.addresses())
                                        .error())
                        .contains(why));

        String guide = Files.readString(Command.ROOT.resolve("docs/building.md"));
        int start = guide.indexOf("landfall.repairs(");
        Path worker = Files.writeString(
                temp.resolve("Worker.java"), PROGRAM.formatted(guide.substring(start, guide.indexOf("```", start))));
        landfall("java", worker, cluster.addresses()).succeeded();

        assertThat(landfall.partials()).map(Outcome::id).containsExactly("unbilled");
        assertThat(landfall.read("invoices", "owed/17").getInt()).isEqualTo(-4 * 950);
        assertThat(landfall.read("capacity", List.of("checks", "puts", "adds")).getEntriesList())
                .allMatch(entry -> entry.getTransaction().startsWith("rival-"));
    }

    /// The invoice lands, and then a rival writes the key of this ID in `capacity`.
    private static void strand(Landfall landfall, String id, Draft capacity) {
        strand(landfall, id, capacity, "invoices", "capacity");
    }

    private static void strand(Landfall landfall, String id, Draft draft, String lands, String misses) {
        cluster.setFaults(stall(misses, COMMIT));
        var victim = landfall.async()
                .submit(draft.label("book").context("owed/17").add(lands, id, 950).toBuilder(id)
                        .setHold(seconds(1))
                        .build());
        Await.until("one part lands", () -> landfall.read(lands, id).getInt() == 950);
        String rival = "rival-" + id;
        var overtaking = landfall.async()
                .submit(new Draft()
                        .add(lands, id, 1).put(misses, id, 1).toBuilder(rival)
                                .setTimeout(seconds(30))
                                .build());
        Await.until("a rival has taken the key", () -> landfall.read(lands, id).getInt() == 951);
        cluster.heal();
        assertThat(overtaking.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(victim.join()).isInstanceOf(Outcome.Partial.class);
    }
}
