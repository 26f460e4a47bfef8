package io.landfall.server.group;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.runtime.Metric;
import io.landfall.server.budget.FairScheduler;
import io.landfall.server.budget.HeapFootprints;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.Requester;
import io.landfall.server.budget.Reservation;
import io.landfall.server.messaging.LoopServices;
import io.landfall.server.messaging.MessageBus;
import java.util.HashMap;
import java.util.Map;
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
    record Request(Object key, Message message, Requester requester, Reservation memory) {}

    /// A request or an answer that is smaller costs less to handle than to schedule.
    private static final long SCHEDULED_BYTES = 16 << 10;

    private static final int FEW_REQUESTS = 64;

    private final int group;
    private final LoopServices services;
    private final MemoryBudget budget;
    private final FairScheduler scheduler;

    /// A gateway's request is filed under its address, and a PEND under its ticket.
    private Map<Object, Request> open = new HashMap<>();

    /// Whether the table has grown, which it would never undo by itself.
    private boolean hasGrown;

    OpenRequests(int group, LoopServices services) {
        this.group = group;
        this.services = services;
        budget = services.budget();
        scheduler = services.scheduler();
    }

    /// All else finishes or cancels work that is under way, and must be handled at once.
    static boolean isNewWork(MessageBus.Letter letter) {
        Message message = letter.message();
        return message instanceof ToCollection.Pend
                || (letter.from().inbox() < 0 && (message instanceof ToCollection || message instanceof ToLedger));
    }

    void admit(MessageBus.Letter letter, Handler handler) {
        if (letter.message() instanceof ToCollection.Pend pend) {
            admitPend(letter, pend, handler);
            return;
        }
        ReplyAddress from = letter.from();
        if (open.containsKey(from)) {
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
        Request request = open.containsKey(pend.ticket())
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
    Request find(ReplyAddress from) {
        return open.get(from);
    }

    /// Returns the request, if it is open. It stays charged until whatever holds it lets go.
    @Nullable
    Message cancel(ReplyAddress from) {
        Request request = open.get(from);
        if (request == null) {
            return null;
        }
        services.metrics().count(Metric.CANCELLED, 1);
        request.requester.leave();
        return request.message;
    }

    /// Sends an answer. A large one is charged, and takes its client's turn on the loop.
    void answer(ReplyAddress to, Message answer) {
        Request request = to.inbox() < 0 ? open.get(to) : null;
        if (request == null) {
            services.bus().reply(to, group, answer);
            return;
        }
        long bytes = HeapFootprints.of(answer);
        if (bytes < SCHEDULED_BYTES || request.requester.isGone()) {
            send(request, to, answer);
        } else if (request.memory.tryResize(bytes)) {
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
        for (Request request : open.values()) {
            request.requester.leave();
            request.memory.close();
        }
        open = new HashMap<>();
    }

    private @Nullable Request tryOpen(Object key, Message message, int client, long bytes) {
        Reservation memory = Reservation.forAdmittedCall(budget, client);
        if (!memory.tryResize(bytes)) {
            return null;
        }
        Request request = new Request(key, message, new Requester(client), memory);
        open.put(key, request);
        hasGrown |= open.size() > FEW_REQUESTS;
        return request;
    }

    private void send(Request request, ReplyAddress to, Message answer) {
        close(request);
        if (!request.requester.isGone()) {
            services.bus().reply(to, group, answer);
        }
    }

    private void close(Request request) {
        open.remove(request.key, request);
        if (hasGrown && open.isEmpty()) {
            open = new HashMap<>();
            hasGrown = false;
        }
        request.memory.close();
    }

    private void decline(ReplyAddress to) {
        services.metrics().count(Metric.OVERLOADED, 1);
        services.bus().reply(to, group, ToGateway.Declined.NO_ROOM);
    }
}
