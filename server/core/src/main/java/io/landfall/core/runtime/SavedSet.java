package io.landfall.core.runtime;

import io.landfall.core.model.Ticket;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Keeps a changing set of short-lived, immutable items in [GroupRows.Table#STATE], a row for each. Most come and go
/// between two saves, and so are never written. Of one that has gone, no object is kept until the next save.
///
/// An item may be left undecoded in its log entry, until the next save or until somebody asks for it.
public final class SavedSet<V> {
    private final byte prefix;
    private final BiConsumer<V, Encoder> writer;
    private final Function<Decoder, V> loggedReader;
    private final LoggedItems logged = new LoggedItems();

    /// Those that are not in [#logged].
    private Map<Ticket, V> items = new LinkedHashMap<>();
    private Map<Ticket, V> view = Collections.unmodifiableMap(items);

    /// The items that the rows hold as they are now.
    private Set<Ticket> saved = new HashSet<>();

    /// The tickets whose rows are out of date.
    private final Encoder outdated = new Encoder();

    public SavedSet(char prefix, GroupRows.View rows, Function<Decoder, V> reader, BiConsumer<V, Encoder> writer) {
        this(prefix, rows, reader, writer, reader);
    }

    /// @param loggedReader reads an item as [#putLogged] is given it
    public SavedSet(
            char prefix,
            GroupRows.View rows,
            Function<Decoder, V> reader,
            BiConsumer<V, Encoder> writer,
            Function<Decoder, V> loggedReader) {
        this.loggedReader = loggedReader;
        this.prefix = (byte) prefix;
        this.writer = writer;
        rows.scan(GroupRows.Table.STATE, new byte[] {this.prefix}, (key, row) -> {
            if (key[0] != this.prefix) {
                return false;
            }
            Decoder in = new Decoder(row);
            items.put(Ticket.read(in), reader.apply(in));
            return true;
        });
        saved.addAll(items.keySet());
    }

    /// Valid until the next change or save.
    public Map<Ticket, V> items() {
        decodeLogged();
        return view;
    }

    public void put(Ticket ticket, V item) {
        var _ = logged.remove(ticket);
        if (items.put(ticket, item) != null) {
            outdate(ticket);
        }
    }

    /// Adds the item that the entry has from `start` to its present position. The entry's bytes must never change.
    public void putLogged(Ticket ticket, Decoder entry, int start) {
        var _ = removeDecoded(ticket);
        logged.put(ticket, entry.buffer(), start, entry.position());
    }

    public @Nullable V remove(Ticket ticket) {
        Decoder item = logged.remove(ticket);
        return item == null ? removeDecoded(ticket) : loggedReader.apply(item);
    }

    /// Removes the item only if it is still undecoded, and returns a reader of it then.
    public @Nullable Decoder removeLogged(Ticket ticket) {
        return logged.remove(ticket);
    }

    private @Nullable V removeDecoded(Ticket ticket) {
        V item = items.isEmpty() ? null : items.remove(ticket);
        if (item != null) {
            outdate(ticket);
        }
        return item;
    }

    private void decodeLogged() {
        logged.removeAll((ticket, item) -> items.put(ticket, loggedReader.apply(item)));
    }

    public Consumer<GroupRows.Writer> takeUnsaved() {
        decodeLogged();
        byte[] gone = outdated.toArray();
        outdated.release();
        if (items.isEmpty()) {
            // Their tables are as large as they have ever had to be.
            items = new LinkedHashMap<>();
            view = Collections.unmodifiableMap(items);
            saved = new HashSet<>();
        }
        List<Map.Entry<Ticket, V>> added = new ArrayList<>();
        items.forEach((ticket, item) -> {
            if (saved.add(ticket)) {
                added.add(Map.entry(ticket, item));
            }
        });
        return rows -> {
            for (Decoder in = new Decoder(gone); in.hasMore(); ) {
                rows.delete(GroupRows.Table.STATE, key(Ticket.read(in)));
            }
            for (Map.Entry<Ticket, V> item : added) {
                Encoder row = item.getKey().write(new Encoder());
                writer.accept(item.getValue(), row);
                rows.put(GroupRows.Table.STATE, key(item.getKey()), row.toArray());
            }
        };
    }

    private void outdate(Ticket ticket) {
        if (!saved.isEmpty() && saved.remove(ticket)) {
            ticket.write(outdated);
        }
    }

    private byte[] key(Ticket ticket) {
        return ticket.write(new Encoder().number(prefix)).toArray();
    }
}
