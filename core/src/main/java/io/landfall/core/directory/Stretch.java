package io.landfall.core.directory;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/// Consecutive events of a [CatalogHistory], and the digest of the history before and after each.
final class Stretch {
    static final int MOST_EVENTS = 2048;

    /// A full stretch, compressed. It never changes, so any thread may open it.
    static final class Packed {
        private final long firstDigest;
        private final byte[] bytes;

        private Packed(long firstDigest, byte[] bytes) {
            this.firstDigest = firstDigest;
            this.bytes = bytes;
        }

        List<Catalog.Event> events() {
            return new Decoder(drain(new InflaterInputStream(new ByteArrayInputStream(bytes))))
                    .list(Catalog.Event::read);
        }

        Stretch open() {
            Stretch stretch = new Stretch(firstDigest);
            events().forEach(stretch::add);
            return stretch;
        }
    }

    private final List<Catalog.Event> events = new ArrayList<>();
    private final List<Long> digests = new ArrayList<>();

    Stretch(long firstDigest) {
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
        return new Packed(digests.getFirst(), drain(new DeflaterInputStream(new ByteArrayInputStream(plain))));
    }

    private static byte[] drain(InputStream in) {
        try (in) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
