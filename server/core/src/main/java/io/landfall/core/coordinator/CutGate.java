package io.landfall.core.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.ledger.LedgerShard;
import io.landfall.core.message.BetweenShards.CutDelayed;
import io.landfall.core.message.BetweenShards.CutOrder;
import io.landfall.core.message.BetweenShards.CutRefused;
import io.landfall.core.message.BetweenShards.CutReport;
import io.landfall.core.message.BetweenShards.CutStep;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.model.Included;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.GroupContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// One coordinator's part in a cut: it stops deciding to commit for a moment, and reports what it had decided before.
///
/// A coordinator decides while its transaction holds all its keys, and before anybody can see it. So the order of those
/// decisions in real time is a serial order, and an instant at which no shard decides divides it in two. The exception
/// is a transaction that was sent LAST, since a rival that is staged behind it may be decided first.
///
/// Invariant: while it is paused, no ticket of an earlier term is open, and no undecided one has a LAST in force.
/// None of this is logged. An election, or an order that comes too late, only ends the attempt.
final class CutGate {
    /// A transaction that a step's report waits for.
    sealed interface Awaited permits CoordinatedTransaction, FusedTransaction {
        default void withdrawLast() {}

        default List<Integer> awaitedCollections() {
            return List.of();
        }
    }

    private final GroupContext context;
    private final LedgerShard ledger;
    private final TransactionTable transactions;

    /// The transactions that the present step's report waits for.
    private final Set<Awaited> awaited = new LinkedHashSet<>();

    private long attempt;

    /// The last step that was begun, or null once the attempt has been given up.
    private @Nullable CutStep step;

    private @Nullable ReplyAddress driver;

    /// What had been recorded at the pause, and what the transactions that were committing then have added since.
    private @Nullable Included feed;

    private final Map<Integer, Included> revisions = new LinkedHashMap<>();

    CutGate(GroupContext context, LedgerShard ledger, TransactionTable transactions) {
        this.context = context;
        this.ledger = ledger;
        this.transactions = transactions;
    }

    boolean allowsCommit() {
        return step != CutStep.PAUSE;
    }

    boolean allowsLast() {
        return step != CutStep.PREPARE && step != CutStep.PAUSE;
    }

    void obey(ReplyAddress from, CutOrder order) {
        if (order.attempt() < attempt) {
            return;
        }
        ledger.feed().heardOfCut(order.lastKept());
        if (order.attempt() > attempt) {
            giveUp();
            attempt = order.attempt();
            if (order.step() == CutStep.PROBE) {
                begin(from, order);
                return;
            }
        }
        if (step == null || order.step().number() > step.number() + 1) {
            context.reply(from, new CutRefused(attempt));
        } else if (order.step() == step) {
            repeat(from);
        } else if (order.step().number() > step.number() && (step == CutStep.PAUSE || awaited.isEmpty())) {
            begin(from, order);
        }
    }

    private void begin(ReplyAddress from, CutOrder order) {
        driver = from;
        step = order.step();
        switch (order.step()) {
            case PROBE -> await(CoordinatedTransaction::isInherited);
            case PREPARE -> {
                await(CoordinatedTransaction::hasLastInForce);
                awaited.forEach(Awaited::withdrawLast);
                giveUpUnlessOrderedOn(order);
            }
            case PAUSE -> {
                pause(order.collections());
                giveUpUnlessOrderedOn(order);
            }
            case RESUME -> transactions.advanceAll();
        }
        reportIfDone();
    }

    private void pause(List<Integer> collections) {
        await(CoordinatedTransaction::isDecided);
        transactions.joints().oldestFirst().filter(FusedTransaction::isListed).forEach(awaited::add);
        feed = ledger.feed().isOn() ? new Included(ledger.feed().position(), new ArrayList<>()) : null;
        revisions.clear();
        for (int collection : collections) {
            revisions.put(
                    collection,
                    new Included(transactions.collectionTracker().of(collection).revision(), new ArrayList<>()));
        }
    }

    private void repeat(ReplyAddress from) {
        reportIfDone();
        if (step == CutStep.PREPARE) {
            awaited.forEach(Awaited::withdrawLast);
        }
        awaited.stream()
                .flatMap(transaction -> transaction.awaitedCollections().stream())
                .findFirst()
                .ifPresent(collection -> context.reply(from, new CutDelayed(attempt, context.group(), collection)));
    }

    /// Call whenever a transaction may have been decided, or may have had its LAST taken back.
    void advanced(CoordinatedTransaction transaction) {
        if (step == CutStep.PREPARE && !transaction.hasLastInForce() && awaited.remove(transaction)) {
            reportIfDone();
        }
    }

    /// @param positionBefore that of the feed before the outcome's rows were written
    void closed(Awaited transaction, TransactionOutcome outcome, long positionBefore) {
        if (awaited.isEmpty() || !awaited.remove(transaction)) {
            return;
        }
        if (step == CutStep.PAUSE || step == CutStep.RESUME) {
            include(outcome, positionBefore);
        }
        if (step != CutStep.PAUSE) {
            reportIfDone();
        }
    }

    /// For a joint that was listed, and will not land as one.
    void abandoned(FusedTransaction joint) {
        if (awaited.remove(joint) && step != CutStep.PAUSE) {
            reportIfDone();
        }
    }

    private void include(TransactionOutcome outcome, long positionBefore) {
        if (feed != null) {
            LongStream.rangeClosed(positionBefore + 1, ledger.feed().position()).forEach(feed.also()::add);
        }
        for (TransactionOutcome.Share part : outcome.parts()) {
            Included included = revisions.get(part.collection());
            if (included != null && part.partState() instanceof PartState.Committed(long revision)) {
                included.also().add(revision);
            }
        }
    }

    private void reportIfDone() {
        if (step == null || driver == null || (step != CutStep.PAUSE && !awaited.isEmpty())) {
            return;
        }
        int term = ledger.proposals().term();
        if (step == CutStep.RESUME) {
            List<Included> sorted = revisions.values().stream()
                    .map(each -> Included.of(each.through(), each.also()))
                    .toList();
            // The round shows that no successor was deciding during the pause, and commits the outcomes.
            ledger.proposals().answer(driver, new CutReport(step, attempt, context.group(), term, feed, sorted));
        } else {
            context.reply(driver, new CutReport(step, attempt, context.group(), term, null, List.of()));
        }
    }

    private void await(Predicate<CoordinatedTransaction> test) {
        transactions.oldestFirst().filter(test).forEach(awaited::add);
    }

    private void giveUpUnlessOrderedOn(CutOrder order) {
        context.schedule(MILLISECONDS.toNanos(order.limitMillis()), () -> {
            if (attempt == order.attempt()
                    && step == order.step()
                    && !ledger.proposals().hasEnded()) {
                giveUp();
                context.reply(requireNonNull(driver), new CutRefused(attempt));
            }
        });
    }

    private void giveUp() {
        boolean heldAnyBack = !allowsLast();
        step = null;
        awaited.clear();
        if (heldAnyBack) {
            transactions.advanceAll();
        }
    }
}
