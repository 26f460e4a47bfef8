package io.landfall.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoggedStageTest {
    @ParameterizedTest
    @CsvSource({
        "booking-81, 1, order/booking-81, 8",
        "booking-81, 7, order/booking-81/line, 8",
        "booking-81, 1, booking-81, 8",
        "booking-81, 1, order/booking-8, 0",
        "b, 2, order/b, 0"
    })
    void itGivesBackItsPartAndIsShorterIfAKeyHasTheName(String name, int attempt, String key, int savedBytes) {
        var header = new TransactionHeader(new TransactionId(Bytes.of(name), attempt), -7, 1L << 50, 10_000);
        Encoder part = new Encoder();
        new Part(
                        3,
                        List.of(
                                new Part.Touch(Bytes.of("checked"), 2, Action.none()),
                                new Part.Touch(Bytes.of("lane"), Part.UNCHECKED, new Action.Add(-1, 0, 9)),
                                new Part.Touch(Bytes.of("note"), 0, new Action.Put(new Value.Text(Bytes.of(name)))),
                                new Part.Touch(Bytes.of(key), 0, new Action.Put(new Value.Int(1)))))
                .write(part);
        byte[] body = part.toArray();
        Encoder written = new Encoder().flag(true);
        LoggedStage.write(header, body, written);
        Encoder ofEarlierBuilds = header.write(new Encoder().flag(true)).array(body);
        assertThat(ofEarlierBuilds.size() - written.size()).isEqualTo(savedBytes);

        for (Encoder entry : List.of(written, ofEarlierBuilds)) {
            Decoder in = new Decoder(entry.buffer(), 1, entry.size());
            LoggedStage stage = new LoggedStage(in);
            assertThat(in.hasMore()).isFalse();
            assertThat(stage.header()).isEqualTo(header);
            assertThat(stage.body()).isEqualTo(body);
            assertThat(stage.writeIdAndBody(new Encoder()).toArray())
                    .isEqualTo(
                            new Encoder().bytes(header.id().bytes()).array(body).toArray());
        }
    }
}
