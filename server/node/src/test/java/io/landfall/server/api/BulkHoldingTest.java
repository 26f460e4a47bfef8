package io.landfall.server.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.linecorp.armeria.client.grpc.GrpcClients;
import io.grpc.stub.StreamObserver;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.Finish;
import io.landfall.api.LandfallGrpc.LandfallStub;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.transact.Room;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// What a large finish holds of a node with the smallest heap.
class BulkHoldingTest implements Room, StreamObserver<Answers> {
    private final BlockingQueue<Consumer<Verdict>> waiters = new LinkedBlockingQueue<>();

    @AutoClose
    private final ScriptedNode node = new ScriptedNode();

    private final LandfallStub stub =
            GrpcClients.builder(node.url()).responseTimeoutMillis(0).build(LandfallStub.class);

    BulkHoldingTest() throws IOException {}

    @Test
    void thoseThatWaitInTheRoomHoldNeitherTheWindowNorTheirValues() throws InterruptedException {
        node.room = this;
        StreamObserver<Calls> session = stub.session(this);

        for (int i = 0; i < 60; i++) {
            Finish.Builder finish = finish("n" + i).setContended(true);
            Part.Builder part = finish.getTransactionBuilder().getPartsBuilder(0);
            part.addChecksBuilder().setKey("counter");
            part.addActionsBuilder().getPutBuilder().setKey("document").setText("x".repeat(900_000));
            session.onNext(callOf(finish));
            assertThat(waiters.poll(60, SECONDS)).as("waiter %d", i).isNotNull();
        }

        assertThat(node.budget.requestBytes()).isLessThan(4 << 20);
    }

    @Test
    void theLargestLeavesRoomForItsOwnLeaderOnceItIsSubmitted() throws Exception {
        CompletableFuture<Long> chargedBytes = new CompletableFuture<>();
        node.script = _ -> {
            chargedBytes.complete(node.budget.requestBytes());
            return node.answer;
        };
        Finish.Builder finish = finish("n");
        finish.addReadsBuilder().setCollection("a");
        for (int i = 0; i < 5_000; i++) {
            Put.Builder put = finish.getTransactionBuilder()
                    .getPartsBuilder(0)
                    .addActionsBuilder()
                    .getPutBuilder()
                    .setKey("k" + i)
                    .setText("held")
                    .setTtl(Durations.fromHours(1));
            for (int add = 0; add < 8; add++) {
                put.addOnExpiryBuilder().setCollection("a").setKey("c" + add).setDelta(1);
            }
        }

        stub.session(this).onNext(callOf(finish));

        assertThat(chargedBytes.get(60, SECONDS)).isBetween(1L << 20, 10L << 20);
    }

    private static Finish.Builder finish(String name) {
        Finish.Builder finish = Finish.newBuilder().setCallId(1);
        finish.getRunBuilder().setName(name);
        finish.getTransactionBuilder().addPartsBuilder().setCollection("a");
        return finish;
    }

    private static Calls callOf(Finish.Builder finish) {
        return Calls.newBuilder()
                .addCalls(Call.newBuilder().setDeadlineMillis(300_000).setTransact(finish))
                .build();
    }

    @Override
    public boolean exists() {
        return true;
    }

    @Override
    public void enter(Visit visit, Consumer<Verdict> answered) {
        waiters.add(answered);
    }

    @Override
    public void tell(long caller, int visit, Progress progress) {}

    @Override
    public void onNext(Answers answers) {}

    @Override
    public void onError(Throwable thrown) {}

    @Override
    public void onCompleted() {}
}
