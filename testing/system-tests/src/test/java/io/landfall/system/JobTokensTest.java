package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.landfall.api.AdminGrpc.AdminBlockingStub;
import io.landfall.api.BackupRequest;
import io.landfall.api.ProceedWithoutRequest;
import io.landfall.api.RestoreBatch;
import io.landfall.api.ResumeRequest;
import io.landfall.api.Retention;
import io.landfall.client.Credentials;
import io.landfall.local.Admins;
import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The grants `backup` and `resume` are enough for their commands, and for nothing else.
@SuppressWarnings("NullAway.Init")
class JobTokensTest {
    @TempDir
    static Path temp;

    private static Path authority;
    private static LocalCluster nodes;

    @BeforeAll
    static void start() {
        Path dir = temp.resolve("cluster");
        authority = LocalCluster.authorityIn(dir);
        Command.Result up = landfall(
                "cluster", "up", "--secure", "--dir", dir, "--base-port", FreePorts.base(), "--", "--loops", 2);
        nodes = LocalCluster.open(dir);
        up.succeeded();
        List.of("backup", "resume").forEach(grant -> create(grant, grant).succeeded());
        as("admin", "collections", "--create", "orders").succeeded();
    }

    @AfterAll
    static void stop() {
        NodeLogs.collectAndDestroy(nodes);
    }

    @Test
    void aBackupTokenStartsTheFeedAndBacksUpButShortensNothing() {
        Path folder = temp.resolve("copy");
        assertThat(as("resume", "backup", "--to", folder).error()).contains("grants 'backup'");
        assertThat(as("backup", "backup", "--to", folder).succeeded().err()).contains("now kept for 24h");

        as("admin", "retention", "--feed", "3d").succeeded();
        Await.until(
                "node 0 has heard",
                () -> nodes.status(0).stream()
                        .anyMatch(status -> status.getRetention().getFeed().getSeconds() == 3 * 86_400));
        Retention.Builder day = Retention.newBuilder().setFeed(TestCluster.seconds(86_400));
        call("backup", admin -> {
            Retention kept = admin.setRetention(day.build()).getRetention();
            assertThat(kept.getFeed().getSeconds()).isEqualTo(Duration.ofDays(3).toSeconds());
        });
        assertDenied(
                "backup",
                admin -> admin.setRetention(
                        day.setChanges(TestCluster.seconds(3600)).build()));
    }

    @Test
    void aResumeTokenEndsAPowerCut() {
        nodes.killAll();
        nodes.members().forEach(nodes::forgetPosition);
        nodes.members().forEach(nodes::launch);
        nodes.members().forEach(nodes::start);
        String list = String.join(",", nodes.addresses());

        assertThat(resumeAs("backup", list).error()).contains("grants 'resume'");
        resumeAs("resume", list).succeeded();
        nodes.awaitServing();
    }

    @Test
    void neitherReadsWritesRestoresOrAdministers() {
        for (String grant : List.of("backup", "resume")) {
            assertThat(as(grant, "get", "orders", "k").error()).contains("grants 'read'");
            assertThat(as(grant, "collections", "--create", "more").error()).contains("grants 'admin'");
            Stream.of(
                            BackupRequest.newBuilder().setShut(true),
                            BackupRequest.newBuilder().setGroup(1).setLoad(RestoreBatch.getDefaultInstance()),
                            BackupRequest.newBuilder().setMarkDropped("orders"))
                    .forEach(step -> assertDenied(grant, admin -> admin.backup(step.build())));
            assertDenied(grant, admin -> admin.proceedWithout(ProceedWithoutRequest.getDefaultInstance()));
            assertDenied(
                    grant,
                    admin -> admin.resume(
                            ResumeRequest.newBuilder().setIsNew(true).build()));
            assertThat(create("narrow", grant + ":orders").error()).contains("take no prefix");
        }
    }

    private static Command.Result create(String name, String grant) {
        return landfall("token", "create", "--authority", authority, "--out", tokenOf(name), name, grant);
    }

    private static Path tokenOf(String name) {
        return authority.resolve(name + ".token");
    }

    private static Command.Result as(String name, Object... words) {
        Stream<Object> access = Stream.of(
                "--cluster",
                String.join(",", nodes.addresses()),
                "--ca",
                authority.resolve("ca.crt"),
                "--token-file",
                tokenOf(name));
        return landfall(Stream.concat(Stream.of(words), access).toArray());
    }

    private static Command.Result resumeAs(String name, String list) {
        return landfall(
                "resume",
                list,
                "--wait",
                Await.LIMIT.toSeconds(),
                "--ca",
                authority.resolve("ca.crt"),
                "--token-file",
                tokenOf(name));
    }

    private static void assertDenied(String name, Consumer<AdminBlockingStub> request) {
        assertThatThrownBy(() -> call(name, request))
                .extracting(thrown -> Status.fromThrowable(thrown).getCode())
                .isEqualTo(Status.Code.PERMISSION_DENIED);
    }

    private static void call(String name, Consumer<AdminBlockingStub> request) {
        try (Admins admins = new Admins(() -> Credentials.fromFiles(authority.resolve("ca.crt"), tokenOf(name)))) {
            request.accept(admins.at(nodes.node(0).api()));
        }
    }
}
