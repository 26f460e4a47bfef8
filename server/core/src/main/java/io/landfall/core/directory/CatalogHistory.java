package io.landfall.core.directory;

import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.SequencedMap;

/// The directory's events in order, with a digest of each prefix.
///
/// Every copy is normally a prefix of the directory's own. That stops being so only after more bad disks than
/// the directory survives. When two histories meet, the nodes of both stop.
///
/// No event is ever dropped, and a move repeats all of its group. So all but the latest are kept compressed.
public final class CatalogHistory {
    /// Names the first `version` events.
    public record Position(int version, long digest) {
        public Encoder write(Encoder out) {
            return out.number(version).fixed(digest);
        }

        public static Position read(Decoder in) {
            return new Position(in.integer(), in.fixed());
        }
    }

    private static final int MOST_OPENED = 4;

    /// By number, and the one that was used last is last.
    private final SequencedMap<Integer, CatalogDelta> opened = new LinkedHashMap<>(16, 0.75f, true);

    private final int pageEvents;
    private final List<CatalogDelta.Packed> packed = new ArrayList<>();
    /// The events after those. It is never full.
    private CatalogDelta latest = new CatalogDelta(0);

    public CatalogHistory(List<Catalog.Event> first) {
        this(SizeLimits.USUAL.eventsInAPage());
        add(first);
    }

    CatalogHistory(int pageEvents) {
        this.pageEvents = pageEvents;
    }

    /// A history that grows apart from this one.
    CatalogHistory copy() {
        CatalogHistory copy = new CatalogHistory(pageEvents);
        copy.packed.addAll(packed);
        copy.latest = new CatalogDelta(latest.digestAfter(0));
        latest.eventsAfter(0).forEach(copy.latest::add);
        return copy;
    }

    public void add(List<? extends Catalog.Event> more) {
        for (Catalog.Event event : more) {
            latest.add(event);
            if (latest.size() == CatalogDelta.MOST_EVENTS) {
                packed.add(latest.pack());
                latest = new CatalogDelta(latest.digestAfter(latest.size()));
            }
        }
    }

    public Position end() {
        return new Position(
                packed.size() * CatalogDelta.MOST_EVENTS + latest.size(), latest.digestAfter(latest.size()));
    }

    public boolean leadsThrough(Position position) {
        if (position.version > end().version) {
            return false;
        }
        return stretchAt(position.version).digestAfter(position.version % CatalogDelta.MOST_EVENTS) == position.digest;
    }

    /// Many nodes ask for the same events at once. Their answers must share those, and not each unpack its own.
    private CatalogDelta stretchAt(int version) {
        int number = version / CatalogDelta.MOST_EVENTS;
        if (number >= packed.size()) {
            return latest;
        }
        CatalogDelta delta =
                opened.computeIfAbsent(number, _ -> packed.get(number).open());
        if (opened.size() > MOST_OPENED) {
            opened.pollFirstEntry();
        }
        return delta;
    }

    /// A page of the events after the position, or nothing if this history does not lead through it.
    public Optional<List<Catalog.Event>> after(Position position) {
        if (!leadsThrough(position)) {
            return Optional.empty();
        }
        List<Catalog.Event> page = new ArrayList<>();
        for (int at = position.version; at < end().version && page.size() < pageEvents; ) {
            List<Catalog.Event> more = stretchAt(at).eventsAfter(at % CatalogDelta.MOST_EVENTS);
            page.addAll(more.subList(0, Math.min(more.size(), pageEvents - page.size())));
            at += more.size();
        }
        return Optional.of(page);
    }

    /// Whether these events, which [#after] gave, reach the end of that history.
    public boolean isLastPage(List<Catalog.Event> page) {
        return page.size() < pageEvents;
    }

    /// The events after that version, as they are now, for any thread. They are unpacked as they are visited: all of
    /// them together might not fit in the heap.
    public Collection<Catalog.Event> from(int version) {
        int size = end().version - version;
        int skipped = version % CatalogDelta.MOST_EVENTS;
        List<CatalogDelta.Packed> old = List.copyOf(packed.subList(version / CatalogDelta.MOST_EVENTS, packed.size()));
        List<Catalog.Event> recent = latest.eventsAfter(old.isEmpty() ? skipped : 0);
        return old.isEmpty() ? recent : new Unpacking(old, skipped, recent, size);
    }

    private static final class Unpacking extends AbstractCollection<Catalog.Event> {
        private final List<CatalogDelta.Packed> old;
        private final int skipped;
        private final List<Catalog.Event> recent;
        private final int size;

        Unpacking(List<CatalogDelta.Packed> old, int skipped, List<Catalog.Event> recent, int size) {
            this.old = old;
            this.skipped = skipped;
            this.recent = recent;
            this.size = size;
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public Iterator<Catalog.Event> iterator() {
            return new Iterator<>() {
                private int opened = 1;
                private Iterator<Catalog.Event> open = old.getFirst().events().listIterator(skipped);

                @Override
                public boolean hasNext() {
                    if (!open.hasNext() && opened <= old.size()) {
                        open = (opened < old.size() ? old.get(opened).events() : recent).iterator();
                        opened++;
                    }
                    return open.hasNext();
                }

                @Override
                public Catalog.Event next() {
                    if (!hasNext()) {
                        throw new NoSuchElementException();
                    }
                    return open.next();
                }
            };
        }
    }
}
