package io.landfall.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.Ticket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewestTicketsTest {
    @Test
    void noTicketPassesForNewUnlessItIsLaterThanAllOfItsShard() {
        List<Ticket> tickets = new ArrayList<>();
        for (int shard : new int[] {0, 1, 256, 511, 512, Integer.MAX_VALUE}) {
            for (int term : new int[] {0, 1, (1 << 22) - 2, 1 << 22, Integer.MAX_VALUE}) {
                for (long sequence : new long[] {0, 1, (1L << 40) - 1, 1L << 40, Long.MAX_VALUE}) {
                    tickets.add(new Ticket(shard, term, sequence));
                }
            }
        }
        for (Ticket noted : tickets) {
            NewestTickets newest = new NewestTickets();
            newest.note(noted);
            newest.note(new Ticket(noted.shard(), 0, 0));
            assertThat(tickets)
                    .filteredOn(ticket -> ticket.shard() == noted.shard() && newest.areAllBefore(ticket))
                    .allMatch(noted::isBefore);
        }
    }

    @Test
    void theUsualTicketIsNew() {
        NewestTickets newest = new NewestTickets();
        newest.note(new Ticket(3, 2, 70));

        assertThat(List.of(new Ticket(3, 2, 71), new Ticket(3, 3, 0), new Ticket(2, 0, 0), new Ticket(4, 1, 0)))
                .allMatch(newest::areAllBefore);
    }
}
