package io.landfall.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.landfall.api.Add;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Put;
import io.landfall.api.ReadResponse;
import io.landfall.api.Timing;
import io.landfall.api.Transaction;
import io.landfall.core.message.MessageCodec;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.AttemptStamp;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.NodeSettings;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// Holds the readers and the writer that work on encoded bytes to what protobuf's own objects give.
class EncodedCallsTest {
    private static final String REFUSED = "refused";

    private final Random random = new Random(1);

    /// Stored fingerprints are of these bytes, so a resend from before an upgrade must give the same.
    @Test
    void aBodyIsItsPartsEncodingWithTheActionsFirst() {
        for (int i = 0; i < 2_000; i++) {
            Call call = submit();
            ToLedger.Submit submit = RequestChecks.REQUESTS.submit(ClientCall.of(call), RequestChecks.CATALOG);
            for (int part = 0; part < call.getSubmit().getPartsCount(); part++) {
                Encoder expected = new Encoder();
                model(call.getSubmit().getParts(part)).write(expected);
                assertThat(submit.bodies().get(part)).isEqualTo(expected.toArray());
            }
        }
    }

    /// Changed bytes give repeated and merged fields, wrong wire types, broken lengths and broken UTF-8.
    @Test
    void anyBytesMeanWhatTheyMeanToProtobuf() {
        int accepted = 0;
        for (int i = 0; i < 40_000; i++) {
            byte[] bytes = mutated(random.nextBoolean() ? submit() : read());
            String expected;
            try {
                expected = meaning(Call.parseFrom(bytes).toByteArray());
            } catch (InvalidProtocolBufferException _) {
                expected = REFUSED;
            }
            assertThat(meaning(bytes)).as(() -> Arrays.toString(bytes)).isEqualTo(expected);
            accepted += expected.equals(REFUSED) ? 0 : 1;
        }
        assertThat(accepted).isGreaterThan(4_000);
    }

    @Test
    void repeatsOfAnActionMergeUnlessTheirKindsDiffer() {
        var action = io.landfall.api.Action.newBuilder();
        ByteString key = action.setPut(Put.newBuilder().setKey("k")).build().toByteString();
        ByteString value = action.setPut(Put.newBuilder().setInt(4)).build().toByteString();
        ByteString add =
                action.setAdd(Add.newBuilder().setKey("n").setMin(1)).build().toByteString();

        for (ByteString actions : List.of(key.concat(value), add.concat(key).concat(value), value.concat(add))) {
            Call frame = Call.newBuilder()
                    .setSubmit(Transaction.newBuilder().setId("t").setCallId(1))
                    .build();
            ByteString part = field(1, ByteString.copyFromUtf8("a")).concat(field(4, actions));
            byte[] bytes = field(8, frame.getSubmit().toByteString().concat(field(4, part)))
                    .toByteArray();

            assertThat(meaning(bytes))
                    .isNotEqualTo(REFUSED)
                    .isEqualTo(meaning(
                            ClientCall.decode(bytes, 0, bytes.length).message().toByteArray()));
        }
    }

    @Test
    void aCommitIsWrittenAsAnyOtherOutcomeIsDescribed() {
        for (int call : List.of(7, 8)) {
            TransactionId id = new TransactionId(Bytes.of("é".repeat(60)), call - 6);
            TransactionOutcome commit = TransactionOutcome.of(List.of(
                            new TransactionOutcome.Share(3, new PartState.Committed(1L << 40)),
                            new TransactionOutcome.Share(2, new PartState.Committed(0))))
                    .stamped(new AttemptStamp(1_800_000_000_123L, 7));

            Answer written = new AnswerWriter()
                    .committed(id, commit, call, RequestChecks.CATALOG)
                    .finish(-1)
                    .message();

            assertThat(written)
                    .isEqualTo(Answer.newBuilder()
                            .setTag(-1)
                            .setOutcome(
                                    new FateMapper(id.name(), call, RequestChecks.CATALOG).outcome(id, commit, null))
                            .build());
        }
    }

    /// The lengths of nested messages pass from one byte to two, three and four.
    @Test
    void aReadIsWrittenWithValuesOfEveryKindAndLength() {
        AnswerWriter writer = new AnswerWriter();
        for (int around : List.of(40, 128, 16_384, 2_097_152)) {
            for (int length = around - 40; length <= around; length++) {
                List<Bytes> keys = List.of(Bytes.of("a"), Bytes.of("b"), Bytes.of("c"), Bytes.of("d"));
                writer.read(
                                keys,
                                new ToGateway.KeyStates(
                                        9,
                                        List.of(
                                                new KeyState(0, Bytes.EMPTY, Value.absent()),
                                                new KeyState(1, Bytes.of("t"), new Value.Int(0)),
                                                new KeyState(2, Bytes.of("u"), new Value.Text(Bytes.EMPTY)),
                                                new KeyState(
                                                        3,
                                                        Bytes.of("v"),
                                                        new Value.Binary(new Bytes(new byte[length])))),
                                        true))
                        .timing(1, 0, 3);

                assertThat(writer.finish(5).message())
                        .isEqualTo(Answer.newBuilder()
                                .setTag(5)
                                .setTiming(Timing.newBuilder().setNodeMicros(1).setAllowance(3))
                                .setRead(ReadResponse.newBuilder()
                                        .setRevision(9)
                                        .setContended(true)
                                        .addEntries(Entry.newBuilder().setKey("a"))
                                        .addEntries(entry("b", 1, "t").setInt(0))
                                        .addEntries(entry("c", 2, "u").setText(""))
                                        .addEntries(entry("d", 3, "v").setBytes(ByteString.copyFrom(new byte[length]))))
                                .build());
            }
        }
    }

