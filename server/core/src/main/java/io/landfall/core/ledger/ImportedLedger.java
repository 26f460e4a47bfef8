package io.landfall.core.ledger;

import io.landfall.core.directory.Catalog;
import io.landfall.core.model.AttemptStamp;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.TransactionOutcome.Share;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// Makes the exported copies of the ledger's shards agree with those of the collections. Exports have no cut, so any
/// copy may be ahead of any other.
///
/// Invariant: after [#settle], an outcome calls a part landed exactly if its collection's copy holds it, and every name
/// that has written to a copy has landed or expired.
public final class ImportedLedger {
    /// A sorted map that need not fit in memory.
    public interface Table {
        byte @Nullable [] get(byte[] key);

        void put(byte[] key, byte[] value);

        /// In the order of the keys. It does not see what the visitor puts.
        void forEach(BiConsumer<byte[], byte[]> visitor);
    }

    /// Where the copies disagree.
    public interface Gaps {
        /// It has landed, and these collections' copies lack its parts. It is now a partial, or else undone.
        void lacksParts(TransactionId id, List<Integer> collections, boolean isPartial);

        /// It has landed in these collections, and no ledger says whether it had more. If not whole, it is a partial.
        boolean isWhole(TransactionId id, List<Integer> collections);
    }

    private static final PartState MISSING = new PartState.Dropped(Reason.UNDONE, Bytes.EMPTY, new byte[0]);

    private record Landing(int attempt, int collection, long revision) {}

    private final ImportedRows rows;
    /// By name, its [Landing]s.
    private final Table landings;
    /// By shard.
    private final long[] horizonsMillis;
    private final Map<TransactionId, BeginRecord> begun = new LinkedHashMap<>();
    private final Map<TransactionId, Ticket> tickets = new HashMap<>();
    private final Map<Ticket, Map<Integer, PartState>> standings = new HashMap<>();
    /// By collection. Its copy has every revision up to this one, but may not know who wrote them.
    private final Map<Integer, Long> unlistedThrough = new HashMap<>();

    /// Both tables must be empty.
    public ImportedLedger(int shards, Table rows, Table landings) {
        this.rows = new ImportedRows(rows);
        this.landings = landings;
        horizonsMillis = new long[shards + 1];
    }

    /// A page of [OfflineShard#pages].
    public void addRows(Decoder page) {
        rows.add(page);
    }

    public void setHorizon(int shard, long millis) {
        horizonsMillis[shard] = millis;
    }

    public long horizonMillis(int shard) {
        return horizonsMillis[shard];
    }

    /// @param encoded as [OfflineShard#encode] gives it
    public void addBegin(Ticket ticket, byte[] encoded) {
        BeginRecord begin = BeginRecord.read(new Decoder(encoded));
        begun.put(begin.header().id(), begin);
        tickets.put(begin.header().id(), ticket);
    }

    /// For an ID whose BEGIN may be gone.
    public void addTicket(TransactionId id, Ticket ticket) {
        tickets.putIfAbsent(id, ticket);
    }

    /// What becomes of the ticket's part unless it is added as a landing.
    public void addStanding(Ticket ticket, int collection, PartState state) {
        standings.computeIfAbsent(ticket, _ -> new HashMap<>()).put(collection, state);
    }

    /// A page of [io.landfall.core.collection.OfflineCollection#writers].
    public void addWriters(int collection, Decoder page) {
        while (page.hasMore()) {
            long revision = page.number();
            Bytes id = page.bytes();
            if (id.isEmpty()) {
                unlistedThrough.merge(collection, revision, Math::max);
            } else {
                addLanding(TransactionId.parse(id), collection, revision);
            }
        }
    }

    /// @param revision 0 for a part that only checks
    public void addLanding(TransactionId id, int collection, long revision) {
        List<Landing> all = new ArrayList<>(landingsOf(id.name()));
        if (all.stream().noneMatch(each -> each.attempt == id.attempt() && each.collection == collection)) {
            all.add(new Landing(id.attempt(), collection, revision));
            Encoder row = new Encoder()
                    .list(
                            all,
                            (each, out) -> out.number(each.attempt)
                                    .number(each.collection)
                                    .number(each.revision));
            landings.put(id.name().array(), row.toArray());
        }
    }

    private List<Landing> landingsOf(Bytes name) {
        byte[] stored = landings.get(name.array());
        return stored == null ? List.of() : decode(stored);
    }

    private static List<Landing> decode(byte[] stored) {
        return new Decoder(stored).list(in -> new Landing(in.integer(), in.integer(), in.number()));
    }

    /// By collection.
    public Map<Integer, PartState> landedParts(TransactionId id) {
        Map<Integer, PartState> parts = new TreeMap<>();
        for (Landing landing : landingsOf(id.name())) {
            if (landing.attempt == id.attempt()) {
                parts.put(landing.collection, new PartState.Committed(landing.revision));
            }
        }
        return parts;
    }

    /// Whether some collection holds another attempt of its name, or its repair.
    public boolean isSuperseded(TransactionId id) {
        return !landingsOf(id.repairName()).isEmpty()
                || landingsOf(id.name()).stream().anyMatch(landing -> landing.attempt != id.attempt());
    }

