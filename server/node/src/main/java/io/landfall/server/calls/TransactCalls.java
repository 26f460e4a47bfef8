package io.landfall.server.calls;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call.RequestCase;
import io.landfall.api.Finish;
import io.landfall.api.Transaction;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.Requester;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.RequestLimits;
import io.landfall.transact.BadRun;
import io.landfall.transact.Clocks;
import io.landfall.transact.FinishedRun;
import io.landfall.transact.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// Turns one client's calls of `Transact` into ordinary ones, and passes all others on.
///
/// It stands between the client and its permissions, so each step is allowed, admitted and cut down just as if
/// the client had sent it. The usual run is submitted together with its neighbours, and its commit goes back as
/// it is.
public final class TransactCalls {
    /// A key, an ID with all its endings, and two names of groups.
    private static final int MOST_LOCK_BYTES = 2 << 10;

    private final BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> inner;
    private final MemoryBudget budget;
    private final Requester requester;
    private final Room room;
    private final Clocks clocks;

    /// @param inner runs calls with the client's rights, answers each once, and never throws
    public TransactCalls(
            BiConsumer<List<ClientCall>, Consumer<ClientAnswer>> inner,
            MemoryBudget budget,
            Requester requester,
            Room room,
            Clocks clocks) {
        this.room = room;
        this.inner = inner;
        this.budget = budget;
        this.requester = requester;
        this.clocks = clocks;
    }

    public void run(List<ClientCall> calls, Consumer<ClientAnswer> answers) {
        long startNanos = clocks.nanoTime();
        List<ClientCall> others = new ArrayList<>(calls.size());
        List<ClientCall> submits = new ArrayList<>();
        // Each is let go once it is answered, so that the slowest keeps no other in memory.
        Map<Long, ClientCall> byTag = new ConcurrentHashMap<>();
        for (ClientCall call : calls) {
            if (call.kind() != RequestCase.TRANSACT) {
                others.add(call);
                continue;
            }
            try {
                // Tags may repeat, and only they say which submit an answer is for.
                if (call.usualFinish() instanceof GivenFinish usual
                        && FinishedRun.headerOf(usual.bare(), clocks.nowMicros()) instanceof Transaction header
                        && call.submitting(usual.with(header)) instanceof ClientCall submit
                        && !mayMeetALine(submit)
                        && byTag.putIfAbsent(call.tag(), call) == null) {
                    submits.add(submit);
                } else {
                    UnknownFields.refuseAnywhereIn(call.message());
                    finished(call, startNanos, answers).start(call.isBegun());
                }
            } catch (BadRun | ApiException refusal) {
                refuse(call, refusal, answers);
            }
        }
        if (!submits.isEmpty()) {
            inner.accept(
                    submits,
                    answer -> onSubmitted(requireNonNull(byTag.remove(answer.tag())), answer, startNanos, answers));
        }
        if (!others.isEmpty()) {
            inner.accept(others, answers);
        }
    }

    /// It costs next to nothing unless the room has lines, since a submit is read only once.
    private boolean mayMeetALine(ClientCall submit) {
        if (!room.hasLines()) {
            return false;
        }
        try {
            for (GivenPart part : submit.transaction().parts) {
                if (room.hasLineIn(part.collection()) && part.anyKey(key -> room.hasLineFor(part.collection(), key))) {
                    return true;
                }
            }
            return false;
        } catch (ApiException _) {
            return false; // Its submit is refused for that.
        }
    }

    private void onSubmitted(ClientCall call, ClientAnswer answer, long startNanos, Consumer<ClientAnswer> answers) {
        if (answer instanceof ClientAnswer.Encoded commit) {
            answers.accept(commit);
            return;
        }
        if (!call.holding().tryToKeepAll()) {
            // Its submit may have had an effect, which RESOURCE_EXHAUSTED would deny.
            var noRoom = new ApiException(
                    Status.Code.UNAVAILABLE, "there was no room to go on from its submit; send the same request again");
            answers.accept(ClientAnswer.failed(call.tag(), noRoom.toFailure()));
            return;
        }
        try {
            finished(call, startNanos, answers).onSubmitted(answer.message());
        } catch (ApiException malformed) {
            refuse(call, malformed, answers);
        }
    }

    private FinishedRun finished(ClientCall call, long startNanos, Consumer<ClientAnswer> answers) {
        long tag = call.tag();
        Finish finish = call.message().getTransact();
        StepRunner steps = new StepRunner(inner, budget, requester, call);
        FinishedRun run = new FinishedRun(
                finish,
                steps,
                room,
                clocks,
                startNanos,
                RequestLimits.deadlineMillis(call.deadlineMillis()),
                answer -> {
                    steps.close();
                    answers.accept(built(answer, tag));
                });
        requireWithinLimits(finish);
        return run;
    }

    /// What the function drafted is left to its submit, since it may come of reads that never held together.
    private static void requireWithinLimits(Finish finish) {
        var _ = NameRules.id(finish.getRun().getNameBytes());
        finish.getReadsList().stream()
                .flatMap(part -> part.getChecksList().stream())
                .forEach(read -> NameRules.bound(read.getKeyBytes()));
        if (finish.getLocked().getSerializedSize() > MOST_LOCK_BYTES) {
            throw ApiException.invalid("\"locked\" is not one that a node gave; send that unchanged, or leave it out");
        }
    }

    private static ClientAnswer built(Answer answer, long tag) {
        return new ClientAnswer.Built(answer.toBuilder().setTag(tag).build());
    }

    private static void refuse(ClientCall call, RuntimeException why, Consumer<ClientAnswer> answers) {
        answers.accept(ClientAnswer.failed(
                call.tag(),
                ApiException.invalid(String.valueOf(why.getMessage())).toFailure()));
    }
}
