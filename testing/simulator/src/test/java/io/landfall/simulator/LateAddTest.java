package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.BackupRequest;
import io.landfall.api.Call;
import io.landfall.api.Entry;
import io.landfall.api.Faults;
import io.landfall.api.Outcome;
import io.landfall.api.SnapshotRead;
import io.landfall.api.SnapshotRequest;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Restore;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Target;
import io.landfall.server.budget.Requester;
import io.landfall.simulator.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// An add that is in a cut commits after one that is not, so its counter never has the value that the cut gives it.
class LateAddTest {
    private static final long LIFE_NANOS = Duration.ofMinutes(10).toNanos();

    private final World world = new World(1);

    @Test
    void aSnapshotAndARestoreCountOnlyTheAddThatIsInTheCut(@TempDir Path path) throws IOException {
        SimulatedCluster cluster = form(world);
        SimulatedAccess access = new SimulatedAccess(world, cluster, LIFE_NANOS);
        BackupFolder folder = new BackupFolder(path);
        access.create("a");
        var _ = access.call(add("first", 1));
        var _ = Backup.run(access, folder, false, BackupSimulationTest.SILENT, _ -> false);
        Host host = cluster.host(0);
        assertThat(await(send(host, snapshot()))
                        .getSnapshot()
                        .getReads(0)
                        .getEntries(0)
                        .getRevision())
                .isEqualTo(1);

        CompletableFuture<Answer> shown = whileAnAddIsLate(cluster, "", () -> send(host, snapshot()));
        assertThat(await(shown).getSnapshot().getReads(0).getEntries(0))
                .isEqualTo(Entry.newBuilder()
                        .setKey("n")
                        .setInt(11)
                        .setRevision(1L << 62)
                        .setTransaction("late")
                        .build());
        var _ = whileAnAddIsLate(
                cluster,
                "2",
                () -> host.nodeService()
                        .backup(
                                Requester.NODE,
                                "",
                                BackupRequest.newBuilder().setTakeCut(true).build(),
                                10_000));
        var _ = Backup.run(access, folder, false, BackupSimulationTest.SILENT, _ -> false);
        World other = new World(2);
        SimulatedAccess restored = new SimulatedAccess(other, form(other), LIFE_NANOS);
        var _ = Restore.run(
                restored,
                RestorePlan.choose(folder, new Target.Before("outside2"), BackupSimulationTest.SILENT),
                BackupSimulationTest.SILENT,
                _ -> {});
        Entry counter = restored.call(snapshot()).getSnapshot().getReads(0).getEntries(0);
        assertThat(counter.getInt()).isEqualTo(121);
        assertThat(counter.getRevision()).isGreaterThan(1L << 40);
    }

    @Test
    void aCutThatWaitsForTheAddNamesItsCollectionOnlyToThoseWhoAskedForThat() {
        SimulatedCluster cluster = form(world);
        SimulatedAccess access = new SimulatedAccess(world, cluster, LIFE_NANOS);
        access.create("a");
        access.create("b");
        Host host = cluster.host(0);
        var _ = access.call(add("first", 1));
        loseCommits(cluster);
        var _ = send(host, add("late", 10));
        world.runFor(Duration.ofMillis(100));
        var ofOther = snapshot();
        ofOther.getSnapshotBuilder().getReadsBuilder(0).setCollection("b");

        assertThat(await(send(host, snapshot())).getFailure().getMessage()).contains("no cut", "'a'");
        assertThat(await(send(host, ofOther)).getFailure().getMessage())
                .contains("no cut")
                .doesNotContain("'a'");
    }

    private static void loseCommits(SimulatedCluster cluster) {
        Faults lost = Faults.newBuilder()
                .addStalls(Faults.Stall.newBuilder().setStep(Faults.Stall.Step.COMMIT))
                .build();
        cluster.members().forEach(each -> each.nodeService().setFaults(lost));
    }

    /// Loses the COMMIT of an add of 10, asks for the cut, and adds 100 before that COMMIT is repeated.
    private <T> T whileAnAddIsLate(SimulatedCluster cluster, String suffix, Supplier<T> cut) {
        Host host = cluster.host(0);
        loseCommits(cluster);
        var _ = send(host, add("late" + suffix, 10));
        world.runFor(Duration.ofMillis(100));
        T result = cut.get();
        world.runFor(Duration.ofMillis(200));
        cluster.members().forEach(each -> each.nodeService().setFaults(Faults.getDefaultInstance()));
        assertThat(await(send(host, add("outside" + suffix, 100))).getOutcome().getOutcome())
                .isEqualTo(Outcome.Kind.COMMITTED);
        return result;
    }

    private static SimulatedCluster form(World in) {
        SimulatedCluster cluster = new SimulatedCluster(in, Plans.idle(2, List.of()));
        cluster.members().forEach(Host::start);
        assertThat(in.runUntilSeen(cluster::isWhole, Simulation.PATIENCE)).isTrue();
        in.runFor(Duration.ofSeconds(20));
        return cluster;
    }

    private static Call.Builder add(String id, long delta) {
        Call.Builder call = Call.newBuilder();
        call.getSubmitBuilder()
                .setId(id)
                .addPartsBuilder()
                .setCollection("a")
                .addActionsBuilder()
                .getAddBuilder()
                .setKey("n")
                .setDelta(delta);
        return call;
    }

    private static Call.Builder snapshot() {
        return Call.newBuilder()
                .setSnapshot(SnapshotRequest.newBuilder()
                        .addReads(SnapshotRead.newBuilder().setCollection("a").addKeys("n")));
    }

    private static CompletableFuture<Answer> send(Host host, Call.Builder call) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        host.machine.process().after(0, () -> host.nodeService().call(List.of(call.build()), answer::complete));
        return answer;
    }

    private Answer await(CompletableFuture<Answer> answer) {
        assertThat(world.runUntil(answer::isDone, Simulation.PATIENCE)).isTrue();
        return answer.join();
    }
}
