package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class NumberEncodingTest {
    @Test
    void numbersOfEveryLengthTakeSevenBitsAByteLowestFirst() {
        for (int bits = 0; bits < Long.SIZE; bits++) {
            for (long value : new long[] {1L << bits, (1L << bits) - 1, 0x9E3779B97F4A7C15L >>> bits, -1L << bits}) {
                byte[] expected = byteByByte(value);
                assertThat(new Encoder(0).number(value).toArray()).isEqualTo(expected);
                assertThat(new Decoder(expected).number()).isEqualTo(value);

                byte[] padded = Arrays.copyOf(expected, 20);
                Arrays.fill(padded, expected.length, padded.length, (byte) 0x55);
                Decoder in = new Decoder(padded);
                assertThat(in.number()).isEqualTo(value);
                assertThat(in.position()).isEqualTo(expected.length);
                assertThatThrownBy(new Decoder(padded, expected.length - 1)::number)
                        .isInstanceOf(Decoder.Malformed.class);
            }
        }
    }

    private static byte[] byteByByte(long value) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            out.write((int) rest | 0x80);
        }
        out.write((int) rest);
        return out.toByteArray();
    }
}
