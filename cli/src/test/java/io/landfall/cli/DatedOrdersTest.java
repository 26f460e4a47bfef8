package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.landfall.api.AdminGrpc;
import io.landfall.api.DrainRequest;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.ReplaceRequest;
import io.landfall.api.Retention;
import io.landfall.api.StatusRequest;
import io.landfall.local.Admins;
import io.landfall.local.ClusterException;
import io.landfall.local.Replacement;
import io.landfall.local.Resizing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/// A node dates an order that has no catalog version when it gets to it, so a paused one could undo a later order.
class DatedOrdersTest {
    private static final int VERSION = 7;
    private static final int DEAD = 1;

    private final FakeNode member = new FakeNode(NodeStatus.newBuilder()
            .setCluster("c")
            .setState(NodeStatus.State.SERVING)
            .setCatalogVersion(VERSION)
            .addNodes(NodeInfo.newBuilder().setId(0))
            .addNodes(NodeInfo.newBuilder().setId(DEAD).setRetired(true)));
    private final FakeNode empty = new FakeNode(NodeStatus.newBuilder().setState(NodeStatus.State.EMPTY));
    private final Admins admins = new Admins();

    DatedOrdersTest() throws IOException {}

    @AfterEach
    void close() {
        admins.close();
        member.server.shutdownNow();
        empty.server.shutdownNow();
    }

    @Test
    void aDrainIsDatedOrNotSent() {
        Resizing resizing = new Resizing(admins, List.of(member.address()));
        assertDatedOrNotSent(() -> resizing.drain(DrainRequest.getDefaultInstance()));
    }

    @Test
    void aReplaceIsDatedOrNotSent() {
        Replacement replacement = new Replacement(admins, List.of(member.address()), DEAD);
        assertDatedOrNotSent(() -> replacement.decide(empty.address()));
    }

    @Test
    void aRetentionIsDatedByTheStatusesThatFoundItsNode() {
        member.missesTheRoundForTheVersion = true;
        CommandLine.populateCommand(new RetentionCommand(), "--changes", "1s", "--cluster", member.address())
                .run();
        assertThat(member.orderVersions).containsExactly(VERSION);
    }

    private void assertDatedOrNotSent(Runnable order) {
        order.run();
        member.missesTheRoundForTheVersion = true;
        assertThatThrownBy(order::run).isInstanceOf(ClusterException.class);
        assertThat(member.orderVersions).containsExactly(VERSION);
    }

    private static final class FakeNode extends AdminGrpc.AdminImplBase {
        final List<Integer> orderVersions = new CopyOnWriteArrayList<>();
        final Server server;

        /// That round alone asks for no groups.
        volatile boolean missesTheRoundForTheVersion;

        private final NodeStatus status;

        FakeNode(NodeStatus.Builder status) throws IOException {
            this.status = status.build();
            server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .addService(this)
                    .build()
                    .start();
        }

        String address() {
            return "127.0.0.1:" + server.getPort();
        }

        @Override
        public void status(StatusRequest request, StreamObserver<NodeStatus> answer) {
            if (missesTheRoundForTheVersion && !request.getGroups()) {
                answer.onError(Status.UNAVAILABLE.asException());
            } else {
                answerWithStatus(answer);
            }
        }

        @Override
        public void drain(DrainRequest request, StreamObserver<NodeStatus> answer) {
            orderVersions.add(request.getCatalogVersion());
            answerWithStatus(answer);
        }

        @Override
        public void replace(ReplaceRequest request, StreamObserver<NodeStatus> answer) {
            orderVersions.add(request.getCatalogVersion());
            answerWithStatus(answer);
        }

        @Override
        public void setRetention(Retention request, StreamObserver<NodeStatus> answer) {
            orderVersions.add(request.getCatalogVersion());
            answerWithStatus(answer);
        }

        private void answerWithStatus(StreamObserver<NodeStatus> answer) {
            answer.onNext(status);
            answer.onCompleted();
        }
    }
}
