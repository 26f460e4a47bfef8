package io.landfall.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.Entry;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.ReadResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SessionTest {
    private static final Answer SMALL = Answer.getDefaultInstance();
    private static final Answer ONE_MIB = Answer.newBuilder()
            .setRead(ReadResponse.newBuilder()
                    .addEntries(Entry.newBuilder().setBytes(ByteString.copyFrom(new byte[1 << 20]))))
            .build();

    private final Stream stream = new Stream();
    private final Queue<Runnable> thread = new ArrayDeque<>();
    private final Queue<Consumer<Answer>> unanswered = new ArrayDeque<>();
    private final Session session = new Session(
            stream, (calls, answers) -> unanswered.addAll(Collections.nCopies(calls.size(), answers)), thread::add);

    @Test
    void manyAnswersTakeOneWakeUpAndOneMessage() {
        receive(100);
        answerAll(SMALL);
        assertThat(thread).hasSize(1);
        run();
        assertThat(stream.sent).extracting(Answers::getAnswersCount).containsExactly(100);
    }

    @Test
    void largeAnswersAreSplitUnderTheClientsLimit() {
        receive(9);
        answerAll(ONE_MIB);
        run();
        assertThat(stream.sent).extracting(Answers::getAnswersCount).containsExactly(2, 2, 2, 2, 1);
    }

    @Test
    void readingPausesWhileTooManyCallsAreUnanswered() {
        receive(200_000);
        assertThat(stream.requested).isZero();
        answerAll(SMALL);
        run();
        assertThat(stream.requested).isOne();
    }

    @Test
    void aClientThatDoesNotReadIsNotReadFrom() {
        stream.ready = false;
        receive(70);
        answerAll(ONE_MIB);
        receive(1);
        assertThat(stream.requested).isZero();
        assertThat(stream.sent).isEmpty();
        stream.ready = true;
        session.onReady();
        run();
        assertThat(stream.sent).hasSize(35);
        assertThat(stream.requested).isOne();
    }

    @Test
    void answersCannotPileUpWithoutBound() {
        stream.ready = false;
        receive(300);
        answerAll(ONE_MIB);
        run();
        assertThat(stream.closed).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    }

    private void receive(int calls) {
        run();
        assertThat(stream.requested--).isOne();
        session.onMessage(Calls.newBuilder()
                .addAllCalls(Collections.nCopies(calls, Call.getDefaultInstance()))
                .build());
        run();
    }

    private void answerAll(Answer answer) {
        unanswered.forEach(answers -> answers.accept(answer));
        unanswered.clear();
    }

    private void run() {
        while (!thread.isEmpty()) {
            thread.remove().run();
        }
    }

    private static final class Stream extends ServerCall<Calls, Answers> {
        final List<Answers> sent = new ArrayList<>();
        int requested;
        boolean ready = true;
        Status.@Nullable Code closed;

        @Override
        public void request(int messages) {
            requested += messages;
        }

        @Override
        public void sendHeaders(Metadata headers) {}

        @Override
        public void sendMessage(Answers message) {
            sent.add(message);
        }

        @Override
        public boolean isReady() {
            return ready;
        }

        @Override
        public void close(Status status, Metadata trailers) {
            closed = status.getCode();
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public MethodDescriptor<Calls, Answers> getMethodDescriptor() {
            return LandfallGrpc.getSessionMethod();
        }
    }
}
