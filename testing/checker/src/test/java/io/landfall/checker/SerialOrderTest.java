package io.landfall.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.landfall.api.Action;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.Transaction;
import io.landfall.api.Write;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// In each history, every collection alone is right. Only an order across them can be wrong.
class SerialOrderTest {
    private static final long SECOND = 1_000_000_000L;
    private static final String PUT = "actions:[{put:{key:'k', int:1}}]";
    private static final String DELETE = "actions:[{delete:{key:'k'}}]";
    private static final String ADD = "actions:[{add:{key:'k', delta:1}}]";
    private static final String PUT_ANOTHER = "actions:[{put:{key:'other', int:1}}]";
    private static final String ABSENT = "checks:[{key:'k', revision:0}]";

    private record Sent(Transaction transaction, int from, int to) {}

    private final Map<String, Sent> sent = new LinkedHashMap<>();
    private final Map<String, List<String>> orders = new LinkedHashMap<>();
    private Conditions conditions = Conditions.ANY_FAULTS;

    @Test
    void writeSkewIsFound() {
        submit("open", 0, 1, "", PUT);
        submit("close", 2, 20, ABSENT, PUT);
        submit("book", 13, 14, PUT, "checks:[{key:'k', revision:1}]");
        commitOrders(List.of("book"), List.of("open", "close"));

        assertThat(examples("serializable")).singleElement().asString().contains("close -> (a k)", "book -> (b k)");
    }

    @Test
    void twoWritersThatEachWinOneKeyAreFound() {
        race(PUT, PUT, PUT, PUT);

        assertThat(examples("serializable")).singleElement().asString().contains("ada -> (a k)", "bob -> (b k)");
    }

    @Test
    void aReaderThatSeesHalfOfAWriterIsFound() {
        submit("writer", 0, 20, PUT, PUT);
        submit("reader", 11, 12, "checks:[{key:'k', revision:1}]", ABSENT);
        commitOrders(List.of("writer"), List.of("writer"));

        assertThat(examples("serializable")).hasSize(1);
    }

    @Test
    void aCheckOfAWholeCollectionDependsOnEveryWrite() {
        submit("writer", 0, 20, PUT, PUT_ANOTHER);
        submit("reader", 11, 12, "revision:1", "revision:0");
        commitOrders(List.of("writer"), List.of("writer"));

        assertThat(examples("serializable")).singleElement().asString().contains("(b as a whole)");
    }

    @Test
    void addsCommuteWithAdds() {
        race(ADD, ADD, ADD, ADD);

        assertThat(examples("serializable")).isEmpty();
    }

    @Test
    void addsDoNotCommuteWithPuts() {
        race(ADD, ADD, PUT, PUT);

        assertThat(examples("serializable")).hasSize(1);
    }

    @Test
    void aCheckComesAfterAllTheAddsThatItSaw() {
        submit("ada", 0, 20, ADD, PUT);
        submit("bob", 0, 20, ADD, "");
        submit("reader", 11, 12, "checks:[{key:'k', revision:2}]", ABSENT);
        commitOrders(List.of("ada", "bob"), List.of("ada"));

        assertThat(examples("serializable")).hasSize(1);
    }

    @Test
    void writersOfDifferentKeysMayLandInEitherOrder() {
        race(PUT, PUT, PUT_ANOTHER, PUT_ANOTHER);

        assertThat(examples("serializable")).isEmpty();
    }

    @Test
    void aKeyThatWasAbsentTwiceMayHaveBeenSeenEitherTime() {
        submit("insert", 1, 2, PUT, "");
        submit("delete", 3, 4, DELETE, PUT);
        submit("early", 0, 20, ABSENT, ABSENT);
        submit("late", 0, 20, ABSENT, "checks:[{key:'k', revision:1}]");
        commitOrders(List.of("insert", "delete"), List.of("delete"));

        assertThat(examples("serializable")).isEmpty();
    }

    @Test
    void anOrderThatContradictsRealTimeIsFound() {
        submit("slow", 0, 20, PUT, PUT);
        submit("saw it", 11, 12, "checks:[{key:'k', revision:1}]", "");
        submit("missed it", 13, 14, "", ABSENT);
        commitOrders(List.of("slow"), List.of("slow"));

        assertThat(examples("serializable")).singleElement().asString().contains("(real time)");
    }

    @Test
    void aPartMayBeOvertakenByARivalThatOnlyChecked() {
        overtakenBeside(ABSENT, 12);

        assertThat(examples("partials-need-rival")).isEmpty();
        assertThat(examples("true-refusals")).isEmpty();
    }

    @Test
    void aRivalThatOnlyCheckedAndWasLostMakesNoPartial() {
        submit("victim", 0, 20, PUT, PUT);
        submit("rival", 11, 12, PUT_ANOTHER, ABSENT);
        commitOrders(List.of("victim"), List.of());

        assertThat(examples("partials-need-rival")).anyMatch(example -> example.contains("victim"));
        assertThat(examples("true-refusals")).anyMatch(example -> example.startsWith("victim"));

        conditions = conditions.withFirstVersion(13);
        assertThat(examples("partials-need-rival")).isEmpty();
        assertThat(examples("true-refusals")).noneMatch(example -> example.startsWith("victim"));
    }