    private static Entry.Builder entry(String key, long revision, String transaction) {
        return Entry.newBuilder().setKey(key).setRevision(revision).setTransaction(transaction);
    }

    private static ByteString field(int number, ByteString content) {
        return new ProtoWriter().bytes(number, content.toByteArray()).take();
    }

    private static String meaning(byte[] bytes) {
        try {
            ClientCall call = ClientCall.decode(bytes, 0, bytes.length);
            call.refuseUnknownFields();
            RequestMapper requests = new RequestMapper(NodeSettings.defaults(), () -> 1, 0);
            Encoder out = new Encoder().number(call.tag()).flag(call.isNewWork());
            switch (call.kind()) {
                case SUBMIT -> MessageCodec.write(requests.submit(call, RequestChecks.CATALOG), out);
                case READ ->
                    MessageCodec.write(
                            requests.read(call.read(), call.deadlineMillis(), false),
                            out.text(call.read().collection()));
                default -> out.number(call.kind().getNumber());
            }
            return Arrays.toString(out.toArray());
        } catch (ApiException | NameRules.UnknownCollection _) {
            return REFUSED;
        }
    }

    private byte[] mutated(Call call) {
        ByteString whole = call.toByteString();
        byte[] bytes = (random.nextInt(8) == 0 ? whole.concat(read().toByteString()) : whole).toByteArray();
        for (int left = random.nextInt(3); left > 0; left--) {
            bytes[random.nextInt(bytes.length)] ^=
                    (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt(4) << 3);
        }
        return bytes;
    }

    private Call read() {
        Call.Builder call = Call.newBuilder().setTag(random.nextLong()).setDeadlineMillis(random.nextInt(9_000));
        call.getReadBuilder()
                .setCollection("a")
                .addKeys("k")
                .addKeys("ключ")
                .setTentative(random.nextBoolean())
                .getTurnBuilder()
                .setName("n~2")
                .setSinceMicros(random.nextInt(3))
                .setDatedByPing(true)
                .setShared(random.nextBoolean())
                .setWhole(random.nextBoolean())
                .setRelease(random.nextBoolean())
                .setPatienceMillis(random.nextInt(2));
        return call.build();
    }

    private Call submit() {
        Call.Builder call = Call.newBuilder().setTag(random.nextInt(500)).setBegun(random.nextBoolean());
        Transaction.Builder transaction =
                call.getSubmitBuilder().setId("t").setCallId(3).setFingerprint("f");
        transaction.getTimeoutBuilder().setSeconds(1).setNanos(random.nextInt(1_000));
        for (String collection : random.nextBoolean() ? List.of("a") : List.of("b", "a")) {
            var part = transaction.addPartsBuilder().setCollection(collection).setRevision(random.nextInt(3));
            for (int key = random.nextInt(8); key > 0; key--) {
                String name = "é".repeat(key % 3) + key;
                switch (random.nextInt(7)) {
                    case 0 -> part.addActionsBuilder().getDeleteBuilder().setKey(name);
                    case 1 ->
                        part.addActionsBuilder().getPutBuilder().setKey(name).setInt(-key);
                    case 2 ->
                        part.addActionsBuilder().getPutBuilder().setKey(name).setText("long text €".repeat(key - 1));
                    case 3 ->
                        part.addActionsBuilder().getPutBuilder().setKey(name).setBytes(ByteString.copyFrom(new byte[] {
                            -1
                        }));
                    case 4 ->
                        part.addActionsBuilder()
                                .getAddBuilder()
                                .setKey(name)
                                .setDelta(-key)
                                .setMin(0);
                    case 5 ->
                        part.addActionsBuilder().getAddBuilder().setKey(name).setMax(key);
                    default -> {}
                }
                for (int checks = random.nextInt(3); checks > 0; checks--) {
                    part.addChecksBuilder().setKey(name).setRevision(key - 1);
                }
            }
        }
        return call.build();
    }

    private static Part model(io.landfall.api.Part part) {
        Map<String, Part.Touch> touches = new LinkedHashMap<>();
        for (io.landfall.api.Action given : part.getActionsList()) {
            Put put = given.getPut();
            Add add = given.getAdd();
            String key = put.getKey() + add.getKey() + given.getDelete().getKey();
            Action action = given.hasAdd()
                    ? new Action.Add(
                            add.getDelta(),
                            add.hasMin() ? add.getMin() : Long.MIN_VALUE,
                            add.hasMax() ? add.getMax() : Long.MAX_VALUE)
                    : new Action.Put(
                            switch (put.getValueCase()) {
                                case TEXT -> new Value.Text(Bytes.of(put.getText()));
                                case BYTES ->
                                    new Value.Binary(new Bytes(put.getBytes().toByteArray()));
                                case INT -> new Value.Int(put.getInt());
                                case VALUE_NOT_SET -> Value.absent();
                            });
            touches.put(key, new Part.Touch(Bytes.of(key), Part.UNCHECKED, action));
        }
        for (Check check : part.getChecksList()) {
            Part.Touch known = touches.get(check.getKey());
            touches.put(
                    check.getKey(),
                    new Part.Touch(
                            Bytes.of(check.getKey()),
                            check.getRevision(),
                            known == null ? Action.none() : known.action()));
        }
        return new Part(part.getRevision(), List.copyOf(touches.values()));
    }
}
