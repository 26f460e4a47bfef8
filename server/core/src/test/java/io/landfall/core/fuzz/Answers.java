package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.require;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Change;
import io.landfall.core.model.Closure;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.NameFate;
import io.landfall.core.model.ProvisionalRevisions;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Judges each answer as it arrives, and keeps those that can be judged only at the end.
final class Answers {
    final Map<TransactionId, TransactionOutcome> outcomes = new HashMap<>();
    /// Each with its call, since a deposed coordinator may have staged other content under the same ID.
    final Map<TransactionId, Integer> committedEarly = new HashMap<>();

    final Map<Bytes, Closure> closures = new HashMap<>();
    final Set<Bytes> declined = new HashSet<>();
    final Set<TransactionId> expired = new HashSet<>();

    private final CommittedLogs logs;

    Answers(CommittedLogs logs) {
        this.logs = logs;
    }

    /// Takes the ledger's answer about an ID, and gives the kind of outcome that it tells. Any other is pending.
    TransactionOutcome.Kind hear(TransactionId id, @Nullable Message answer) {
        NameFate fate = answer instanceof ToGateway.OutcomeReply outcomeReply
                ? outcomeReply.fate()
                : answer instanceof ToGateway.Declined refusal ? refusal.fate() : null;
        if (fate != null) {
            hearFate(id.name(), fate);
        }
        if (answer instanceof ToGateway.OutcomeReply outcomeReply) {
            hearOutcome(id, outcomeReply.outcome());
            return outcomeReply.outcome().kind();
        }
        return TransactionOutcome.Kind.PENDING;
    }

    private void hearFate(Bytes name, NameFate fate) {
        TransactionOutcome outcome = fate.outcome();
        if (outcome != null) {
            hearOutcome(new TransactionId(name, fate.attempt()), outcome);
        }
        Closure closure = fate.closure();
        if (closure != null && !(closure instanceof Closure.Open)) {
            require(closures.computeIfAbsent(name, _ -> closure).equals(closure), "a closure has changed", name);
        }
    }

    void hearOutcome(TransactionId id, TransactionOutcome outcome) {
        if (outcome.kind() == TransactionOutcome.Kind.PENDING) {
            return;
        }
        if (outcome.lacksRevisions()) {
            committedEarly.put(id, outcome.stamp().call());
            return;
        }
        TransactionOutcome first = outcomes.computeIfAbsent(id, _ -> outcome);
        require(Arrays.equals(encoded(first), encoded(outcome)), "an outcome has changed", id, first, outcome);
        if (outcome.reason() == Reason.DECLINED) {
            declined.add(id.name());
        }
    }

    private static byte[] encoded(TransactionOutcome outcome) {
        Encoder out = new Encoder();
        outcome.write(out);
        return out.toArray();
    }

    /// The parts in a collection that are only staged, though their callers have been told "committed".
    List<CommittedLogs.Share> promisedIn(int collection) {
        return logs.shares.values().stream()
                .map(shares -> shares.get(collection))
                .filter(share -> share != null
                        && share.isOpen
                        && committedEarly.getOrDefault(share.header.id(), 0) == share.header.fingerprint())
                .toList();
    }

    /// It goes by the ID, since a part may also have been staged under a ticket that never began.
    void requireSeen(int collection, List<CommittedLogs.Share> promised, Predicate<Bytes> isRead, long revision) {
        for (CommittedLogs.Share share : promised) {
            boolean isWritten =
                    share.part.touches().stream().anyMatch(touch -> touch.writes() && isRead.test(touch.key()));
            require(
                    !isWritten
                            || logs.changes(collection).stream()
                                    .limit(revision)
                                    .anyMatch(change -> change.transaction()
                                            .equals(share.header.id().bytes())),
                    "an atomic commit is missed",
                    share.header.id());
        }
    }

    /// @param revisionBefore the collection's, when the read was sent
    void judgeConfirmedRead(int collection, List<Bytes> keys, ToGateway.KeyStates answer, int revisionBefore) {
        require(
                answer.revision() >= revisionBefore && answer.revision() <= logs.revision(collection),
                "a read is stale, ahead or tentative",
                answer);
        Map<Bytes, KeyState> truth = logs.states(collection).get((int) answer.revision());
        for (int i = 0; i < keys.size(); i++) {
            KeyState state = answer.states().get(i);
            require(
                    state.equals(truth.getOrDefault(keys.get(i), KeyState.ABSENT)),
                    "a read is wrong",
                    keys.get(i),
                    state);
        }
    }

    /// @param mayBeProvisional whether the reader took a turn that it does not share
    void judgeTentativeRead(int collection, List<Bytes> keys, ToGateway.KeyStates answer, boolean mayBeProvisional) {
        for (int i = 0; i < keys.size(); i++) {
            KeyState state = answer.states().get(i);
            if (ProvisionalRevisions.isProvisional(state.revision())) {
                require(mayBeProvisional, "a provisional revision is shown", state);
            } else if (state.revision() > 0) {
                require(
                        state.revision() <= logs.revision(collection)
                                && state.equals(logs.states(collection)
                                        .get((int) state.revision())
                                        .get(keys.get(i))),
                        "a tentative read shows a revision that is not committed",
                        state);
            }
        }
    }

    void judgeScan(int collection, ToGateway.Page page, int revisionBefore) {
        judgeConfirmedRead(collection, page.keys(), page.states(), revisionBefore);
        int keys = logs.states(collection).get((int) page.states().revision()).size();
        require(!page.next().isEmpty() || page.keys().size() == keys, "a scan misses keys", page.keys());
    }

    void judgeChanges(int collection, int after, ToGateway.Changes page, int revisionBefore) {
        List<Change> truth =
                logs.changes(collection).subList(after, after + page.changes().size());
        require(page.changes().equals(truth), "changes are wrong", page);
        require(
                page.revision() >= revisionBefore && (page.revision() == after || !truth.isEmpty()),
                "changes are stale",
                page);
    }
}
