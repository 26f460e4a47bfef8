package io.landfall.server.api;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.server.Refusal;
import io.landfall.server.gateway.UnknownFields;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// One client's stream of calls and answers. All but [#arrive] runs on the connection's thread.
///
/// Memory is bounded both ways: no message is read while too much is unanswered or unsent, and answers are sent
/// only as fast as the client takes them.
final class Session extends ServerCall.Listener<Calls> {
    /// Under the 4 MiB that gRPC clients accept by default.
    static final int MOST_ANSWERS_BYTES = 3 << 20;

    static final long PAUSE_AT_BYTES = 64 << 20;
    /// Calls that were already running can still add answers after a pause.
    static final long GIVE_UP_AT_BYTES = 4 * PAUSE_AT_BYTES;

    private static final int BYTES_CHARGED_PER_CALL = 512;
    private static final int FRAMING_BYTES = 6;

    private record Arrival(Answer answer, int chargedBytes) {}

    private final ServerCall<Calls, Answers> stream;
    private final BiConsumer<List<Call>, Consumer<Answer>> front;
    private final Executor thread;
    private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean awake = new AtomicBoolean();
    private final Queue<Answer> unsent = new ArrayDeque<>();
    private long unansweredBytes;
    private long unsentBytes;
    private boolean reading;
    private boolean lastCallRead;
    private boolean ended;

    Session(ServerCall<Calls, Answers> stream, BiConsumer<List<Call>, Consumer<Answer>> front, Executor thread) {
        this.stream = stream;
        this.front = front;
        this.thread = thread;
        stream.sendHeaders(new Metadata());
        wake();
    }

    @Override
    public void onMessage(Calls calls) {
        reading = false;
        int count = calls.getCallsCount();
        if (count > 0 && !ended) {
            int chargedBytes = BYTES_CHARGED_PER_CALL + calls.getSerializedSize() / count;
            unansweredBytes += (long) chargedBytes * count;
            try {
                front.accept(
                        UnknownFields.own(calls).getCallsList(), answer -> arrive(new Arrival(answer, chargedBytes)));
            } catch (Refusal refusal) {
                end(Failures.toStatus(refusal.toFailure()).getStatus());
            }
        }
        wake();
    }

    @Override
    public void onReady() {
        wake();
    }

    @Override
    public void onHalfClose() {
        lastCallRead = true;
        wake();
    }

    @Override
    public void onCancel() {
        ended = true;
        unsent.clear();
    }

    private void arrive(Arrival arrival) {
        arrivals.add(arrival);
        wake();
    }

    /// However many answers arrive before the thread gets to them, it is woken once.
    private void wake() {
        if (!awake.get() && awake.compareAndSet(false, true)) {
            thread.execute(this::work);
        }
    }

    private void work() {
        awake.set(false);
        if (ended) {
            arrivals.clear();
            return;
        }
        for (Arrival arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
            unansweredBytes -= arrival.chargedBytes();
            unsentBytes += heldBytes(arrival.answer());
            unsent.add(arrival.answer());
        }
        while (!ended && !unsent.isEmpty() && stream.isReady()) {
            stream.sendMessage(nextMessage());
        }
        if (unsentBytes > GIVE_UP_AT_BYTES) {
            end(Status.RESOURCE_EXHAUSTED.withDescription(
                    "answers are piling up unread: open a new session, and send fewer large reads at once"));
        } else if (lastCallRead && unansweredBytes == 0 && unsent.isEmpty()) {
            end(Status.OK);
        } else if (!reading && !lastCallRead && unansweredBytes + unsentBytes < PAUSE_AT_BYTES) {
            reading = true;
            stream.request(1);
        }
    }

    private Answers nextMessage() {
        Answers.Builder message = Answers.newBuilder();
        long bytes = 0;
        while (!unsent.isEmpty()) {
            bytes += FRAMING_BYTES + unsent.element().getSerializedSize();
            if (bytes > MOST_ANSWERS_BYTES && message.getAnswersCount() > 0) {
                break;
            }
            unsentBytes -= heldBytes(unsent.element());
            message.addAnswers(unsent.remove());
        }
        return message.build();
    }

    private static int heldBytes(Answer answer) {
        return BYTES_CHARGED_PER_CALL / 2 + answer.getSerializedSize();
    }

    private void end(Status status) {
        if (!ended) {
            onCancel();
            stream.close(status, new Metadata());
        }
    }
}
