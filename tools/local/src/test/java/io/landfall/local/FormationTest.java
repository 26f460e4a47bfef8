package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.landfall.api.AdminGrpc;
import io.landfall.api.FormRequest;
import io.landfall.api.NodeStatus;
import io.landfall.client.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FormationTest {
    /// A node that has just taken its identity may be too busy starting to give its status.
    @Test
    void anInitThatLosesARaceIsNoErrorThoughTheWinnersNodeGivesNoStatus() throws IOException {
        Server node = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new AdminGrpc.AdminImplBase() {
                    @Override
                    public void form(FormRequest request, StreamObserver<NodeStatus> answer) {
                        answer.onError(Status.FAILED_PRECONDITION
                                .withDescription("this node belongs to cluster other: use one with an empty folder")
                                .asException());
                    }
                })
                .build()
                .start();
        NodeStatus empty =
                NodeStatus.newBuilder().setState(NodeStatus.State.EMPTY).build();
        try (Admins admins = new Admins(Credentials::none)) {
            assertThat(Formation.formIfEmpty(admins, Map.of("localhost:" + node.getPort(), empty), "test", 1))
                    .isFalse();
        } finally {
            node.shutdownNow();
        }
    }

    @Test
    void aFounderThatIsStillStartingIsAskedAgain() throws IOException {
        AtomicInteger asked = new AtomicInteger();
        Server node = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new AdminGrpc.AdminImplBase() {
                    @Override
                    public void form(FormRequest request, StreamObserver<NodeStatus> answer) {
                        if (asked.incrementAndGet() == 2) {
                            answer.onError(Status.UNAVAILABLE
                                    .withDescription("this node is starting")
                                    .asException());
                        } else {
                            answer.onNext(NodeStatus.getDefaultInstance());
                            answer.onCompleted();
                        }
                    }
                })
                .build()
                .start();
        NodeStatus empty =
                NodeStatus.newBuilder().setState(NodeStatus.State.EMPTY).build();
        try (Admins admins = new Admins(Credentials::none)) {
            assertThat(Formation.formIfEmpty(admins, Map.of("localhost:" + node.getPort(), empty), "test", 1))
                    .isTrue();
            assertThat(asked).hasValue(3);
        } finally {
            node.shutdownNow();
        }
    }
}
