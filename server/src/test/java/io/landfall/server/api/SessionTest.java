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
import io.landfall.api.ReadResponse;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.MemoryBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SessionTest {
    private static final Answer SMALL = Answer.getDefaultInstance();
    private static final Answer ONE_MIB = Answer.newBuilder()
            .setRead(ReadResponse.newBuilder()
                    .addEntries(Entry.newBuilder().setBytes(ByteString.copyFrom(new byte[1 << 20]))))
            .build();

    private static final int CLIENT = ClientIds.of("client", 1);

    private final Stream stream = new Stream();
    private final ManualThread thread = new ManualThread();
    private final Queue<Consumer<Answer>> unanswered = new ArrayDeque<>();
    private final MemoryBudget budget = new MemoryBudget(256 << 20);
    private final Intake intake = new Intake(budget, 1, Duration.ofMinutes(1));
    private final OpenExchange exchange =
            new OpenExchange(budget, CLIENT, true, thread, Duration.ofMinutes(1), () -> {});
    private final Session session = new Session(
            stream,
            (calls, answers) -> unanswered.addAll(Collections.nCopies(calls.size(), answers)),
            exchange,
            intake,
            thread);

    @AfterEach
    void everyChargeComesBack() {
        session.onCancel();
        exchange.close();
        answerAll(SMALL);
        run();
        intake.close();
        thread.shutdownNow();
        assertThat(budget.requestBytes()).isZero();
    }

    @Test
    void manyAnswersTakeOneWakeUpAndOneMessage() {
        receive(100);
        answerAll(SMALL);
        assertThat(thread.tasks).hasSize(1);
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
    void callsPastTheClientsShareAreRefusedAndTheRestRun() {
        receive(200_000);
        assertThat(budget.requestBytes()).isLessThan(budget.capacityBytes() / 3);
        assertThat(unanswered).isNotEmpty();
        assertThat(answersSent())
                .hasSize(200_000 - unanswered.size())
                .allMatch(answer -> answer.getFailure().getCode() == Status.Code.RESOURCE_EXHAUSTED.value());
    }

    @Test
    void aClientThatDoesNotReadIsNotReadFrom() {
        stream.ready = false;
        receive(10);
        answerAll(ONE_MIB);
        receive(1);
        assertThat(unanswered).isEmpty();
        assertThat(stream.requested).isZero();
        assertThat(stream.sent).isEmpty();

        stream.ready = true;
        session.onReady();
        run();
        assertThat(stream.sent).hasSize(5);
        assertThat(unanswered).hasSize(1);
        assertThat(stream.requested).isOne();
    }

    @Test
    void answersPastTheClientsShareBecomeRefusals() {
        stream.ready = false;
        receive(300);
        answerAll(ONE_MIB);
        run();
        assertThat(budget.requestBytes()).isLessThan(budget.capacityBytes() / 3);

        stream.ready = true;
        session.onReady();
        run();
        assertThat(answersSent()).hasSize(300);
        assertThat(answersSent().stream().filter(Answer::hasRead)).hasSizeBetween(1, 64);
    }

    @Test
    void refusalsCannotPileUpUnread() {
        stream.ready = false;
        receive(2_000_000);
        assertThat(budget.requestBytes()).isLessThan(budget.capacityBytes() / 3);
        assertThat(stream.requested).isZero();
    }

    private List<Answer> answersSent() {
        return stream.sent.stream()
                .flatMap(message -> message.getAnswersList().stream())
                .toList();
    }

    private void receive(int calls) {
        run();
        assertThat(stream.requested--).isOne();
        session.onMessage(new Encoded(Calls.newBuilder()
                .addAllCalls(Collections.nCopies(calls, Call.getDefaultInstance()))
                .build()
                .toByteArray()));
        run();
    }

    private void answerAll(Answer answer) {
        unanswered.forEach(answers -> answers.accept(answer));
        unanswered.clear();
    }

    private void run() {
        while (!thread.tasks.isEmpty()) {
            thread.tasks.remove().run();
        }
    }

    /// Runs what is due within a second as if it were due at once, and the rest never.
    private static final class ManualThread extends ScheduledThreadPoolExecutor {
        final Queue<Runnable> tasks = new ArrayDeque<>();

        ManualThread() {
            super(0, Thread.ofPlatform().daemon().factory());
        }

        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            if (unit.toSeconds(delay) == 0) {
                tasks.add(task);
            }
            return super.schedule(() -> {}, 1, TimeUnit.DAYS);
        }
    }

    private static final class Stream extends ServerCall<Encoded, Answers> {
        final List<Answers> sent = new ArrayList<>();
        int requested;
        boolean ready = true;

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
        public void close(Status status, Metadata trailers) {}

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public MethodDescriptor<Encoded, Answers> getMethodDescriptor() {
            throw new UnsupportedOperationException();
        }
    }
}
