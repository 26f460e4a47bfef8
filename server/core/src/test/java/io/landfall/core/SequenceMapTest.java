package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.Ticket;
import io.landfall.core.runtime.TicketMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SequenceMapTest {
    /// Most tickets close soon, a few stay for long, and there are bursts, gaps and new terms.
    @Test
    void ticketsAreFoundAndListedAsInASortedMap() {
        Random random = new Random(1);
        TicketMap<Integer> map = new TicketMap<>(1);
        TreeMap<Ticket, Integer> model = new TreeMap<>();
        Ticket last = new Ticket(1, 1, 0);
        for (int step = 0; step < 300_000; step++) {
            if (random.nextInt(10) < (step / 5_000 % 4 == 0 ? 6 : 2)) {
                long gap = random.nextInt(2_000) == 0 ? 1L << 33 : 1;
                last = random.nextInt(9_000) == 0
                        ? new Ticket(1, last.term() + 1, 0)
                        : new Ticket(1, last.term(), last.sequence() + gap);
                map.add(last, step);
                model.put(last, step);
            } else {
                Ticket near = new Ticket(1, last.term(), last.sequence() + 2 - random.nextInt(60));
                Ticket asked = model.isEmpty() || random.nextInt(step / 20_000 % 2 == 0 ? 2 : 200) > 0
                        ? near
                        : model.firstKey();
                assertThat(map.get(new Ticket(2, asked.term(), asked.sequence())))
                        .isNull();
                assertThat(map.get(asked)).isEqualTo(model.get(asked));
                assertThat(map.remove(asked)).isEqualTo(model.remove(asked));
            }
            if (step % 1_000 == 0) {
                List<Ticket> listed = new ArrayList<>();
                map.forEach((ticket, _) -> listed.add(ticket));
                assertThat(listed).isEqualTo(List.copyOf(model.keySet()));
                assertThat(map.values()).isEqualTo(List.copyOf(model.values())).hasSize(map.size());
            }
        }
    }
}
