package io.landfall.server.metrics;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.landfall.api.Hop;
import io.landfall.api.Hop.Place;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.wire.Bytes;
import io.landfall.replication.loop.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Notes when a traced transaction passes each place on one loop. Only that loop may call.
///
/// A transaction is traced if its name begins with [#PREFIX], so there is nothing to turn on, and the others pay only
/// for a look at their first bytes. Only the latest hops are kept, so any client may ask for that.
public final class HopTracer {
    public static final int PAGES = 16;

    private static final String PREFIX = "traced-";
    private static final Bytes PREFIX_BYTES = Bytes.of(PREFIX);
    /// An answer is charged to its caller's share of the memory, which all the hops together would not fit in.
    private static final int PAGE_HOPS = 1_024;

    private static final int MOST_HOPS = PAGES * PAGE_HOPS;
    private static final int MOST_TICKETS = 1_024;
    /// A call with a longer ID is about to be refused.
    private static final int MOST_ID_BYTES = 400;

    private final Loop loop;
    private final Queue<Hop> kept = new ArrayDeque<>();
    /// After PEND, messages name a transaction only by its ticket.
    private final SequencedMap<Ticket, String> ids = new LinkedHashMap<>();

    private long lastRoundNanos;

    public HopTracer(Loop loop) {
        this.loop = loop;
    }

    /// The call's name or ID if it is traced, or else null. Any thread may call, and the one that decoded the call has
    /// it in its cache.
    public static @Nullable String idIfTraced(Bytes id) {
        return id.startsWith(PREFIX_BYTES) && id.array().length <= MOST_ID_BYTES ? id.toString() : null;
    }

    /// Returns where the traced call's answer is to go.
    ///
    /// @param arrivedNanos when the connection's thread had decoded it
    public <A> Consumer<A> started(String id, boolean isRead, int group, long arrivedNanos, Consumer<A> answers) {
        note(id, isRead ? Place.READ_ARRIVED : Place.SUBMIT_ARRIVED, group, arrivedNanos);
        note(id, isRead ? Place.READ_STARTED : Place.SUBMIT_STARTED, group, loop.nanoTime());
        return answer -> {
            note(id, isRead ? Place.READ_ANSWERED : Place.SUBMIT_ANSWERED, group, loop.nanoTime());
            answers.accept(answer);
        };
    }

    /// A round's answers are sent straight after this, which tells when their round began.
    public void roundFinished(long micros) {
        lastRoundNanos = MICROSECONDS.toNanos(micros);
    }

    public void sent(int toGroup, Message message) {
        if (!mayBeTraced(message)) {
            return;
        }
        switch (message) {
            case ToCollection.Pend pend -> note(learn(pend), Place.PEND_SENT, toGroup);
            case ToCollection.Step step when isCommit(step) -> note(ids.get(step.ticket()), Place.COMMIT_SENT, toGroup);
            case ToLedger.PartReply partReply -> {
                String id = ids.get(partReply.ticket());
                boolean committed = partReply.partState() instanceof PartState.Committed;
                if (id != null) {
                    Place began = committed ? Place.COMMIT_ROUND_BEGAN : Place.STAGE_ROUND_BEGAN;
                    note(id, began, partReply.collection(), loop.nanoTime() - lastRoundNanos);
                    note(id, committed ? Place.COMMITTED_SENT : Place.STAGED_SENT, partReply.collection());
                }
            }
            default -> {}
        }
    }

    public void received(int group, Message message) {
        if (!mayBeTraced(message)) {
            return;
        }
        switch (message) {
            case ToLedger.Submit submit -> note(idIfTraced(submit.header()), Place.SUBMIT_RECEIVED, group);
            case ToCollection.Pend pend -> note(learn(pend), Place.PEND_RECEIVED, group);
            case ToCollection.Step step
            when isCommit(step) -> note(ids.get(step.ticket()), Place.COMMIT_RECEIVED, group);
            case ToLedger.PartReply partReply -> {
                boolean committed = partReply.partState() instanceof PartState.Committed;
                note(
                        ids.get(partReply.ticket()),
                        committed ? Place.COMMITTED_RECEIVED : Place.STAGED_RECEIVED,
                        partReply.collection());
            }
            default -> {}
        }
    }

    /// One of the [#PAGES], of which the first has the oldest hops.
    public List<Hop> page(int number) {
        return kept.stream().skip((long) number * PAGE_HOPS).limit(PAGE_HOPS).toList();
    }

    private boolean mayBeTraced(Message message) {
        return !ids.isEmpty()
                || (message instanceof ToCollection.Pend pend && idIfTraced(pend.header()) != null)
                || (message instanceof ToLedger.Submit submit && idIfTraced(submit.header()) != null);
    }

    private static boolean isCommit(ToCollection.Step step) {
        return step.verb() == ToCollection.Step.Verb.COMMIT;
    }

    private @Nullable String learn(ToCollection.Pend pend) {
        String id = idIfTraced(pend.header());
        if (id != null && ids.put(pend.ticket(), id) == null && ids.size() > MOST_TICKETS) {
            ids.pollFirstEntry();
        }
        return id;
    }

    private static @Nullable String idIfTraced(TransactionHeader header) {
        return header.id().name().startsWith(PREFIX_BYTES) ? header.id().toString() : null;
    }

    private void note(@Nullable String id, Place place, int group) {
        if (id != null) {
            note(id, place, group, loop.nanoTime());
        }
    }

    private void note(String id, Place place, int group, long nanos) {
        if (kept.size() == MOST_HOPS) {
            kept.remove();
        }
        kept.add(Hop.newBuilder()
                .setTransaction(id)
                .setPlace(place)
                .setGroup(group)
                .setNanos(nanos)
                .build());
    }
}
