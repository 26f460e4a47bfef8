package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Timestamps;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.LandfallGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/// Plays a cluster whose stream never ends, with one cut to a page. Its clocks were set back before cut 3.
class AllChangesTest extends LandfallGrpc.LandfallImplBase {
    private static final long PRESENT_CUT = 4;

    private final AtomicLong lastCutRead = new AtomicLong();

    @Test
    void itReadsUpToThePresentCutWhateverTheClocksDid() throws IOException {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(this)
                .build()
                .start();
        try {
            int code = Main.commandLine()
                    .execute("changes", "--all", "--cursor", "0", "--cluster", "127.0.0.1:" + server.getPort());

            assertThat(code).isZero();
            assertThat(lastCutRead).hasValue(PRESENT_CUT);
        } finally {
            server.shutdownNow();
        }
    }

    private Answer answer(Call call) {
        Answer.Builder answer = Answer.newBuilder().setTag(call.getTag());
        if (call.hasCut()) {
            answer.getCutBuilder().setNumber(PRESENT_CUT).setTime(Timestamps.fromSeconds(PRESENT_CUT));
        } else if (call.hasClusterChanges()) {
            long cut = Long.parseLong(call.getClusterChanges().getCursor()) + 1;
            lastCutRead.accumulateAndGet(cut, Math::max);
            answer.getClusterChangesBuilder()
                    .setCursor(Long.toString(cut))
                    .addEventsBuilder()
                    .setResolved(cut)
                    .setTime(Timestamps.fromSeconds(cut < 3 ? cut + 120 : cut));
        }
        return answer.build();
    }

    @Override
    public StreamObserver<Calls> session(StreamObserver<Answers> answers) {
        return new StreamObserver<>() {
            @Override
            public void onNext(Calls calls) {
                calls.getCallsList()
                        .forEach(call -> answers.onNext(
                                Answers.newBuilder().addAnswers(answer(call)).build()));
            }

            @Override
            public void onError(Throwable broken) {}

            @Override
            public void onCompleted() {
                answers.onCompleted();
            }
        };
    }
}
