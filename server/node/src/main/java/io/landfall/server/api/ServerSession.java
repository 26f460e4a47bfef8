package io.landfall.server.api;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Failure;
import io.landfall.api.Pacer;
import io.landfall.api.SlowTransfers;
import io.landfall.replication.net.LinkPace;
import io.landfall.server.CallRunner;
import io.landfall.server.budget.FairScheduler;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.RequestLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// One client's stream of calls and answers. All but [#arrive] runs on the connection's thread.
///
/// A message is decoded a slice at a time, in its client's turn, and the next is read only after that. A call that
/// the budget has no room for is refused, and those behind it go on, since they may have begun. The session stops
/// reading only while answers pile up unread, so refusals cannot pile up either.
final class ServerSession extends ServerCall.Listener<RawMessage> {
    static final int SLICE_CALLS = 256;
    static final long PAUSE_AT_UNSENT_BYTES = 256 << 10;
    static final long MOST_LINGER_MICROS = 2_000;
    private static final long CREDIT_BYTES = 64 << 10;

    /// How long a session whose token has ended waits for the answers of the calls that it took before.
    private static final long LAST_ANSWERS_MILLIS = RequestLimits.DEFAULT_TIMEOUT.toMillis() + 1_000;

    /// The small calls of one slice. An answer does not say which call it is for, since tags may repeat. So each
    /// releases the smallest charge that is left, and the slice is never charged too little.
    private static final class Slice {
        List<ClientCall> calls = new ArrayList<>();
        int[] charges = new int[8];
        int answered;

        void add(ClientCall call, long bytes) {
            charges = calls.size() < charges.length ? charges : Arrays.copyOf(charges, 4 * charges.length);
            charges[calls.size()] = (int) bytes;
            calls.add(call);
        }

        /// Lets go of the calls, which the slowest of them must not keep in memory.
        List<ClientCall> seal() {
            Arrays.sort(charges, 0, calls.size());
            List<ClientCall> sealed = calls;
            calls = List.of();
            return sealed;
        }
    }

    /// @param slice null for a bulk call, which is charged elsewhere
    private record Arrival(
            UnsentAnswers.Unsent answer, @Nullable Slice slice) {}

    private final ServerCall<RawMessage, Answers> stream;
    private final CallRunner front;
    private final OpenExchange exchange;
    private final RequestAdmission admission;
    private final MemoryBudget budget;
    private final ScheduledExecutorService thread;
    private final FairScheduler scheduler;
    private final int client;
    private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
    private final Pacer pacer;
    private final LinkPace pace;
    private final UnsentAnswers unsent;

    /// The message that has been read, and then the same once it has been inflated.
    private @Nullable RawMessage received;

    private @Nullable SessionCallReader undecoded;
    private int receivedLength;
    private int unanswered;
    private long askedLingerNanos;
    private long gapNanos;

    /// Charged in advance for the rest of a slice, because the budget's counters are shared by every thread.
    private long credit;

    /// Whether part of a message has come, and when that began or was last reported.
    private boolean arriving;

    private long reportedNanos;

    private boolean awake;
    private boolean reading;
    private boolean awaitingTurn;
    private boolean lastCallRead;
    private boolean ended;

    /// Why it takes no more calls, once its token has ended.
    private @Nullable ApiException tokenEnd;

    /// @param front throws an [ApiException] once the client's token has ended
    ServerSession(
            ServerCall<RawMessage, Answers> stream,
            CallRunner front,
            OpenExchange exchange,
            RequestAdmission admission,
            ScheduledExecutorService thread,
            LinkPace pace) {
        this.pace = pace;
        this.stream = stream;
        this.front = front;
        this.exchange = exchange;
        this.admission = admission;
        this.thread = thread;
        pacer = new Pacer(thread, System::nanoTime, this::takeArrivals);
        budget = admission.budget();
        scheduler = admission.schedulerOf(thread);
        client = exchange.requester.client();
        unsent = new UnsentAnswers(budget, client);
        exchange.whenBodyIsRefused(this::end);
        exchange.whenClosed(unsent::releaseAll);
        stream.sendHeaders(new Metadata());
        wake();
    }

