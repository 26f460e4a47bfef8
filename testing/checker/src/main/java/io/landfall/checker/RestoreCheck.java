package io.landfall.checker;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Change;
import io.landfall.api.CutRequest;
import io.landfall.api.CutResponse;
import io.landfall.api.Entry;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.PartialsRequest;
import io.landfall.api.PartialsResponse;
import io.landfall.api.Reason;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.api.Write;
import io.landfall.checker.facts.CommitOrder;
import io.landfall.checker.facts.Dossier;
import io.landfall.checker.facts.Facts;
import io.landfall.checker.facts.Rules;
import io.landfall.checker.promises.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/// Compares a restored cluster with the history of the one that was backed up. The IDs that it says have landed must be
/// a cut of that history, and its keys must be exactly what those wrote, also once they have all been sent again.
public final class RestoreCheck {
    private final History history;
    private final Facts facts;
    private final Set<String> undone;
    private final Set<String> pending;
    private final Function<List<Call>, List<Answer>> restored;
    private final Findings findings;
    private final Consumer<String> count;
    private final Set<String> landed = new HashSet<>();
    private final Set<String> openPartials = new HashSet<>();
    private boolean anyExpired;

    /// @param undone the IDs that the restore listed
    /// @param pending those of them that it listed as still open, which the old cluster may have lost afterwards
    /// @param restored answers the calls, in any order of its own. None may stay pending or unavailable
    /// @param count is told each notable case
    public RestoreCheck(
            History history,
            Set<String> undone,
            Set<String> pending,
            Function<List<Call>, List<Answer>> restored,
            Findings findings,
            Consumer<String> count) {
        this.history = history;
        facts = new Facts(history);
        this.undone = undone;
        this.pending = pending;
        this.restored = restored;
        this.findings = findings;
        this.count = count;
    }

    /// @param askedNanos all that was confirmed before this must be in the cut
    public void run(long askedNanos) {
        List<Call> lookups = facts.dossiers().stream()
                .map(dossier -> Call.newBuilder()
                        .setLookup(OutcomeRequest.newBuilder().setId(dossier.id()))
                        .build())
                .toList();
        Iterator<Answer> answers = restored.apply(lookups).iterator();
        facts.dossiers().forEach(dossier -> checkOutcome(dossier, answers.next()));
        checkPartials();
        // Nothing else says whether a name that has expired is in the cut.
        if (!anyExpired) {
            checkOrder(askedNanos);
            facts.collections().forEach(this::checkKeys);
            var _ = restored.apply(facts.dossiers().stream()
                    .filter(dossier -> landed.contains(dossier.id()) || undone.contains(dossier.id()))
                    .flatMap(dossier -> dossier.submits().stream())
                    .map(Operation::call)
                    .toList());
            facts.collections().forEach(this::checkKeys);
            count.accept("restored");
        }
    }

    private void checkOutcome(Dossier dossier, Answer answer) {
        Outcome now = answer.getOutcome();
        Outcome told = dossier.outcome();
        if (answer.getFailure().getCode() == Status.Code.OUT_OF_RANGE.value()) {
            anyExpired =
                    findings.require(facts.conditions().retention(), "%s met a retention nobody set", dossier.id());
        } else if (undone.contains(dossier.id())) {
            findings.require(
                    now.getReason() == Reason.UNDONE
                            && now.getFate().getState() == Fate.State.LOST
                            && (told.getOutcome() != Outcome.Kind.LOST || pending.contains(dossier.id())),
                    "%s was listed as undone, and is %s",
                    told,
                    answer);
            count.accept("undone");
        } else if (answer.hasOutcome()) {
            findings.require(
                    !dossier.isFinal()
                            || (now.getOutcome() == told.getOutcome()
                                    && reasonsAfterRestore(dossier).contains(now.getReason())
                                    && now.getTime().equals(told.getTime())
                                    && metadataOf(now).equals(metadataOf(told))),
                    "%s has become %s",
                    told,
                    now);
            findings.require(
                    !undone.contains(now.getClosure().getRepair()), "%s is closed by a repair that is undone", now);
            if (now.getOutcome() != Outcome.Kind.LOST) {
                landed.add(dossier.id());
                count.accept("kept");
            }
            if (now.getOutcome() == Outcome.Kind.PARTIAL && !now.hasClosure()) {
                openPartials.add(dossier.id());
                count.accept(dossier.closed().isPresent() ? "partial_reopened" : "partial_kept");
            }
        } else {
            findings.require(
                    answer.getFailure().getCode() == Status.Code.NOT_FOUND.value(), "%s is %s", dossier.id(), answer);
        }
    }

    private static List<String> metadataOf(Outcome outcome) {
        return List.of(
                outcome.getLabel(), outcome.getContext(), outcome.getResult(), outcome.getActor(), outcome.getBy());
    }

