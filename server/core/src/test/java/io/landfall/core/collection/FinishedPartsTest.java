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
        FinishedParts parts = new FinishedParts();
        Map<Ticket, FinishedParts.Receipt> expected = new HashMap<>();
        List<Ticket> all = new ArrayList<>();
        for (int step = 0; step < 5_000; step++) {
            Ticket ticket = anyTicket();
            all.add(ticket);
            if (random.nextInt(200) == 0) {
                Watermark watermark = new Watermark(ticket, Set.of(all.get(random.nextInt(all.size()))));
                parts.forget(watermark);
                expected.keySet().removeIf(old -> old.shard() == ticket.shard() && watermark.covers(old));
                all.forEach(each -> assertThat(parts.get(each)).isEqualTo(expected.get(each)));
            } else if (!expected.containsKey(ticket)) {
                PartState partState = random.nextInt(10) == 0
                        ? new PartState.Refused(Reason.INTERRUPTED, Bytes.EMPTY)
                        : new PartState.Committed(random.nextInt(3));
                boolean inherited = random.nextInt(10) == 0;
                parts.add(ticket, partState, inherited);
                expected.put(ticket, new FinishedParts.Receipt(partState, inherited));
            }
        }
    }

    private Ticket anyTicket() {
        return new Ticket(random.nextInt(2), random.nextInt(3), random.nextInt(300));
    }
}
