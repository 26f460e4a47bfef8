package io.landfall.server.budget;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.TextFormat;
import io.landfall.api.SaturatedKey;
import io.landfall.api.Throttle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells the operator whose work this node is slowing or refusing: in its status, in its metrics, and in its log,
/// which gets a line when a spell begins. Any thread may call.
public final class ThrottleReporter {
    private static final Logger LOG = LoggerFactory.getLogger(ThrottleReporter.class);

    /// A spell is over after this long without a repeat.
    private static final long SPELL_NANOS = SECONDS.toNanos(10);

    /// Bounds the status, the metric's labels and the rate of the log, whatever clients do.
    private static final int MOST_SPELLS = 32;

    private record Cause(Throttle.Kind kind, int tenant, SaturatedKey key) {}

    private final LongSupplier clock;
    private final AtomicReferenceArray<@Nullable String> names = new AtomicReferenceArray<>(ClientIds.TENANTS);

    /// When each was last seen.
    private final Map<Cause, Long> spells = new LinkedHashMap<>();

    public ThrottleReporter(LongSupplier clock) {
        this.clock = clock;
    }

    /// Remembers what the client's tenant is called.
    public void name(int client, String tenant) {
        names.lazySet(ClientIds.tenant(client), tenant);
    }

    public void note(Throttle.Kind kind, int client) {
        note(new Cause(kind, ClientIds.tenant(client), SaturatedKey.getDefaultInstance()));
    }

    public void note(SaturatedKey key) {
        note(new Cause(Throttle.Kind.SATURATED_KEY, 0, key));
    }

    public synchronized List<Throttle> current() {
        endQuietSpells();
        return spells.keySet().stream().map(this::describe).toList();
    }

    private synchronized void note(Cause cause) {
        long now = clock.getAsLong();
        Long last = spells.get(cause);
        if (last != null && now - last < SPELL_NANOS) {
            spells.put(cause, now);
            return;
        }
        endQuietSpells();
        if (spells.size() < MOST_SPELLS) {
            spells.put(cause, now);
            LOG.info("{}", describe(cause).getMessage());
        }
    }

    private void endQuietSpells() {
        long now = clock.getAsLong();
        spells.values().removeIf(last -> now - last >= SPELL_NANOS);
    }

    private Throttle describe(Cause cause) {
        String name = names.get(cause.tenant);
        String tenant = name != null ? name : "#" + cause.tenant;
        // A key is a client's text, and must not be able to forge a line of the log.
        String key = TextFormat.escapeBytes(cause.key.getKeyBytes());
        String message = switch (cause.kind) {
            case SLOWED ->
                "The cluster is at its limit, so calls of tenant %s wait before they start.".formatted(tenant);
            case REFUSED ->
                "Refusing some new work of tenant %s, which has waited too long to start.".formatted(tenant);
            case OUT_OF_MEMORY -> "Refusing work of tenant %s, which has used its share of memory.".formatted(tenant);
            default ->
                "Refusing readers of %s '%s', which is saturated."
                        .formatted(key.isEmpty() ? "collection" : "key '" + key + "' of", cause.key.getCollection());
        };
        return Throttle.newBuilder()
                .setKind(cause.kind)
                .setTenant(cause.kind == Throttle.Kind.SATURATED_KEY ? "" : tenant)
                .setCollection(cause.key.getCollection())
                .setKey(cause.key.getKey())
                .setMessage(message)
                .build();
    }
}
