package io.landfall.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.HttpData;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.Entry;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.common.ApiException;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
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

class ServerSessionTest {
    private static final ClientAnswer SMALL = new ClientAnswer.Built(Answer.getDefaultInstance());
    private static final ClientAnswer ONE_MIB = new ClientAnswer.Encoded(
            0,
            Answer.ResponseCase.READ,
            Answer.newBuilder()
                    .setRead(ReadResponse.newBuilder()
                            .addEntries(Entry.newBuilder().setBytes(ByteString.copyFrom(new byte[1 << 20]))))
                    .build()
                    .toByteString());

    private static final Call READ =
            Call.newBuilder().setRead(ReadRequest.getDefaultInstance()).build();
    private static final int CLIENT = ClientIds.of("client", 1);

    private final Stream stream = new Stream();
    private final ManualThread thread = new ManualThread();
    private final Queue<Consumer<ClientAnswer>> unanswered = new ArrayDeque<>();
    private final MemoryBudget budget = new MemoryBudget(256 << 20);
    private final RequestAdmission admission = new RequestAdmission(budget, 1, Duration.ofMinutes(1));
    private final UnreadInput unread = new UnreadInput(budget);
    private final EmbeddedChannel socket = new EmbeddedChannel(unread);
    private boolean disconnected;
    private boolean tokenEnded;
    private long gapNanos;
    private final OpenExchange exchange =
            new OpenExchange(budget, CLIENT, true, unread, thread, Duration.ofMinutes(1), () -> disconnected = true);
    private final ServerSession session = new ServerSession(
            stream,
            (calls, answers) -> {
                if (tokenEnded) {
                    throw new ApiException(Status.Code.UNAUTHENTICATED, "the token expired");
                }
                unanswered.addAll(Collections.nCopies(calls.size(), answers));
            },
            exchange,
            admission,
            thread,
            (_, _) -> gapNanos);

    @AfterEach
    void everyChargeComesBack() {
        session.onCancel();
        exchange.close();
        answerAll(SMALL);
        run();
        socket.finishAndReleaseAll();
        admission.close();
        thread.shutdownNow();
        assertThat(budget.requestBytes()).isZero();
    }

