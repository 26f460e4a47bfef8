package io.landfall.core.ledger;

import io.landfall.core.model.Ticket;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/// The open atomic tickets whose parts may land without the word of a collection that was given up. Of any other, a
/// part that has committed proves that all were staged.
final class DoubtedTickets {
    private static final Bytes ROW = Bytes.of("doubted");

    private final Set<Ticket> tickets = new TreeSet<>();
    private boolean isUnsaved;

    DoubtedTickets(GroupRows.View saved) {
        if (saved.get(GroupRows.Table.STATE, ROW.array()) instanceof byte[] row) {
            tickets.addAll(new Decoder(row).list(Ticket::read));
        }
    }

    boolean has(Ticket ticket) {
        return tickets.contains(ticket);
    }

    void add(Ticket ticket) {
        isUnsaved |= tickets.add(ticket);
    }

    void remove(Ticket ticket) {
        isUnsaved |= !tickets.isEmpty() && tickets.remove(ticket);
    }

    Consumer<GroupRows.Writer> takeUnsaved() {
        if (!isUnsaved) {
            return _ -> {};
        }
        isUnsaved = false;
        Encoder row = new Encoder().list(tickets, Ticket::write);
        return rows -> rows.put(GroupRows.Table.STATE, ROW.array(), row);
    }
}
