package io.landfall.server.api;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import io.landfall.server.budget.Requester;
import io.landfall.server.budget.Reservation;
import io.landfall.server.common.ApiException;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// What one HTTP exchange or gRPC call holds of the node's memory, from its headers until its last byte has been sent
/// or its client has gone. Use it on the connection's thread.
final class OpenExchange implements UnreadInput.Behind {
    static final AttributeKey<OpenExchange> KEY = AttributeKey.valueOf(OpenExchange.class, "exchange");

    /// The objects around one piece of a body, which may be a single byte.
    private static final int CHUNK_BYTES = 96;

    private static final int GRPC_PREFIX_BYTES = 5;

    final Requester requester;

    /// Bytes that have been received and not yet decoded.
    final Reservation input;

    /// The decoded request, and then its answer.
    final Reservation call;

    /// For a stream, one page after another.
    final Reservation page;

    private final UnreadInput unread;
    private final ScheduledExecutorService thread;
    private final Duration patience;
    private final Runnable disconnect;
    private Consumer<ApiException> whenBodyIsRefused = _ -> {};
    private Runnable whenBodyArrives = () -> {};
    private Runnable whenClosed = () -> {};
    private @Nullable ApiException refusalOfBody;
    private long untakenBytes;
    private boolean behind;
    private boolean closed;
    private boolean writing;
    private @Nullable Runnable afterWrite;
    private long messagesTaken;
    private boolean awaitingReader;
    private long awaitingSinceNanos;
    private @Nullable Future<?> readerCheck;

    /// @param patience how long an answer may wait to be read
    OpenExchange(
            MemoryBudget budget,
            int client,
            boolean isSession,
            UnreadInput unread,
            ScheduledExecutorService thread,
            Duration patience,
            Runnable disconnect) {
        requester = new Requester(client);
        // The message that a session is taking may use the reserve, or the input that waits behind it could end it.
        input = isSession
                ? Reservation.admitted(budget, client, Use.SESSIONS)
                : new Reservation(budget, client, Use.SMALL_CALLS, Use.UPLOADS);
        call = Reservation.forCall(budget, client);
        page = new Reservation(budget, client, Use.SMALL_CALLS, Use.STREAMS);
        this.unread = unread;
        this.thread = thread;
        this.patience = patience;
        this.disconnect = disconnect;
    }

    static OpenExchange of(ServiceRequestContext context) {
        return requireNonNull(context.attr(KEY));
    }

    /// Charges for a piece of the body, or throws an [ApiException]. It is copied, since it would otherwise pin the
    /// whole buffer that it was read into.
    HttpData receive(HttpData chunk) {
        try (chunk) {
            untakenBytes += chunk.length();
            if (untakenBytes > ApiServer.MOST_REQUEST_BYTES + ApiServer.WINDOW_BYTES) {
                throw Failures.tooLarge();
            }
            if (!input.tryGrow(CHUNK_BYTES + chunk.length())) {
                throw Failures.noRoom();
            }
            whenBodyArrives.run();
            return HttpData.wrap(chunk.array()).withEndOfStream(chunk.isEndOfStream());
        } catch (ApiException refusal) {
            refusalOfBody = refusal;
            whenBodyIsRefused.accept(refusal);
            throw refusal;
        }
    }

    /// For a response that has begun, and so must end in its own way.
    void whenBodyIsRefused(Consumer<ApiException> listener) {
        whenBodyIsRefused = listener;
    }

    /// Runs for each piece, before any message that the piece completes is delivered.
    void whenBodyArrives(Runnable listener) {
        whenBodyArrives = listener;
    }

    void whenClosed(Runnable listener) {
        whenClosed = listener;
    }

    @Nullable
    ApiException refusalOfBody() {
        return refusalOfBody;
    }

    /// A session has finished with a message of this length on the wire.
    void finishedMessage(int length) {
        untakenBytes -= GRPC_PREFIX_BYTES + length;
        var _ = input.tryResize(Math.max(0, untakenBytes));
    }

    /// Whether a session has input that it is not taking, so that more may pile up in the transport.
    void setBehind(boolean isBehind) {
        if (isBehind && !behind && !requester.isGone()) {
            behind = true;
            unread.fellBehind(this, requester.client());
        } else if (!isBehind && behind) {
            behind = false;
            unread.caughtUp(this);
        }
    }

    @Override
    public long awaitedMessage() {
        return awaitingReader ? messagesTaken : -1;
    }

    @Override
    public void giveUp() {
        whenBodyIsRefused.accept(Failures.noRoom());
        setBehind(false);
    }

    void disconnect() {
        disconnect.run();
    }

    /// An answer that was charged for as objects has been encoded. The socket will take a copy of it.
    void sending(int encodedBytes) {
        sending(call, encodedBytes);
    }

    void sendingPage(int encodedBytes) {
        sending(page, encodedBytes);
    }

    private void sending(Reservation memory, int encodedBytes) {
        var _ = memory.tryResize(2L * encodedBytes);
        awaitReader();
    }

    /// Whether the socket has yet to take something that the transport was given.
    boolean isWriting() {
        return writing;
    }

    void setWriting(boolean isWriting) {
        writing = isWriting;
        Runnable waiting = afterWrite;
        if (!writing && waiting != null) {
            afterWrite = null;
            waiting.run();
        }
    }

    /// Runs the task once nothing is being written, which may be at once. It takes the place of any that waits.
    void afterWrite(Runnable task) {
        afterWrite = task;
        setWriting(writing);
    }

    /// A client that leaves an answer unread for too long is disconnected, so that its share comes back.
    void awaitReader() {
        if (!awaitingReader) {
            awaitingReader = true;
            awaitingSinceNanos = System.nanoTime();
        }
        if (readerCheck == null && !closed) {
            readerCheck = thread.schedule(this::checkReader, patience.toNanos() / 4, TimeUnit.NANOSECONDS);
        }
    }

    void readerCaughtUp() {
        awaitingReader = false;
        messagesTaken++;
    }

    void close() {
        closed = true;
        requester.leave();
        setBehind(false);
        input.close();
        call.close();
        page.close();
        whenClosed.run();
        if (readerCheck != null) {
            readerCheck.cancel(false);
        }
    }

    private void checkReader() {
        readerCheck = null;
        if (awaitingReader && System.nanoTime() - awaitingSinceNanos >= patience.toNanos()) {
            disconnect.run();
        } else if (awaitingReader) {
            awaitReader();
        }
    }
}