    /// A repair is too late exactly if its partial is closed in the restored cluster too. An expired name does not
    /// tell.
    private Set<Reason> reasonsAfterRestore(Dossier dossier) {
        Outcome told = dossier.outcome();
        if (told.getReason() != Reason.PARTIAL_CLOSED) {
            return Set.of(told.getReason());
        }
        String name = dossier.repairedName();
        Answer answer =
                ask(Call.newBuilder().setLookup(OutcomeRequest.newBuilder().setId(name)));
        if (answer.getFailure().getCode() == Status.Code.OUT_OF_RANGE.value()) {
            return Set.of(Reason.PARTIAL_CLOSED, Reason.INTERRUPTED);
        }
        Fate fate = answer.hasOutcome()
                ? answer.getOutcome().getFate()
                : answer.getFailure().getFate();
        boolean isClosed = answer.getOutcome().hasClosure() || fate.getOutcome().hasClosure();
        return Set.of(isClosed ? Reason.PARTIAL_CLOSED : Reason.INTERRUPTED);
    }

    private void checkPartials() {
        List<String> listed = new ArrayList<>();
        PartialsRequest.Builder request = PartialsRequest.newBuilder();
        do {
            PartialsResponse page = ask(Call.newBuilder().setPartials(request)).getPartials();
            page.getPartialsList().forEach(partial -> listed.add(partial.getId()));
            request.setPageToken(page.getNextPageToken());
        } while (!request.getPageToken().isEmpty());
        findings.require(
                listed.size() == openPartials.size() && listed.containsAll(openPartials),
                "%s are listed, and %s are open",
                listed,
                openPartials);
    }

    /// Has the checker judge those IDs as a cut that the first cluster showed.
    private void checkOrder(long askedNanos) {
        CutResponse.Builder cut = CutResponse.newBuilder();
        for (String collection : facts.collections()) {
            cut.addCollectionsBuilder()
                    .setCollection(collection)
                    .addAllAlso(changesKept(collection).map(Change::getRevision).toList());
        }
        History.Builder judged = History.builder(history.conditions());
        history.operations().forEach(judged::add);
        judged.add(new Operation(
                -1,
                askedNanos,
                Long.MAX_VALUE / 2,
                Call.newBuilder().setCut(CutRequest.getDefaultInstance()).build(),
                Answer.newBuilder().setCut(cut).build()));
        Promise.serializable().check(new Facts(judged.build()), findings);
    }

    private Stream<Change> changesKept(String collection) {
        return facts.order(collection).changes().stream().filter(change -> landed.contains(change.getTransaction()));
    }

    private void checkKeys(String collection) {
        CommitOrder order = facts.order(collection);
        Map<String, Entry> expected = expectedIn(collection);
        ScanRequest.Builder request = ScanRequest.newBuilder().setCollection(collection);
        do {
            ScanResponse page = ask(Call.newBuilder().setScan(request)).getScan();
            for (Entry found : page.getEntriesList()) {
                Entry wanted = Objects.requireNonNullElse(expected.remove(found.getKey()), Entry.getDefaultInstance());
                boolean isPatched = found.getRevision() == page.getRevision()
                        || !wanted.equals(order.entryAt(wanted.getKey(), wanted.getRevision()));
                findings.require(
                        found.equals(
                                isPatched
                                        ? wanted.toBuilder()
                                                .setRevision(page.getRevision())
                                                .build()
                                        : wanted),
                        "%s has %s, and the cut has %s",
                        collection,
                        found,
                        wanted);
                count.accept(isPatched ? "restored_counters_patched" : "restored_keys");
            }
            request.setPageToken(page.getNextPageToken());
        } while (!request.getPageToken().isEmpty());
        findings.require(expected.isEmpty(), "%s lacks %s", collection, expected.keySet());
    }

    private Map<String, Entry> expectedIn(String collection) {
        CommitOrder order = facts.order(collection);
        Map<String, Entry> expected = new HashMap<>();
        changesKept(collection).forEach(change -> {
            Set<String> added = Rules.added(
                    requireNonNull(facts.dossier(change.getTransaction())), collection, order, change.getRevision());
            for (Write write : change.getWritesList()) {
                String key = write.getKey();
                Entry.Builder entry = order.entryAt(key, change.getRevision()).toBuilder();
                if (added.contains(key)) {
                    long delta = write.getInt()
                            - order.entryAt(key, change.getRevision() - 1).getInt();
                    entry.setInt(expected.getOrDefault(key, Entry.getDefaultInstance())
                                    .getInt()
                            + delta);
                }
                expected.put(key, entry.build());
            }
        });
        expected.values().removeIf(entry -> entry.getRevision() == 0);
        return expected;
    }

    private Answer ask(Call.Builder call) {
        return restored.apply(List.of(call.build())).getFirst();
    }
}
