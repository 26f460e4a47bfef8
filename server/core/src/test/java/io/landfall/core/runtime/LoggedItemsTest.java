package io.landfall.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.Ticket;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LoggedItemsTest {
    @Test
    void itHoldsWhatAMapWouldWhileItGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        LoggedItems logged = new LoggedItems();
        for (int sequences : new int[] {2, 400, 5, 40}) {
            Map<Ticket, Long> expected = new HashMap<>();
            for (long step = 0; step < 20_000; step++) {
                Ticket ticket = new Ticket(random.nextInt(3), random.nextInt(2), random.nextInt(sequences));
                if (random.nextBoolean()) {
                    Encoder entry = new Encoder().fixed(-1).number(step);
                    logged.put(ticket, entry.buffer(), Long.BYTES, entry.size());
                    expected.put(ticket, step);
                } else {
                    Decoder item = logged.remove(ticket);
                    assertThat(item == null ? null : item.number()).isEqualTo(expected.remove(ticket));
                    assertThat(item != null && item.hasMore()).isFalse();
                }
            }
            Map<Ticket, Long> left = new HashMap<>();
            logged.removeAll((ticket, item) -> left.put(ticket, item.number()));
            assertThat(left).isEqualTo(expected);
        }
    }
}
