package io.landfall.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.Message;
import io.landfall.core.message.MessageCodec;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Part;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// Any bytes are either malformed, or are a message that survives being sent on and whose parts can be read.
public final class ApplicationMessageFuzzer {
    private ApplicationMessageFuzzer() {}

    public static void fuzzerTestOneInput(byte[] bytes) {
        Message message;
        try {
            message = MessageCodec.read(new Decoder(bytes));
            if (message instanceof ToCollection.Pend pend) {
                var _ = Part.decode(pend.body()); // as a collection does before it logs anything
            }
        } catch (Decoder.Malformed rejected) {
            return;
        }
        byte[] once = write(message);
        assertThat(write(MessageCodec.read(new Decoder(once)))).isEqualTo(once);
        if (message instanceof ToLedger.Submit submit) {
            assertThat(submit.bodies()).hasSameSizeAs(submit.collections());
        }
    }

    private static byte[] write(Message message) {
        Encoder out = new Encoder();
        MessageCodec.write(message, out);
        return out.toArray();
    }
}
