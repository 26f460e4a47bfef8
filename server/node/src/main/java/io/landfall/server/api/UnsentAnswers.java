package io.landfall.server.api;

import com.google.protobuf.UnknownFieldSet;
import io.landfall.api.Answers;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.MemoryBudget.Use;
import io.landfall.server.calls.ClientAnswer;
import java.util.ArrayDeque;
import java.util.Queue;

/// A session's answers, each charged to its client from its arrival until the socket has taken it.
final class UnsentAnswers {
    /// Under the 4 MiB that gRPC clients accept by default.
    static final int MOST_MESSAGE_BYTES = 3 << 20;

    /// A refusal takes about this much, so replacing a smaller answer with one would gain nothing.
    private static final int REFUSAL_BYTES = 2 << 10;

    private static final int FRAMING_BYTES = 6;

    record Unsent(ClientAnswer answer, long bytes) {}

    /// What a batch of answers was charged.
    private static final class Charges {
        long small;
        long bulk;

        void add(long bytes) {
            small += MemoryBudget.isBulk(bytes) ? 0 : bytes;
            bulk += MemoryBudget.isBulk(bytes) ? bytes : 0;
        }
    }

    private final MemoryBudget budget;
    private final int client;
    private final Queue<Unsent> queue = new ArrayDeque<>();
    private long queuedBytes;

    /// Small charges, less releases, that the budget has yet to be told of.
    private long unsettled;

    private final Charges beingSent = new Charges();

    /// Armeria keeps a stream's first message for as long as the stream lasts.
    private final Charges first = new Charges();

    private boolean sentAny;

    UnsentAnswers(MemoryBudget budget, int client) {
        this.budget = budget;
        this.client = client;
    }

    /// Charges for a large answer as soon as it exists, since the session's thread may be slow to come for it. One
    /// that there is no room for is replaced with a failure that says to ask again. Any thread may call.
    Unsent prepare(ClientAnswer answer) {
        long bytes = DecodedSizes.ofAnswer(answer);
        if (bytes <= REFUSAL_BYTES || budget.tryCharge(client, MemoryBudget.useOf(bytes), bytes)) {
            return new Unsent(answer, bytes);
        }
        return new Unsent(ClientAnswer.failed(answer.tag(), Failures.inPlaceOf(answer)), REFUSAL_BYTES);
    }

    void add(Unsent unsent) {
        unsettled += unsent.bytes <= REFUSAL_BYTES ? unsent.bytes : 0;
        queue.add(unsent);
        queuedBytes += unsent.bytes;
    }

    /// Brings the budget up to date, in one step for a whole batch of answers.
    ///
    /// @param releasedBytes what the small calls that they answer were charged
    void settle(long releasedBytes) {
        if (unsettled != releasedBytes) {
            budget.add(client, Use.SMALL_CALLS, unsettled - releasedBytes);
        }
        unsettled = 0;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    long bytes() {
        return queuedBytes;
    }

    /// Its answers are encoded already, so they go in as unknown fields with the right number. That is the same on the
    /// wire, and Armeria copies a protobuf message straight into its buffer, but any other in blocks of 8 KiB.
    Answers nextMessage() {
        UnknownFieldSet.Field.Builder answers = UnknownFieldSet.Field.newBuilder();
        long length = 0;
        while (!queue.isEmpty()) {
            int framed = FRAMING_BYTES + queue.element().answer.length();
            if (length > 0 && length + framed > MOST_MESSAGE_BYTES) {
                break;
            }
            length += framed;
            Unsent next = queue.remove();
            queuedBytes -= next.bytes;
            (sentAny ? beingSent : first).add(next.bytes);
            answers.addLengthDelimited(next.answer.encoding());
        }
        sentAny = true;
        return Answers.newBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(Answers.ANSWERS_FIELD_NUMBER, answers.build())
                        .build())
                .build();
    }

    /// The socket has taken every message so far.
    void sent() {
        release(beingSent);
    }

    /// Drops what has not been sent. The transport keeps what it was given, even if the session has ended.
    void clear() {
        Charges dropped = new Charges();
        queue.forEach(unsent -> dropped.add(unsent.bytes));
        queue.clear();
        queuedBytes = 0;
        release(dropped);
        settle(0);
    }

    /// The transport has let go of the stream.
    void releaseAll() {
        release(beingSent);
        release(first);
        settle(0);
    }

    private void release(Charges charges) {
        unsettled -= charges.small;
        if (charges.bulk > 0) {
            budget.add(client, Use.BULK_CALLS, -charges.bulk);
        }
        charges.small = 0;
        charges.bulk = 0;
    }
}
