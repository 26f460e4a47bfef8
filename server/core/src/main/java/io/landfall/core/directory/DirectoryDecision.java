package io.landfall.core.directory;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;
import java.util.function.Consumer;

/// A decision in the directory's log is a list of events, or an empty list and then a [Lead].
final class DirectoryDecision {
    private DirectoryDecision() {}

    /// @param events at least one
    static void write(List<Catalog.Event> events, Encoder out) {
        out.list(events, Catalog.Event::write);
    }

    static void write(Lead lead, Encoder out) {
        lead.write(out.number(0));
    }

    static void read(Decoder in, Consumer<List<Catalog.Event>> ifEvents, Consumer<Lead> ifLead) {
        List<Catalog.Event> events = in.list(Catalog.Event::read);
        if (events.isEmpty()) {
            ifLead.accept(Lead.read(in));
        } else {
            ifEvents.accept(events);
        }
    }
}
