package io.landfall.core.directory;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/// Consecutive events of a [CatalogHistory], and the digest of the history before and after each.
final class CatalogDelta {
    static final int MOST_EVENTS = 2048;

    /// A full stretch, compressed. It never changes, so any thread may open it.
    static final class Packed {
        private final long firstDigest;
        private final byte[] bytes;
        private final int plainLength;

        private Packed(long firstDigest, byte[] bytes, int plainLength) {
            this.plainLength = plainLength;
            this.firstDigest = firstDigest;
            this.bytes = bytes;
        }

        List<Catalog.Event> events() {
            byte[] plain = new byte[plainLength];
            try (Inflater inflater = new Inflater()) {
                inflater.setInput(bytes);
                if (inflater.inflate(plain) != plainLength) {
                    throw new IllegalStateException("a stretch is shorter than when it was packed");
                }
            } catch (DataFormatException e) {
                throw new IllegalStateException(e);
            }
            return new Decoder(plain).list(Catalog.Event::read);
        }

        CatalogDelta open() {
            CatalogDelta delta = new CatalogDelta(firstDigest);
            events().forEach(delta::add);
            return delta;
        }
    }

    private final List<Catalog.Event> events = new ArrayList<>();
    private final List<Long> digests = new ArrayList<>();

    CatalogDelta(long firstDigest) {
        digests.add(firstDigest);
    }

    void add(Catalog.Event event) {
        Encoder encoded = new Encoder();
        event.write(encoded);
        long digest = digests.getLast();
        for (byte next : encoded.toArray()) {
            digest = (digest + (next & 0xFF) + 1) * 0x9E3779B97F4A7C15L;
            digest ^= digest >>> 29;
        }
        events.add(event);
        digests.add(digest);
    }

    int size() {
        return events.size();
    }

    long digestAfter(int count) {
        return digests.get(count);
    }

    List<Catalog.Event> eventsAfter(int count) {
        return List.copyOf(events.subList(count, events.size()));
    }

    Packed pack() {
        byte[] plain = new Encoder().list(events, Catalog.Event::write).toArray();
        Encoder packed = new Encoder();
        try (Deflater deflater = new Deflater()) {
            deflater.setInput(plain);
            deflater.finish();
            for (byte[] chunk = new byte[1 << 12]; !deflater.finished(); ) {
                packed.raw(chunk, 0, deflater.deflate(chunk));
            }
        }
        return new Packed(digests.getFirst(), packed.toArray(), plain.length);
    }
}
