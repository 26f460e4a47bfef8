package io.landfall.server.group;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.message.ToLedger;
import io.landfall.core.runtime.HashChains;
import io.landfall.core.runtime.Metric;
import io.landfall.server.budget.FairScheduler;
import io.landfall.server.budget.HeapFootprints;
import io.landfall.server.budget.Requester;
import io.landfall.server.budget.Reservation;
import io.landfall.server.messaging.LoopServices;
import io.landfall.server.messaging.MessageBus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The work that one member has taken on for clients: gateways' requests until they are answered, and large PENDs
/// until the leader has them. A gateway has admitted all of it, so it is charged to its client's reserve, and only
/// a large request waits for a turn in the loop's [FairScheduler]. A resend joins the copy that is open here, so it
/// costs nothing.
///
/// Dropping a request is always safe, since the network may lose any message and its sender asks again.
final class OpenRequests {
    interface Handler {
        /// Says whether the member took the letter. If that is a gateway's request, it will answer exactly once.
        boolean handle(MessageBus.Letter letter);

        /// The gateway still waits for this request, which the member has already taken.
        void askedAgain(MessageBus.Letter letter);
    }

    /// One open request.
    static final class Request extends HashChains.Item {
        private final Object key;
        private final Message message;
        private final Requester requester;
        private final long bytes;

        /// Null while its charge has never had to change.
        private @Nullable Reservation memory;

        private boolean isClosed;

        private Request(Object key, Message message, int client, long bytes) {
            this.key = key;
            this.message = message;
            this.bytes = bytes;
            requester = new Requester(client);
        }

        Requester requester() {
            return requester;
        }
    }

    /// A request or an answer that is smaller costs less to handle than to schedule.
    private static final long SCHEDULED_BYTES = 16 << 10;

    private final int group;
    private final LoopServices services;
    private final LoopMemory memory;
    private final FairScheduler scheduler;

    /// A gateway's request is filed under its address, and a PEND under its ticket.
    private final HashChains<Request> open = new HashChains<>();

    OpenRequests(int group, LoopServices services, LoopMemory memory) {
        this.memory = memory;
        this.group = group;
        this.services = services;
        scheduler = services.scheduler();
    }

    /// All else finishes or cancels work that is under way, and must be handled at once.
    static boolean isNewWork(MessageBus.Letter letter) {
        Message message = letter.message();
        return message instanceof ToCollection.Pend
                || (letter.from().inbox() < 0
                        && (message instanceof ToCollection
                                || (message instanceof ToLedger && !(message instanceof ToLedger.PassUsed))
                                || message instanceof ToGroup));
    }

    void admit(MessageBus.Letter letter, Handler handler) {
        if (letter.message() instanceof ToCollection.Pend pend) {
            admitPend(letter, pend, handler);
            return;
        }
        ReplyAddress from = letter.from();
        if (find(from) != null) {
            services.metrics().count(Metric.RESEND_JOINED, 1);
            handler.askedAgain(letter);
            return;
        }
        long bytes = HeapFootprints.of(letter.message());
        Request request = tryOpen(from, letter.message(), from.client(), bytes);
        if (request == null) {
            decline(from);
            return;
        }
        if (bytes < SCHEDULED_BYTES) {
            start(request, letter, handler);
        } else {
            scheduler.run(from.client(), bytes, () -> start(request, letter, handler));
        }
    }

    private void start(Request request, MessageBus.Letter letter, Handler handler) {
        if (request.requester.isGone() || !handler.handle(letter)) {
            close(request);
        }
    }

    /// A large one waits for its turn, still encoded.
    private void admitPend(MessageBus.Letter letter, ToCollection.Pend pend, Handler handler) {
        long stagedBytes = pend.stagedBytes();
        if (stagedBytes < SCHEDULED_BYTES) {
            var _ = handler.handle(letter);
            return;
        }
        Request request = find(pend.ticket()) != null
                ? null
                : tryOpen(pend.ticket(), pend, pend.client(), HeapFootprints.of(pend));
        if (request != null) {
            scheduler.run(pend.client(), stagedBytes, () -> {
                close(request);
                var _ = !request.requester.isGone() && handler.handle(letter);
            });
        }
    }

    @Nullable
    Request find(Object key) {
        Request request = open.isEmpty() ? null : open.first(hash(key));
        while (request != null && !request.key.equals(key)) {
            request = open.next(request);
        }
        return request;
    }

    private static int hash(Object key) {
        return (int) (key.hashCode() * 0x9E3779B97F4A7C15L >>> Integer.SIZE);
    }

    /// The charge of an open request, in a form that any thread may resize.
    Reservation memoryOf(Request request) {
        if (request.memory == null) {
            memory.tell();
            request.memory = Reservation.forAdmittedCall(services.budget(), request.requester.client(), request.bytes);
        }
        return request.memory;
    }

    /// Returns the request, if it is open. It stays charged until whatever holds it lets go.
    @Nullable
    Message cancel(ReplyAddress from) {
        Request request = find(from);
        if (request == null) {
            return null;
        }
        services.metrics().count(Metric.CANCELLED, 1);
        request.requester.leave();
        return request.message;
    }

    /// Sends an answer. A large one is charged, and takes its client's turn on the loop.
    void answer(ReplyAddress to, Message answer) {
        Request request = to.inbox() < 0 && !(answer instanceof ToGateway.Locked) ? find(to) : null;
        if (request == null) {
            services.bus().reply(to, group, answer);
            return;
        }
        long bytes = HeapFootprints.of(answer);
        if (bytes < SCHEDULED_BYTES || request.requester.isGone()) {
            send(request, to, answer);
        } else if (memoryOf(request).tryResize(bytes)) {
            scheduler.run(to.client(), bytes, () -> send(request, to, answer));
        } else if (answer instanceof ToGateway.OutcomeReply) {
            close(request); // A refusal would say that the submit had no effect. The gateway will ask again.
        } else {
            refuse(request, to);
        }
    }

    /// For a request that has had no effect, and whose answer there is no room for.
    void refuse(Request request, ReplyAddress to) {
        close(request);
        if (!request.requester.isGone()) {
            decline(to);
        }
    }

    /// Drops all that is open, because the term that would have answered is over.
    void clear() {
        List<Request> all = new ArrayList<>();
        open.forEach(all::add);
        for (Request request : all) {
            request.requester.leave();
            close(request);
        }
    }

    private @Nullable Request tryOpen(Object key, Message message, int client, long bytes) {
        if (!memory.tryCharge(client, bytes)) {
            return null;
        }
        Request request = new Request(key, message, client, bytes);
        open.add(request, hash(key));
        return request;
    }

    private void send(Request request, ReplyAddress to, Message answer) {
        close(request);
        if (!request.requester.isGone()) {
            services.bus().reply(to, group, answer);
        }
    }

    private void close(Request request) {
        if (request.isClosed) {
            return;
        }
        request.isClosed = true;
        open.remove(request);
        if (open.isEmpty()) {
            open.shrink();
        }
        if (request.memory == null) {
            memory.release(request.requester.client(), request.bytes);
        } else {
            request.memory.close();
        }
    }

    private void decline(ReplyAddress to) {
        services.metrics().count(Metric.OVERLOADED, 1);
        services.bus().reply(to, group, ToGateway.Declined.NO_ROOM);
    }
}