    public @Nullable TransactionOutcome outcome(TransactionId id) {
        return rows.outcome(id);
    }

    /// Call once, when everything has been added. Names come in order, so a partial is recorded before its repair.
    public void settle(Gaps gaps) {
        rows.forEachLanded((id, outcome) -> takeBackMissingParts(id, outcome, gaps));
        for (TransactionId id : begun.keySet()) {
            standingsOf(id).forEach((collection, state) -> {
                if (state instanceof PartState.Committed(long revision)) {
                    addLanding(id, collection, revision);
                }
            });
        }
        landings.forEach((name, stored) -> decode(stored).stream()
                .map(landing -> new TransactionId(new Bytes(name), landing.attempt))
                .distinct()
                .forEach(id -> recordLanding(id, gaps)));
        begun.forEach((id, begin) -> {
            if (rows.outcome(id) == null) {
                rows.record(id, loss(Reason.INTERRUPTED, begin.collections()).stamped(begin.stamp()), begin);
            }
        });
    }

    private void takeBackMissingParts(TransactionId id, TransactionOutcome recorded, Gaps gaps) {
        Map<Integer, PartState> held = landedParts(id);
        List<Integer> lacking = new ArrayList<>();
        List<Share> parts = new ArrayList<>();
        for (Share part : recorded.parts()) {
            int collection = part.collection();
            if (part.partState() instanceof PartState.Committed(long revision)
                    && revision > unlistedThrough.getOrDefault(collection, 0L)
                    && !held.containsKey(collection)) {
                lacking.add(collection);
                parts.add(new Share(collection, standingsOf(id).getOrDefault(collection, MISSING)));
            } else {
                parts.add(part);
            }
        }
        if (!lacking.isEmpty()) {
            rows.record(id, outcomeOf(id, parts, lacking, gaps).stamped(recorded.stamp()), null);
        }
    }

    private void recordLanding(TransactionId id, Gaps gaps) {
        TransactionOutcome recorded = rows.outcome(id);
        BeginRecord begin = begun.get(id);
        if (begin != null) {
            rows.record(id, outcomeIn(begin.collections(), id, gaps).stamped(begin.stamp()), begin);
        } else if (recorded != null && !recorded.landed()) {
            // The end of the shard's log never committed.
            rows.record(id, outcomeIn(collectionsOf(recorded.parts()), id, gaps).stamped(recorded.stamp()), null);
        } else if (recorded == null && !hasExpired(id)) {
            List<Integer> collections = List.copyOf(landedParts(id).keySet());
            var kind =
                    gaps.isWhole(id, collections) ? TransactionOutcome.Kind.COMMITTED : TransactionOutcome.Kind.PARTIAL;
            List<Share> parts = outcomeIn(collections, id, gaps).parts();
            rows.record(id, new TransactionOutcome(kind, Reason.NONE, 0, parts, AttemptStamp.NONE), null);
        }
    }

    private TransactionOutcome outcomeIn(List<Integer> collections, TransactionId id, Gaps gaps) {
        Map<Integer, PartState> known = new HashMap<>(standingsOf(id));
        known.putAll(landedParts(id));
        List<Share> parts = collections.stream()
                .map(collection -> new Share(collection, known.getOrDefault(collection, MISSING)))
                .toList();
        List<Integer> lacking = collections.stream()
                .filter(collection -> !known.containsKey(collection))
                .toList();
        return outcomeOf(id, parts, lacking, gaps);
    }

    private static TransactionOutcome outcomeOf(TransactionId id, List<Share> parts, List<Integer> lacking, Gaps gaps) {
        TransactionOutcome outcome = TransactionOutcome.of(parts);
        if (lacking.isEmpty()) {
            return outcome;
        }
        gaps.lacksParts(id, lacking, outcome.landed());
        return outcome.landed() ? outcome : loss(Reason.UNDONE, collectionsOf(parts));
    }

    private static TransactionOutcome loss(Reason reason, List<Integer> collections) {
        return TransactionOutcome.lost(
                reason,
                collections.stream()
                        .map(collection -> new Share(collection, PartState.absent()))
                        .toList());
    }

    private static List<Integer> collectionsOf(List<Share> parts) {
        return parts.stream().map(Share::collection).toList();
    }

    private Map<Integer, PartState> standingsOf(TransactionId id) {
        return tickets.get(id) instanceof Ticket ticket ? standings.getOrDefault(ticket, Map.of()) : Map.of();
    }

    private boolean hasExpired(TransactionId id) {
        return IdKeys.millis(IdKeys.of(id.name())) < horizonsMillis[Catalog.shardOf(id.name(), shards())];
    }

    private int shards() {
        return horizonsMillis.length - 1;
    }

    /// The highest that any row names.
    public int highestGroup() {
        return rows.highestGroup();
    }

    /// Gives the same rows in the same order each time.
    public void read(RestoredLedger.Rows out) {
        rows.read(shards(), out);
    }
}
