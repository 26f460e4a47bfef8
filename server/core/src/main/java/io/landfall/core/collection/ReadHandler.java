package io.landfall.core.collection;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.ProvisionalRevisions;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.runtime.RowCache;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Serves reads. An up-to-date one sees all that the leader has decided, and is answered once that has committed. A
/// tentative one is answered at once, and its reader's part checks it later.
final class ReadHandler {
    private static final int MAX_ANSWER_BYTES = 3 << 20;

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final CollectionReplica replica;
    private final RowCache<KeyLock> cache;
    private final KeyLock whole;
    private final TurnTable turns;
    private final LockManager lockManager;
    private final TentativeValues tentative;

    ReadHandler(
            GroupContext context,
            ProposalBatcher proposals,
            CollectionReplica replica,
            RowCache<KeyLock> cache,
            KeyLock whole,
            TurnTable turns,
            LockManager lockManager,
            TentativeValues tentative) {
        this.context = context;
        this.proposals = proposals;
        this.replica = replica;
        this.cache = cache;
        this.whole = whole;
        this.turns = turns;
        this.lockManager = lockManager;
        this.tentative = tentative;
    }

    /// Takes no lock, and never waits for a staged part. Without a turn nothing would keep the meaning of a provisional
    /// revision in memory, so a read that meets an uncommitted write waits for the round.
    void read(ReplyAddress from, ToCollection.Read request) {
        List<KeyLock> locks = pin(request);
        cache.whenLoaded(locks, () -> {
            if (request.tentative() && locks.stream().allMatch(tentative::isCommitted)) {
                answerNow(from, locks, lock -> lock.state, false);
            } else {
                answerOnceConfirmed(from, locks, false);
            }
        });
    }

    /// A shared turn is for keys that are only checked, and promises real revisions as a read without a turn does.
    void takeTurn(ReplyAddress from, ToCollection.TakeTurn request) {
        List<KeyLock> locks = pin(request.read());
        long askedNanos = context.nanoTime();
        Turn.Read read = new Turn.Read() {
            @Override
            public void answer(Turn turn) {
                if (turn.tentative
                        && !request.shared()
                        && locks.stream().noneMatch(tentative::showsUncommittedDelete)) {
                    answerNow(from, locks, lock -> tentative.read(lock, turn), turn.blockedOnce);
                } else if (turn.tentative && locks.stream().allMatch(tentative::isCommitted)) {
                    answerNow(from, locks, lock -> lock.state, turn.blockedOnce);
                } else {
                    answerOnceConfirmed(from, locks, turn.blockedOnce);
                }
            }

            @Override
            public void refuse(ToGateway refusal) {
                locks.forEach(cache::unpin);
                context.reply(from, refusal);
            }
        };
        cache.whenLoaded(locks, () -> {
            ToGateway refusal = turns.refusal(request, locks);
            Turn turn = refusal == null ? turns.join(request, locks, from, askedNanos, read) : null;
            if (turn != null) {
                lockManager.enqueue(turn);
            } else {
                read.refuse(refusal != null ? refusal : ToGateway.Declined.NO_ROOM);
            }
        });
    }

    void endTurn(ReplyAddress from, ToCollection.EndTurn request) {
        turns.giveUp(request.name());
        read(from, request.read());
    }

    void scan(ReplyAddress from, ToCollection.Scan request) {
        proposals.hold(() -> replica.answerScan(from, request));
    }

    void changes(ReplyAddress from, ToCollection.ListChanges request) {
        proposals.hold(() -> replica.answerChanges(from, request));
    }

    private List<KeyLock> pin(ToCollection.Read request) {
        List<KeyLock> locks = new ArrayList<>(request.keys().size());
        request.keys().forEach(key -> locks.add(cache.pin(key)));
        return locks;
    }

    private void answerNow(ReplyAddress to, List<KeyLock> locks, Function<KeyLock, KeyState> view, boolean contended) {
        answer(to, locks, view, ProvisionalRevisions.NONE, contended).run();
    }

