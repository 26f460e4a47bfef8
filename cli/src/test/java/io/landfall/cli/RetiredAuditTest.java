package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Timestamps;
import io.landfall.api.AuditResponse;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.Retirements;
import io.landfall.api.StepsBack;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// The one member learned at second 2000 that node 1 had been retired.
class RetiredAuditTest {
    private final FakeNode member = new FakeNode(status(0));
    private final FakeNode retired = new FakeNode(status(1));

    RetiredAuditTest() throws IOException {
        member.status = status(0)
                .addNodes(NodeInfo.newBuilder().setApi(member.address()))
                .addNodes(
                        NodeInfo.newBuilder().setId(1).setApi(retired.address()).setRetired(true))
                .build();
        member.trail = AuditResponse.newBuilder()
                .addCalls(Retirements.of(1).setTime(Timestamps.fromSeconds(2000)))
                .build();
    }

    @AfterEach
    void close() {
        member.server.shutdownNow();
        retired.server.shutdownNow();
    }

    @Test
    void aRetiredNodeThatAnswersIsAsked() {
        assertThat(auditSince(1000)).isZero();
        retired.trail = member.trail.toBuilder().setTrimmed(true).build();
        assertThat(auditSince(1000)).as("once it says that it lacks calls").isOne();
    }

    @Test
    void oneThatIsGoneFailsOnlyAnAuditOfItsTime() throws InterruptedException {
        retired.server.shutdownNow().awaitTermination();
        assertThat(auditSince(1000)).isOne();
        assertThat(auditSince(3000)).isZero();
    }

    @Test
    void callsThatAnyNodeFailedToRecordFailAnAuditOfAnyTime() {
        assertThat(auditSince(3000)).isZero();
        retired.trail = AuditResponse.newBuilder().setMissing(1).build();
        assertThat(auditSince(3000)).isOne();

        retired.trail = AuditResponse.getDefaultInstance();
        member.trail = member.trail.toBuilder().setMissing(1).build();
        assertThat(auditSince(3000)).isOne();
    }

    @Test
    void thoseWhoseTimeIsKnownFailOnlyAnAuditOfThatTime() {
        AuditResponse.Builder trail = AuditResponse.newBuilder().setMissing(1);
        trail.addGapsBuilder().setCalls(1).setFirst(Timestamps.fromSeconds(10)).setLast(Timestamps.fromSeconds(2500));
        retired.trail = trail.build();

        assertThat(auditSince(2400)).isOne();
        assertThat(auditSince(3000)).isZero();
    }

    @Test
    void aStepBackFailsOnlyAnAuditWhoseStartItCrosses() {
        retired.trail = AuditResponse.newBuilder()
                .addCalls(StepsBack.from(3_000_000).setTime(Timestamps.fromSeconds(2400)))
                .build();

        assertThat(auditSince(2900)).isOne();
        assertThat(auditSince(2300)).isZero();
        assertThat(auditSince(3100)).isZero();
    }

    private int auditSince(long second) {
        String since = Instant.ofEpochSecond(second).toString();
        return Main.commandLine().execute("audit", "--only=admin", "--since", since, "--cluster", member.address());
    }

    private static NodeStatus.Builder status(int node) {
        return NodeStatus.newBuilder()
                .setCluster("ours")
                .setState(NodeStatus.State.SERVING)
                .setSelf(NodeInfo.newBuilder().setId(node));
    }
}
