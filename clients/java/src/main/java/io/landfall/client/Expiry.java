package io.landfall.client;

import static java.util.Objects.requireNonNull;

import io.landfall.api.ExpiryAdd;
import io.landfall.api.KeyExpiry;
import io.landfall.api.Put;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * When a key that is put expires, and what is then added to other keys, exactly once. A later write of the key cancels
 * that, and if there are adds it must {@linkplain Draft#cancelExpiry say so}. Immutable.
 *
 * <pre>{@code
 * tx.put("quotes", "quote/81", 950, Expiry.after(Duration.ofMinutes(15)).add("invoices", "credit/17", 950));
 * }</pre>
 */
public final class Expiry {
    private record Add(String collection, String key, long delta) {}

    private final Duration ttl;
    private final List<Add> adds;

    private Expiry(Duration ttl, List<Add> adds) {
        this.ttl = ttl;
        this.adds = adds;
    }

    public static Expiry after(Duration ttl) {
        if (ttl.isNegative() || ttl.isZero()) {
            throw new IllegalArgumentException("The ttl must be more than 0.");
        }
        return new Expiry(ttl, List.of());
    }

    /** The same, with one more add. There may be eight. */
    public Expiry add(String collection, String key, long delta) {
        List<Add> more = new ArrayList<>(adds);
        more.add(new Add(requireNonNull(collection), requireNonNull(key), delta));
        return new Expiry(ttl, more);
    }

    boolean hasAdds() {
        return !adds.isEmpty();
    }

    /** As a read would show it, but for the deadline, which only the collection can set. */
    KeyExpiry undated() {
        KeyExpiry.Builder shown = KeyExpiry.newBuilder();
        shown.getTtlBuilder().setSeconds(ttl.toSeconds()).setNanos(ttl.toNanosPart());
        for (Add each : adds) {
            shown.addOnExpiryBuilder()
                    .setCollection(each.collection)
                    .setKey(each.key)
                    .setDelta(each.delta);
        }
        return shown.build();
    }

    /** Writes its fields of a {@link Put}. */
    void write(FieldWriter out) {
        int duration = out.begin(Put.TTL_FIELD_NUMBER);
        out.unsigned(com.google.protobuf.Duration.SECONDS_FIELD_NUMBER, ttl.toSeconds());
        out.unsigned(com.google.protobuf.Duration.NANOS_FIELD_NUMBER, ttl.toNanosPart());
        out.end(duration);
        for (Add each : adds) {
            int add = out.begin(Put.ON_EXPIRY_FIELD_NUMBER);
            out.text(ExpiryAdd.COLLECTION_FIELD_NUMBER, each.collection);
            out.text(ExpiryAdd.KEY_FIELD_NUMBER, each.key);
            out.signed(ExpiryAdd.DELTA_FIELD_NUMBER, each.delta);
            out.end(add);
        }
    }
}