    /// Tells the client that a slow message is still arriving, or it would take the node for silent and start again.
    /// A report is sent only into an empty transport, so unread ones cannot pile up.
    void reportProgress(long nowNanos) {
        if (!arriving) {
            arriving = true;
            reportedNanos = nowNanos;
        } else if (nowNanos - reportedNanos >= SlowTransfers.SLOW_NANOS
                && !ended
                && stream.isReady()
                && !exchange.isWriting()) {
            reportedNanos = nowNanos;
            stream.sendMessage(Answers.getDefaultInstance());
        }
    }

    @Override
    public void onMessage(RawMessage message) {
        arriving = false;
        reading = false;
        if (!ended) {
            received = message;
            receivedLength = message.length();
            decode();
            wake();
        }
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
        received = null;
        undecoded = null;
        unsent.clear();
        exchange.requester.leave();
        exchange.setBehind(false);
    }

    @Override
    public void onComplete() {
        onCancel();
    }

    private void arrive(ClientAnswer answer, @Nullable Slice slice) {
        arrivals.add(new Arrival(unsent.prepare(answer), slice));
        pacer.request();
    }

    private void wake() {
        if (!awake) {
            awake = true;
            thread.execute(() -> {
                awake = false;
                work(0);
            });
        }
    }

    /// Says whether there were any.
    private boolean takeArrivals() {
        if (arrivals.isEmpty()) {
            return false;
        }
        long released = 0;
        int unansweredBefore = unanswered;
        for (Arrival arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
            unanswered--;
            Slice slice = arrival.slice;
            released += slice == null ? 0 : slice.charges[slice.answered++];
            unsent.add(arrival.answer);
        }
        gapNanos = pace.wrote(unansweredBefore - unanswered, System.nanoTime());
        updateLinger();
        work(released);
        return true;
    }

    /// The answer to a lone call has nothing to share a packet with, so the node's budget never holds it.
    private void updateLinger() {
        pacer.setLinger(Math.max(askedLingerNanos, unanswered > 1 ? gapNanos : 0));
    }

    private void work(long releasedBytes) {
        if (ended) {
            unsent.clear();
        }
        send();
        unsent.settle(releasedBytes);
        decode();
        if (ended || hasUndecoded()) {
            return;
        }
        if (tokenEnd != null && unanswered == 0 && unsent.isEmpty()) {
            end(tokenEnd);
        } else if (lastCallRead && unanswered == 0 && unsent.isEmpty()) {
            end(Status.OK);
        } else if (!reading && !lastCallRead) {
            reading = true;
            stream.request(1);
            // A message that the transport already held has been delivered by now.
            if (reading) {
                exchange.setBehind(false);
            }
        }
    }

    private void send() {
        while (!ended && stream.isReady() && !exchange.isWriting()) {
            unsent.sent();
            exchange.readerCaughtUp();
            if (unsent.isEmpty()) {
                return;
            }
            stream.sendMessage(unsent.nextMessage());
        }
        exchange.awaitReader();
        if (!ended && exchange.isWriting()) {
            exchange.afterWrite(this::wake);
        }
    }

    private boolean hasUndecoded() {
        return received != null || undecoded != null;
    }

    private void decode() {
        while (hasUndecoded() && !awaitingTurn && unsent.bytes() < PAUSE_AT_UNSENT_BYTES) {
            awaitingTurn = true;
            long inflating = received == null ? 0 : received.inflatedLength() - received.length();
            scheduler.run(client, inflating, this::takeTurn);
        }
        if (hasUndecoded()) {
            exchange.setBehind(true);
        }
    }

    private void takeTurn() {
        awaitingTurn = false;
        try {
            if (received != null) {
                undecoded = new SessionCallReader(received.inflate(exchange.input));
                received = null;
            }
            if (undecoded != null) {
                runSlice(undecoded);
            }
        } catch (ApiException refusal) {
            end(refusal);
        }
        if (undecoded != null && !undecoded.hasNext()) {
            askedLingerNanos = TimeUnit.MICROSECONDS.toNanos(Math.min(undecoded.lingerMicros(), MOST_LINGER_MICROS));
            updateLinger();
            undecoded = null;
            exchange.finishedMessage(receivedLength);
        }
        wake();
    }

