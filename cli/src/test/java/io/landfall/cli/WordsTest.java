package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.landfall.api.Action;
import io.landfall.api.Entry;
import io.landfall.api.Write;
import org.junit.jupiter.api.Test;

class WordsTest {
    @Test
    void textCannotSteerATerminalHideOrTurnItsNeighboursRound() {
        int[] unseen = {0x1b, 0x9b, 0x202e, 0x2066, 0x200b, 0x2028, 0xe0041};
        String ordinary = "Köln 東京 שלום 🚚";

        assertThat(Words.printable(ordinary + new String(unseen, 0, unseen.length)))
                .isEqualTo(ordinary + "\\x1b\\x9b\\u202e\\u2066\\u200b\\u2028\\udb40\\udc41");
    }

    @Test
    void aKeyAndAWriteAreShownWithTheirExpiry() throws TextFormat.ParseException {
        String fields = """
                int: 2 expiry { ttl { seconds: 900 } deadline { seconds: 1800000000 } withheld_adds: 1
                                on_expiry { collection: 'capacity' key: 'lane' delta: 2 } }
                """;
        String expiry = ", ttl 900s, due 2027-01-15T08:00:00Z, on expiry add 2 to lane in capacity,"
                + " on expiry 1 more that this token may not read";
        Write write = TextFormat.parse(fields + "before { absent: true }", Write.class);

        assertThat(Words.of(TextFormat.parse(fields, Entry.class))).isEqualTo("2" + expiry);
        assertThat(Words.of(write)).isEqualTo("2" + expiry);
        assertThat(Words.withCause(write)).isEqualTo("2 (was absent)" + expiry);
    }

    @Test
    void aPutIsShownWithItsExpiry() throws TextFormat.ParseException {
        Action put = TextFormat.parse("""
                put { key: 'hold' int: 2 ttl { seconds: 900 }
                      on_expiry { key: 'lane' delta: 2 } on_expiry { collection: 'credit' key: 'acme' delta: -5 } }
                """, Action.class);

        assertThat(Words.of(put))
                .isEqualTo("put hold = 2, ttl 900s, on expiry add 2 to lane, on expiry add -5 to acme in credit");
    }
}