    @Test
    void callsThatWereTakenBeforeTheTokenEndedAreAnsweredBeforeTheSessionEnds() {
        receive(2);
        tokenEnded = true;
        receive(1);
        assertThat(stream.closed).isEmpty();

        answerAll(SMALL);
        run();

        assertThat(answersSent())
                .extracting(answer -> answer.getFailure().getCode())
                .containsExactly(Status.Code.UNAUTHENTICATED.value(), 0, 0);
        assertThat(stream.closed).extracting(Status::getCode).containsExactly(Status.Code.UNAUTHENTICATED);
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
    void theNodesGapHoldsAnAnswerOnlyIfAnotherCanJoinIt() {
        gapNanos = Duration.ofMillis(900).toNanos();
        for (int i = 0; i < 3; i++) {
            receive(1);
            answerAll(SMALL);
            run();
        }
        assertThat(thread.longestDelayNanos).isZero();
        // The gap may be over if this thread is held up.
        for (int tries = 0; thread.longestDelayNanos == 0 && tries < 1_000; tries++) {
            receive(2);
            answerAll(SMALL);
            run();
        }
        assertThat(thread.longestDelayNanos).isBetween(1L, gapNanos);
    }

    @Test
    void theLingerThatAClientAsksForIsReadBeforeOrAfterItsCallsAndIsCapped() {
        ByteString call = Calls.newBuilder().addCalls(READ).build().toByteString();
        ByteString linger = Calls.newBuilder().setLingerMicros(-1).build().toByteString();
        for (ByteString message : List.of(call.concat(linger), linger.concat(call))) {
            run();
            session.onMessage(new RawMessage(message.toByteArray()));
            thread.longestDelayNanos = 0;
            // Only an answer that comes soon after another has to wait, and this thread may be held up at any time.
            for (int tries = 0; thread.longestDelayNanos == 0 && tries < 10_000; tries++) {
                answerAll(SMALL);
                run();
                session.onMessage(new RawMessage(message.toByteArray()));
            }
            assertThat(thread.longestDelayNanos).isBetween(1L, 1_000 * ServerSession.MOST_LINGER_MICROS);
            answerAll(SMALL);
            run();
            session.onMessage(new RawMessage(call.toByteArray()));
        }
    }

    @Test
    void largeAnswersAreSplitUnderTheClientsLimit() {
        receive(9);
        answerAll(ONE_MIB);
        run();
        assertThat(stream.sent).extracting(Answers::getAnswersCount).containsExactly(2, 2, 2, 2, 1);
    }

    @Test
    void aSessionWithNoRoomRefusesNewWorkAndDoesNotPauseTheBegunWorkBehindIt() {
        receive(200_000, READ);
        assertThat(budget.requestBytes()).isLessThan(budget.capacityBytes() / 3);
        assertThat(unanswered).isNotEmpty();
        int admitted = unanswered.size();
        assertThat(answersSent())
                .hasSize(200_000 - admitted)
                .isNotEmpty()
                .allMatch(answer -> answer.getFailure().getCode() == Status.Code.RESOURCE_EXHAUSTED.value());

        receive(100, READ.toBuilder().setBegun(true).build());
        assertThat(unanswered).hasSize(admitted + 100);
        answerAll(SMALL);
        run();
        assertThat(answersSent()).hasSize(200_100);
        assertThat(stream.requested).isOne();
    }

    @Test
    void begunWorkGoesOnAfterNewWorkHasUsedTheShare() {
        while (budget.tryCharge(CLIENT, Use.SMALL_CALLS, 1024)) {}
        long held = budget.requestBytes();
        receive(1, READ);
        receive(100, READ.toBuilder().setBegun(true).build());
        budget.add(CLIENT, Use.SMALL_CALLS, -held);

        assertThat(answersSent()).singleElement().matches(Answer::hasFailure);
        assertThat(unanswered).hasSize(100);
    }

    @Test
    void aSessionThatIsBehindIsChargedOnlyForWhatArrivesAndThenItsSocketIsLeftUnread() {
        stream.ready = false;
        receive(1);
        answerAll(ONE_MIB);
        receive(1);
        long before = budget.requestBytes();
        assertThat(before).isLessThan(5 << 19);
        socket.writeInbound(Unpooled.wrappedBuffer(new byte[1_000]));
        assertThat(budget.requestBytes()).isEqualTo(before + 1_000);

        budget.add(CLIENT, Use.SESSIONS, 100 << 20);
        socket.writeInbound(Unpooled.wrappedBuffer(new byte[1_000]));
        budget.add(CLIENT, Use.SESSIONS, -100 << 20);
        assertThat(socket.config().isAutoRead()).isFalse();

        stream.ready = true;
        session.onReady();
        run();
        assertThat(socket.config().isAutoRead()).isTrue();
        assertThat(unanswered).hasSize(1);
    }

    @Test
    void aSessionWhoseWindowUpdateCannotBeReadIsEndedInWordsAndNotLeftSilent() {
        fallBehindWithNoRoom();
        look(2 * UnreadInput.LOOKS_UNTIL_GIVING_UP);
        budget.add(CLIENT, Use.SESSIONS, -100 << 20);

        assertThat(stream.closed).extracting(Status::getCode).containsExactly(Status.Code.UNAVAILABLE);
        assertThat(disconnected).isTrue();
        assertThat(socket.config().isAutoRead())
                .as("so that the status gets its window")
                .isTrue();
    }

    @Test
    void anUnreadSocketIsReadAgainOnceThereIsRoom() {
        fallBehindWithNoRoom();
        look(UnreadInput.LOOKS_UNTIL_GIVING_UP / 2);
        budget.add(CLIENT, Use.SESSIONS, -100 << 20);
        look(2 * UnreadInput.LOOKS_UNTIL_GIVING_UP);

        assertThat(socket.config().isAutoRead()).isTrue();
        assertThat(stream.closed).isEmpty();
    }

    @Test
    void aSessionWithNoRoomIsNotEndedWhileItsClientTakesAnswers() {
        fallBehindWithNoRoom();
        for (int messages = 0; messages < 4; messages++) {
            look(UnreadInput.LOOKS_UNTIL_GIVING_UP / 2);
            exchange.readerCaughtUp();
            exchange.awaitReader();
        }
        budget.add(CLIENT, Use.SESSIONS, -100 << 20);
        assertThat(stream.closed).isEmpty();
    }

    @Test
    void aSessionTakesItsNextMessageAlthoughUnreadInputHasUsedTheShare() {
        while (budget.tryCharge(CLIENT, Use.SESSIONS, 1024)) {}
        long held = budget.requestBytes();
        try {
            exchange.receive(HttpData.wrap(new byte[16_000])).close();
        } finally {
            budget.add(CLIENT, Use.SESSIONS, -held);
        }
        assertThat(stream.closed).isEmpty();
    }

    @Test
    void aSessionWithNoRoomEvenInTheReserveDoesNotSayThatItsOpenCallsDidNothing() {
        receive(1);
        budget.add(CLIENT, Use.SESSIONS, 150 << 20);
        assertThatThrownBy(() -> exchange.receive(HttpData.wrap(new byte[16_000])))
                .isInstanceOf(ApiException.class);
        budget.add(CLIENT, Use.SESSIONS, -150 << 20);
        assertThat(stream.closed).extracting(Status::getCode).containsExactly(Status.Code.UNAVAILABLE);
        assertThat(disconnected).isTrue();
    }

    private void fallBehindWithNoRoom() {
        socket.freezeTime();
        stream.ready = false;
        receive(1);
        answerAll(ONE_MIB);
        receive(1);
        budget.add(CLIENT, Use.SESSIONS, 100 << 20);
        socket.writeInbound(Unpooled.wrappedBuffer(new byte[1_000]));
        assertThat(socket.config().isAutoRead()).isFalse();
    }

    private void look(int times) {
        for (int i = 0; i < times; i++) {
            socket.advanceTimeBy(UnreadInput.LOOK_MILLIS, TimeUnit.MILLISECONDS);
            socket.runScheduledPendingTasks();
        }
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
        assertThat(budget.requestBytes())
                .as("before the session's thread has run")
                .isGreaterThan(32 << 20);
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
        receive(calls, Call.getDefaultInstance());
    }

    private void receive(int calls, Call call) {
        run();
        assertThat(stream.requested--).isOne();
        session.onMessage(new RawMessage(Calls.newBuilder()
                .addAllCalls(Collections.nCopies(calls, call))
                .build()
                .toByteArray()));
        run();
    }

    private void answerAll(ClientAnswer answer) {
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
        long longestDelayNanos;

        ManualThread() {
            super(0, Thread.ofPlatform().daemon().factory());
        }

        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            if (unit.toSeconds(delay) == 0) {
                tasks.add(task);
                longestDelayNanos = Math.max(longestDelayNanos, unit.toNanos(delay));
            }
            return super.schedule(() -> {}, 1, TimeUnit.DAYS);
        }
    }

    private static final class Stream extends ServerCall<RawMessage, Answers> {
        final List<Answers> sent = new ArrayList<>();
        final List<Status> closed = new ArrayList<>();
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
            try {
                sent.add(Answers.parseFrom(message.toByteString()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public boolean isReady() {
            return ready;
        }

        @Override
        public void close(Status status, Metadata trailers) {
            closed.add(status);
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public MethodDescriptor<RawMessage, Answers> getMethodDescriptor() {
            throw new UnsupportedOperationException();
        }
    }
}