    @Test
    void aPartIsNotOvertakenWithinItsHold() {
        overtakenBeside(PUT, 9);

        assertThat(examples("partials-need-rival")).hasSize(1);
        assertThat(examples("true-refusals")).hasSize(1);
    }

    @Test
    void aPartIsNotOvertakenByAWriterOfAnotherKey() {
        overtakenBeside(PUT_ANOTHER, 12);

        assertThat(examples("partials-need-rival")).hasSize(1);
        assertThat(examples("true-refusals")).hasSize(1);
    }

    private void overtakenBeside(String rival, int rivalEnds) {
        submit("victim", 0, 20, PUT, PUT);
        submit("rival", rivalEnds - 1, rivalEnds, "", rival);
        commitOrders(List.of("victim"), rival.contains("actions") ? List.of("rival") : List.of());
    }

    /// Ada is first in one collection, and Bob in the other.
    private void race(String adaInA, String adaInB, String bobInA, String bobInB) {
        submit("ada", 0, 20, adaInA, adaInB);
        submit("bob", 11, 12, bobInA, bobInB);
        commitOrders(List.of("ada", "bob"), List.of("bob", "ada"));
    }

    /// Times are in seconds. An empty part is left out.
    private void submit(String id, int from, int to, String inA, String inB) {
        Transaction.Builder transaction = Transaction.newBuilder().setId(id);
        addPart(transaction, "a", inA);
        addPart(transaction, "b", inB);
        sent.put(id, new Sent(transaction.build(), from, to));
    }

    private static void addPart(Transaction.Builder transaction, String collection, String json) {
        try {
            if (!json.isEmpty()) {
                JsonFormat.parser()
                        .merge("{" + json + "}", transaction.addPartsBuilder().setCollection(collection));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(json, e);
        }
    }

    /// A part with actions that is in no order is reported as overtaken.
    private void commitOrders(List<String> ofA, List<String> ofB) {
        orders.put("a", ofA);
        orders.put("b", ofB);
    }

    private List<String> examples(String promise) {
        var history = History.builder(conditions);
        sent.values()
                .forEach(each -> history.add(new Operation(
                        0,
                        each.from * SECOND,
                        each.to * SECOND,
                        Call.newBuilder().setSubmit(each.transaction).build(),
                        Answer.newBuilder()
                                .setOutcome(outcome(each.transaction))
                                .build())));
        orders.forEach((collection, ids) -> {
            Call.Builder call = Call.newBuilder();
            call.getChangesBuilder().setCollection(collection);
            Answer answer =
                    Answer.newBuilder().setChanges(changes(collection, ids)).build();
            history.add(new Operation(0, 30 * SECOND, 31 * SECOND, call.build(), answer));
        });
        List<Verdict> broken = Checker.check(history.build()).broken();
        assertThat(broken)
                .extracting(Verdict::promise)
                .doesNotContain("checks-held", "applied-once", "true-outcomes", "linearizable");
        return broken.stream()
                .filter(verdict -> verdict.promise().equals(promise))
                .flatMap(verdict -> verdict.examples().stream())
                .toList();
    }

    private Outcome.Builder outcome(Transaction transaction) {
        var outcome = Outcome.newBuilder().setId(transaction.getId()).setOutcome(Outcome.Kind.COMMITTED);
        for (Part part : transaction.getPartsList()) {
            int revision = orders.getOrDefault(part.getCollection(), List.of()).indexOf(transaction.getId()) + 1;
            PartOutcome.Builder said = outcome.addPartsBuilder().setCollection(part.getCollection());
            if (revision > 0 || part.getActionsCount() == 0) {
                said.setState(PartOutcome.State.LANDED).setRevision(revision);
            } else {
                said.setState(PartOutcome.State.NOT_LANDED)
                        .setReason(Reason.OVERTAKEN)
                        .setKey("k");
                outcome.setOutcome(Outcome.Kind.PARTIAL);
            }
        }
        if (outcome.getOutcome() == Outcome.Kind.PARTIAL
                && outcome.getPartsList().stream().allMatch(said -> said.getRevision() == 0)) {
            outcome.setOutcome(Outcome.Kind.LOST).setReason(Reason.OVERTAKEN);
            outcome.getPartsBuilderList().forEach(said -> said.setState(PartOutcome.State.NOT_LANDED));
        }
        return outcome;
    }

    private ChangesResponse.Builder changes(String collection, List<String> ids) {
        var changes = ChangesResponse.newBuilder().setRevision(ids.size());
        var values = new HashMap<String, Long>();
        for (String id : ids) {
            Action action = sent.values().stream()
                    .filter(each -> each.transaction.getId().equals(id))
                    .flatMap(each -> each.transaction.getPartsList().stream())
                    .filter(part -> part.getCollection().equals(collection))
                    .findFirst()
                    .orElseThrow()
                    .getActions(0);
            Write.Builder write = changes.addChangesBuilder()
                    .setRevision(ids.indexOf(id) + 1)
                    .setTransaction(id)
                    .addWritesBuilder()
                    .setKey(action.hasPut() ? action.getPut().getKey() : "k");
            if (action.hasDelete()) {
                write.setDeleted(true);
            } else {
                write.setInt(action.hasAdd() ? values.getOrDefault("k", 0L) + 1 : 1);
            }
            values.put(write.getKey(), write.getInt());
        }
        return changes;
    }
}
