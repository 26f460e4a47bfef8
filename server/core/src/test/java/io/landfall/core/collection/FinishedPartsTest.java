package io.landfall.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.Watermark;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FinishedPartsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aReceiptIsFoundUntilAWatermarkCoversItAndNeverForAnotherTicket() {
        Watermarks watermarks = new Watermarks();
        FinishedParts parts = new FinishedParts(watermarks);
        Map<Ticket, FinishedParts.Receipt> expected = new HashMap<>();
        List<Ticket> all = new ArrayList<>();
        for (int step = 0; step < 5_000; step++) {
            Ticket ticket = anyTicket(step);
            all.add(ticket);
            if (random.nextInt(200) == 0) {
                Watermark watermark = new Watermark(ticket, Set.of(all.get(random.nextInt(all.size()))));
                watermarks.raise(watermark);
                parts.forget(watermark);
                if (random.nextBoolean()) {
                    parts.shrink();
                }
                expected.keySet().removeIf(old -> old.shard() == ticket.shard() && watermark.covers(old));
                all.forEach(each -> assertThat(parts.get(each)).isEqualTo(expected.get(each)));
            } else if (!expected.containsKey(ticket)) {
                PartState partState = random.nextInt(10) == 0 || watermarks.cover(ticket)
                        ? new PartState.Refused(Reason.INTERRUPTED, Bytes.EMPTY)
                        : new PartState.Committed(random.nextInt(3));
                boolean inherited = random.nextInt(10) == 0;
                parts.add(ticket, partState, inherited);
                expected.put(ticket, new FinishedParts.Receipt(partState, inherited));
                assertThat(parts.get(ticket)).isEqualTo(expected.get(ticket));
            }
        }
    }

    private Ticket anyTicket(int step) {
        return new Ticket(random.nextInt(2), step / 1_000 + random.nextInt(3), random.nextInt(300));
    }
}
