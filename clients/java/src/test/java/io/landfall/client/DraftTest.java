package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.landfall.api.Action;
import io.landfall.api.Add;
import io.landfall.api.Call;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Transaction;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A draft encodes its parts by itself, and must agree with protobuf's own classes. */
class DraftTest {
    private static final long[] NUMBERS = {0, 1, -1, 63, 64, -65, 127, 128, 1L << 35, Long.MIN_VALUE, Long.MAX_VALUE};

    private final Random random = new Random(1);

    @Test
    void aPartialWithAnUnknownPartCannotBeRedone() {
        PartOutcome unknown =
                PartOutcome.newBuilder().setState(PartOutcome.State.UNKNOWN).build();
        var partial = new Outcome.Partial(
                io.landfall.api.Outcome.newBuilder().addParts(unknown).build());

        assertThat(partial.unknown()).containsExactly(unknown);
        assertThat(partial.canBeRedone()).isFalse();
        assertThatThrownBy(() -> new Draft().redo(unknown)).hasMessageContaining("given up");
    }

    @Test
    void everyCheckAndActionIsEncodedAsProtobufDoesAtEveryLengthOfALength() throws InvalidProtocolBufferException {
        int[] sizes = IntStream.concat(IntStream.range(0, 200), IntStream.range(16_340, 16_400))
                .toArray();
        for (int size : sizes) {
            Draft draft = new Draft();
            Transaction.Builder expected = Transaction.newBuilder().setId("b");
            for (String collection : new String[] {"c", "é🚢"}) {
                addEveryKind(draft, expected.addPartsBuilder().setCollection(collection), size);
            }

            Call.Builder call = Call.newBuilder().setBegun(size % 2 == 0);
            call.getTransactBuilder().setCallId(7).getTransactionBuilder().setId("b");

            byte[] sent = EncodedCalls.finish(call.build(), draft.encode());

            call.getTransactBuilder().setTransaction(expected);
            assertThat(Call.parseFrom(sent)).isEqualTo(call.build());
            assertThat(draft.build("b")).isEqualTo(expected.build());
        }
    }

    @Test
    void theBoundsOfEachAddToOneKeyGoToTheNode() {
        Draft draft = new Draft()
                .add("c", "k", -5, 0)
                .add("c", "k", 3, Long.MIN_VALUE, 10)
                .add("c", "k", 2)
                .add("c", "k", -1);
        Part part = draft.build("b").getParts(0);
        assertThat(part.getActionsList())
                .map(Action::getAdd)
                .containsExactly(Add.newBuilder().setKey("k").setDelta(-1).build());
        assertThat(part.getReplaced(0).getActionsList())
                .map(Action::getAdd)
                .containsExactly(
                        Add.newBuilder().setDelta(-5).setMin(0).build(),
                        Add.newBuilder().setDelta(-2).setMax(10).build());
        assertThatThrownBy(() -> draft.add("c", "k", Long.MIN_VALUE)).isInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> draft.put("c", "p", 1).add("c", "p", 1)).hasMessageContaining("already writes");
        assertThat(draft.build("b").getParts(0).getActions(0).getAdd().getDelta())
                .isEqualTo(-1);
    }

    private void addEveryKind(Draft draft, Part.Builder part, int size) {
        String collection = part.getCollection();
        long number = NUMBERS[random.nextInt(NUMBERS.length)];
        String text = (random.nextBoolean() ? "x" : "鍵").repeat(size);
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);

        draft.expectCollection(collection, number).expect(collection, text, number);
        part.setRevision(number).addChecksBuilder().setKey(text).setRevision(number);
        draft.put(collection, "text", new byte[300]).put(collection, "text", text);
        part.addActionsBuilder().getPutBuilder().setKey("text").setText(text);
        part.addReplacedBuilder().setKey("text").addActionsBuilder().getPutBuilder();
        draft.put(collection, "bytes", bytes);
        part.addActionsBuilder().getPutBuilder().setKey("bytes").setBytes(ByteString.copyFrom(bytes));
        draft.put(collection, "int", number).delete(collection, text);
        part.addActionsBuilder().getPutBuilder().setKey("int").setInt(number);
        part.addActionsBuilder().getDeleteBuilder().setKey(text);
        draft.add(collection, "free", number).add(collection, "bounded", number, 0, size);
        part.addActionsBuilder().getAddBuilder().setKey("free").setDelta(number);
        part.addActionsBuilder()
                .getAddBuilder()
                .setKey("bounded")
                .setDelta(number)
                .setMin(0)
                .setMax(size);
    }

    @Test
    void aValueIsTakenAsItWasWhenItWasPut() {
        byte[] value = {1};
        Draft draft = new Draft().put("c", "k", value);
        value[0] = 2;
        assertThat(draft.build("b")
                        .getParts(0)
                        .getActions(0)
                        .getPut()
                        .getBytes()
                        .toByteArray())
                .containsExactly(1);
    }

    @Test
    void halfASurrogatePairCannotBeBuilt() {
        assertThatExceptionOfType(LandfallException.class)
                .isThrownBy(() -> new Draft().put("c", "k\uD83D", 1).build("b"))
                .withMessageContaining("surrogate");
    }
}