    private void runSlice(SessionCallReader calls) {
        Slice slice = new Slice();
        try {
            int bytes = 0;
            for (int count = 0; count < SLICE_CALLS && bytes < MemoryBudget.BULK_BYTES && calls.hasNext(); count++) {
                calls.next();
                bytes += calls.length();
                take(calls, slice);
            }
            List<ClientCall> sealed = slice.seal();
            if (!sealed.isEmpty()) {
                run(sealed, slice);
                unanswered += sealed.size();
            }
        } catch (ApiException refusal) {
            credit += Arrays.stream(slice.charges).sum();
            throw refusal;
        } finally {
            if (credit > 0) {
                budget.add(client, Use.SMALL_CALLS, -credit);
                credit = 0;
            }
        }
    }

    /// A client whose token has ended cannot ask again what became of its open calls, so they are answered first.
    private void run(List<ClientCall> calls, Slice slice) {
        try {
            front.run(calls, answer -> arrive(answer, slice));
        } catch (ApiException refusal) {
            if (unanswered == 0 && unsent.isEmpty()) {
                throw refusal;
            }
            if (tokenEnd == null) {
                tokenEnd = refusal;
                var _ = thread.schedule(() -> end(refusal), LAST_ANSWERS_MILLIS, TimeUnit.MILLISECONDS);
            }
            calls.forEach(call -> arrive(ClientAnswer.failed(call.tag(), refusal.toFailure()), slice));
        }
    }

    private void take(SessionCallReader calls, Slice slice) {
        try {
            ClientCall call = calls.ifShort();
            long needed = call != null ? DecodedSizes.ofShortCall(call, calls.length()) : calls.decodedBytes();
            if (MemoryBudget.isBulk(needed)) {
                runBulk(calls, needed);
                return;
            }
            // The one call that is decoded before it is charged for is small.
            call = call != null ? call : calls.decode();
            if (needed > credit) {
                charge(call, needed + (calls.hasNext() ? CREDIT_BYTES : 0));
            }
            credit -= needed;
            slice.add(call, needed);
        } catch (ApiException refusal) {
            unsent.add(unsent.prepare(ClientAnswer.failed(calls.envelope().getTag(), refusal.toFailure())));
        }
    }

    private void charge(ClientCall call, long bytes) {
        boolean charged = call.isNewWork() || call.kind() == Call.RequestCase.REQUEST_NOT_SET
                ? budget.tryCharge(client, Use.SMALL_CALLS, bytes)
                : budget.tryChargeAdmitted(client, Use.SMALL_CALLS, bytes);
        if (!charged) {
            throw Failures.noRoom();
        }
        credit += bytes;
    }

    private void runBulk(SessionCallReader calls, long decodedBytes) {
        Call envelope = calls.envelope();
        long deadlineMillis = RequestLimits.deadlineMillis(envelope.getDeadlineMillis());
        var _ = admission
                .runBulk(exchange.requester, thread, calls.length(), decodedBytes, deadlineMillis, () -> {
                    byte[] copy = calls.copy();
                    return (waitedMillis, holding) -> {
                        ClientCall call = ClientCall.decode(copy, 0, copy.length)
                                .withDeadline((int) Math.max(1, deadlineMillis - waitedMillis))
                                .with(holding);
                        CompletableFuture<Message> ended = new CompletableFuture<>();
                        front.run(List.of(call), answer -> {
                            ended.complete(Empty.getDefaultInstance());
                            arrive(answer, null);
                        });
                        return ended;
                    };
                })
                .thenAccept(result -> {
                    if (result instanceof Failure failure) {
                        arrive(ClientAnswer.failed(envelope.getTag(), failure), null);
                    }
                });
        unanswered++;
    }

    /// The calls that are open may have had an effect, which RESOURCE_EXHAUSTED would deny. With no room the connection
    /// goes too, since the status may wait for a window, and the transport keeps the session's input until then.
    private void end(ApiException refusal) {
        Status status = Failures.toStatus(refusal.toFailure()).getStatus();
        boolean noRoom = status.getCode() == Status.Code.RESOURCE_EXHAUSTED;
        if (noRoom && (unanswered > 0 || !unsent.isEmpty())) {
            status = Status.UNAVAILABLE.withDescription("this client has queued more than its share of the node holds;"
                    + " send the open calls again, fewer at a time");
        }
        end(status);
        if (noRoom) {
            exchange.disconnect();
        }
    }

    private void end(Status status) {
        if (!ended) {
            onCancel();
            stream.close(status, new Metadata());
            exchange.awaitReader();
        }
    }
}