    private void answerOnceConfirmed(ReplyAddress to, List<KeyLock> locks, boolean contended) {
        proposals.hold(answer(to, locks, lock -> lock.state, whole.state.revision(), contended));
    }

    /// Takes the states and unpins the slots now. The task sends the answer.
    private Runnable answer(
            ReplyAddress to, List<KeyLock> locks, Function<KeyLock, KeyState> view, long revision, boolean contended) {
        List<KeyState> states = new ArrayList<>(locks.size());
        boolean anyElsewhere = false;
        for (KeyLock lock : locks) {
            states.add(view.apply(lock));
            anyElsewhere |= KeyRows.isElsewhere(states.getLast());
            cache.unpin(lock);
        }
        if (!anyElsewhere) {
            return () -> context.reply(to, withinLimit(revision, states, contended));
        }
        List<Bytes> keys = locks.stream().map(lock -> lock.key).toList();
        return () -> answerWithLargeValues(to, revision, keys, states, contended);
    }

    /// Nobody has been charged for large values, so they are fetched only when the answer can leave at once.
    private void answerWithLargeValues(
            ReplyAddress to, long revision, List<Bytes> keys, List<KeyState> heads, boolean contended) {
        Optional<Message> cached =
                withLargeValues(key -> cache.recall(key, KeyRows.HEAD_BYTES), revision, keys, heads, contended);
        if (cached.isPresent()) {
            context.reply(to, cached.get());
            return;
        }
        replica.read(
                to,
                rows -> withLargeValues(
                        key -> rows.get(GroupRows.Table.KEYS, key.array()), revision, keys, heads, contended),
                answer -> answer.ifPresentOrElse(
                        whole -> context.reply(to, whole), () -> readAgain(to, keys, contended)));
    }

    /// A value was overwritten while it was being fetched. All the keys are now read from one later moment of the
    /// rows, as a scan would, so no writer can make the read start a third time.
    private void readAgain(ReplyAddress to, List<Bytes> keys, boolean contended) {
        if (proposals.hasEnded()) {
            return;
        }
        context.mark(Metric.READ_AGAIN);
        proposals.hold(() -> replica.answerFromRows(to, rows -> {
            List<KeyState> states = new ArrayList<>(keys.size());
            for (long bytes = 0; states.size() < keys.size() && bytes <= MAX_ANSWER_BYTES; ) {
                Bytes key = keys.get(states.size());
                states.add(KeyRows.state(key, rows.get(GroupRows.Table.KEYS, key.array())));
                bytes += states.getLast().size();
            }
            return withinLimit(CommitHistory.revision(rows), states, contended);
        }));
    }

    /// Empty unless the source has each of them, at the revision of its head.
    private static Optional<Message> withLargeValues(
            Function<Bytes, byte @Nullable []> source,
            long revision,
            List<Bytes> keys,
            List<KeyState> heads,
            boolean contended) {
        List<KeyState> states = new ArrayList<>(heads);
        long bytes = 0;
        for (int i = 0; i < states.size() && bytes <= MAX_ANSWER_BYTES; i++) {
            if (KeyRows.isElsewhere(heads.get(i))) {
                states.set(i, KeyRows.state(keys.get(i), source.apply(keys.get(i))));
                if (states.get(i).revision() != heads.get(i).revision()) {
                    return Optional.empty();
                }
            }
            bytes += states.get(i).size();
        }
        return Optional.of(withinLimit(revision, states, contended));
    }

    private static ToGateway withinLimit(long revision, List<KeyState> states, boolean contended) {
        long bytes = 0;
        for (KeyState state : states) {
            bytes += state.size();
        }
        if (bytes > MAX_ANSWER_BYTES) {
            String advice = "these keys hold more than " + (MAX_ANSWER_BYTES >> 20) + " MiB; read fewer at a time";
            return new ToGateway.Declined(ToGateway.Declined.Why.INVALID, advice);
        }
        return new ToGateway.KeyStates(revision, states, contended);
    }
}
