package io.landfall.core.group;

import io.landfall.core.model.Ticket;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/// Keeps a changing set of short-lived items in [Rows.Table#STATE], a row for each. Most come and go between two
/// saves, and so are never written.
public final class SavedSet<V> {
    private final byte prefix;
    private final BiConsumer<V, Encoder> writer;
    private final Map<Ticket, V> items = new LinkedHashMap<>();
    /// What the rows hold. Items are immutable, so one that has changed is another object.
    private Map<Ticket, V> saved;

    public SavedSet(char prefix, Rows.View rows, Function<Decoder, V> reader, BiConsumer<V, Encoder> writer) {
        this.prefix = (byte) prefix;
        this.writer = writer;
        rows.scan(Rows.Table.STATE, new byte[] {this.prefix}, (key, row) -> {
            if (key[0] != this.prefix) {
                return false;
            }
            Decoder in = new Decoder(row);
            items.put(Ticket.read(in), reader.apply(in));
            return true;
        });
        saved = new HashMap<>(items);
    }

    public Map<Ticket, V> items() {
        return items;
    }

    @SuppressWarnings("ReferenceEquality")
    public Consumer<Rows.Writer> takeUnsaved() {
        Map<Ticket, V> before = saved;
        Map<Ticket, V> after = new HashMap<>(items);
        saved = after;
        return rows -> {
            before.keySet().forEach(ticket -> {
                if (!after.containsKey(ticket)) {
                    rows.delete(Rows.Table.STATE, key(ticket));
                }
            });
            after.forEach((ticket, item) -> {
                if (before.get(ticket) != item) {
                    Encoder row = ticket.write(new Encoder());
                    writer.accept(item, row);
                    rows.put(Rows.Table.STATE, key(ticket), row.toArray());
                }
            });
        };
    }

    private byte[] key(Ticket ticket) {
        return ticket.write(new Encoder().number(prefix)).toArray();
    }
}
