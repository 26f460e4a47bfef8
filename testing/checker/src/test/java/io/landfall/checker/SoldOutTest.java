package io.landfall.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A restocking opens a lane in collection `a`, and adds a seat and a price in `b`. While it lands, a booking checks
/// the open lane and is sold out. Each of the booking's parts, taken alone, is always right.
class SoldOutTest {
    private static final String COMMITTED = "1";
    private static final String STAGED = "4611686018427387905";
    private static final String NO_PRICE = "checks:[{key:'price', revision:0}], ";

    private final History.Builder history = History.builder(Conditions.ANY_FAULTS);
    private String restockHold = "10s";

    @Test
    void aSoldOutAnswerMayNotRestOnChecksThatNeverHeldTogether() throws InvalidProtocolBufferException {
        assertThat(falseRefusals(COMMITTED, NO_PRICE))
                .singleElement()
                .asString()
                .contains("restock in a, and not in b");
    }

    @Test
    void itMayNotMissTheCreditOfAWriterThatWasReadWhileStaged() throws InvalidProtocolBufferException {
        assertThat(falseRefusals(STAGED, "")).singleElement().asString().contains("restock in a, and not in b");
    }

    @Test
    void itMayNotMissACreditThatHasLandedOnlyElsewhere() throws InvalidProtocolBufferException {
        assertThat(falseRefusals(COMMITTED, "")).singleElement().asString().contains("restock in a, and not in b");
    }

    @Test
    void itMayNotMissACreditThatAPlainReadHasShownAlthoughItChecksNothing() throws InvalidProtocolBufferException {
        add(1, 2, "{read:{collection:'a', keys:['lane']}}", """
                {read:{revision:1, entries:[{key:'lane', revision:1, int:1, transaction:'restock'}]}}""");
        assertThat(falseRefusalsOfABlindBooking()).singleElement().asString().contains("missed it in b");
    }

    @Test
    void itMayMissACreditThatNobodyHadSeen() throws InvalidProtocolBufferException {
        assertThat(falseRefusalsOfABlindBooking()).isEmpty();
    }

    @Test
    void itIsNoExcuseThatTheWritersHoldHasRunOut() throws InvalidProtocolBufferException {
        restockHold = "0s";
        assertThat(falseRefusals(COMMITTED, NO_PRICE)).hasSize(1);
    }

    private void addRestocking() throws InvalidProtocolBufferException {
        add(0, 9, """
                {submit:{id:'restock', hold:'%s', parts:[{collection:'a', actions:[{put:{key:'lane', int:1}}]},
                  {collection:'b', actions:[{add:{key:'seats', delta:1}}, {put:{key:'price', int:5}}]}]}}""".formatted(restockHold), """
                {outcome:{id:'restock', outcome:'COMMITTED', parts:[{collection:'a', state:'LANDED', revision:1},
                  {collection:'b', state:'LANDED', revision:1}]}}""");
    }

    private List<String> falseRefusalsOfABlindBooking() throws InvalidProtocolBufferException {
        addRestocking();
        add(
                3,
                4,
                "{submit:{id:'book', parts:[{collection:'b', actions:[{add:{key:'seats', delta:-1, min:0}}]}]}}",
                """
                {outcome:{id:'book', outcome:'LOST', reason:'OUT_OF_BOUNDS',
                  parts:[{collection:'b', state:'NOT_LANDED', reason:'OUT_OF_BOUNDS', key:'seats'}]}}""");
        return falseRefusals();
    }

    private List<String> falseRefusals(String laneRevision, String checksInB) throws InvalidProtocolBufferException {
        addRestocking();
        add(1, 2, "{read:{collection:'a', keys:['lane'], tentative:true, turn:{name:'book'}}}", """
                {read:{revision:'4611686018427387904', tentative:true,
                  entries:[{key:'lane', revision:'%s', provisional:true, int:1, transaction:'restock'}]}}""".formatted(STAGED));
        add(3, 4, """
                {submit:{id:'book', parts:[{collection:'a', checks:[{key:'lane', revision:'%s'}]},
                  {collection:'b', %s actions:[{add:{key:'seats', delta:-1, min:0}}]}]}}""".formatted(laneRevision, checksInB), """
                {outcome:{id:'book', outcome:'LOST', reason:'OUT_OF_BOUNDS', parts:[{collection:'a', state:'NOT_LANDED'},
                  {collection:'b', state:'NOT_LANDED', reason:'OUT_OF_BOUNDS', key:'seats'}]}}""");
        return falseRefusals();
    }

    private List<String> falseRefusals() throws InvalidProtocolBufferException {
        addChange("a", "{key:'lane', int:1}");
        addChange("b", "{key:'seats', int:1}, {key:'price', int:5}");
        return Checker.check(history.build()).broken().stream()
                .filter(verdict -> verdict.promise().equals("true-refusals"))
                .flatMap(verdict -> verdict.examples().stream())
                .toList();
    }

    private void addChange(String collection, String writes) throws InvalidProtocolBufferException {
        add(
                10,
                11,
                "{changes:{collection:'" + collection + "'}}",
                "{changes:{revision:1, changes:[{revision:1, transaction:'restock', writes:[" + writes + "]}]}}");
    }

    private void add(long start, long end, String call, String answer) throws InvalidProtocolBufferException {
        var sent = Call.newBuilder();
        JsonFormat.parser().merge(call, sent);
        var heard = Answer.newBuilder();
        JsonFormat.parser().merge(answer, heard);
        history.add(new Operation(0, start, end, sent.build(), heard.build()));
    }
}
