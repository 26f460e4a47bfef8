package io.landfall.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.AttemptStamp;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionMetadata;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataBytesTest {
    private static final TransactionMetadata NONE = TransactionMetadata.NONE;

    @Test
    void noneCostsNoByteAndATokenNineInTheRow() {
        assertThat(hex(commit(NONE)))
                .isEqualTo("00" + "01" + "0a" + hex(new PartState.Committed(3)) + "05" + "00000007");
        assertThat(encode(begin(NONE))).hasSize(23);

        assertThat(hex(commit(NONE.sentBy(-2)))).hasSize(hex(commit(NONE)).length() + 2 * 9);
        assertThat(encode(begin(NONE.sentBy(-2)))).hasSize(23 + 10);
    }

    @Test
    void everyChoiceOfFieldsIsReadBackAndSkipped() {
        for (int given = 0; given < 32; given++) {
            var metadata = new TransactionMetadata(
                    textIf(given & 1, "label"),
                    textIf(given & 2, "c".repeat(1024)),
                    textIf(given & 4, "result"),
                    textIf(given & 8, "actor"),
                    (given & 16) == 0 ? 0 : Long.MIN_VALUE);
            byte[] logged = encode(begin(metadata));
            assertThat(BeginRecord.read(new Decoder(logged))).isEqualTo(begin(metadata));
            Decoder skipping = new Decoder(logged);
            BeginRecord.skip(skipping);
            assertThat(skipping.hasMore()).isFalse();

            Decoder row = new Decoder(HexFormat.of().parseHex(hex(commit(metadata))));
            assertThat(TransactionOutcome.read(row).stamp().metadata()).isEqualTo(metadata.withoutContext());
            assertThat(row.hasMore()).isFalse();
        }
    }

    private static Bytes textIf(int bit, String text) {
        return Bytes.of(bit == 0 ? "" : text);
    }

    private static TransactionOutcome commit(TransactionMetadata metadata) {
        return TransactionOutcome.of(List.of(new TransactionOutcome.Share(10, new PartState.Committed(3))))
                .stamped(new AttemptStamp(5, 7, metadata));
    }

    private static BeginRecord begin(TransactionMetadata metadata) {
        var header = new TransactionHeader(new TransactionId(Bytes.of("t"), 1), 7, 1, 1);
        return new BeginRecord(header, List.of(10, 11, 12), CallOrigin.NONE, 5, metadata);
    }

    private static byte[] encode(BeginRecord begin) {
        Encoder out = new Encoder();
        begin.write(out);
        return out.toArray();
    }

    private static String hex(TransactionOutcome outcome) {
        Encoder out = new Encoder();
        outcome.write(out);
        return HexFormat.of().formatHex(out.toArray());
    }

    private static String hex(PartState state) {
        Encoder out = new Encoder();
        state.write(out);
        return HexFormat.of().formatHex(out.toArray());
    }
}
