package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.landfall.api.Action;
import org.junit.jupiter.api.Test;

class WordsTest {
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
