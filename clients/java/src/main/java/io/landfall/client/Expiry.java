package io.landfall.client;

import static java.util.Objects.requireNonNull;

import io.landfall.api.ExpiryAdd;
import io.landfall.api.Put;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * When a key that is put expires, and what is then added to other keys, exactly once. If it has no adds, and the
 * put leaves the value as it is, it extends the key's expiry and keeps the adds of that. Any other write of the key
 * cancels them. Immutable.
 *
 * <pre>{@code
 * tx.put("quotes", "quote/81", 950, Expiry.after(Duration.ofMinutes(15)).add("invoices", "credit/17", 950));
 * }</pre>
 */
public final class Expiry {
    private record Add(String collection, String key, long delta) {}

    private final Duration ttl;
    private final List<Add> adds;
    private final boolean dropsAdds;

    private Expiry(Duration ttl, List<Add> adds, boolean dropsAdds) {
        this.ttl = ttl;
        this.adds = adds;
        this.dropsAdds = dropsAdds;
    }

    public static Expiry after(Duration ttl) {
        if (ttl.isNegative() || ttl.isZero()) {
            throw new IllegalArgumentException("The ttl must be more than 0.");
        }
        return new Expiry(ttl, List.of(), false);
    }

    /** The same, with one more add. There may be eight. */
    public Expiry add(String collection, String key, long delta) {
        List<Add> more = new ArrayList<>(adds);
        more.add(new Add(requireNonNull(collection), requireNonNull(key), delta));
        return new Expiry(ttl, more, false);
    }

    /** For a put that replaces one of the same value in its draft. */
    Expiry extending(Expiry earlier) {
        return adds.isEmpty() ? new Expiry(ttl, earlier.adds, earlier.dropsAdds) : this;
    }

    /** For a put that replaces any other write in its draft. */
    Expiry afterCancelling() {
        return new Expiry(ttl, adds, adds.isEmpty());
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
        if (dropsAdds) {
            out.unsigned(Put.DROP_ADDS_FIELD_NUMBER, 1);
        }
    }
}
