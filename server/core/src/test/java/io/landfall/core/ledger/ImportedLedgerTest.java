package io.landfall.core.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Closure;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.TransactionOutcome.Kind;
import io.landfall.core.model.TransactionOutcome.Share;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Draws a history with later attempts, timed names, partials and repairs. The ledger's copy and each collection's end
/// at a step of their own.
class ImportedLedgerTest implements ImportedLedger.Gaps {
    private static final List<Integer> COLLECTIONS = List.of(2, 3, 4);
    private static final int STEPS = 30;

    private record Step(TransactionId id, TransactionOutcome outcome) {}

    private static final class InMemory implements ImportedLedger.Table {
        private final Map<Bytes, byte[]> rows = new HashMap<>();

        @Override
        public byte @Nullable [] get(byte[] key) {
            return rows.get(new Bytes(key));
        }

        @Override
        public void put(byte[] key, byte[] value) {
            rows.put(new Bytes(key), value);
        }

        @Override
        public void forEach(BiConsumer<byte[], byte[]> visitor) {
            new TreeMap<>(rows).forEach((key, value) -> visitor.accept(key.array(), value));
        }
    }

    private final ImportedLedger ledger = new ImportedLedger(1, new InMemory(), new InMemory());
    private final Map<TransactionId, List<Integer>> held = new HashMap<>();
    private final Set<TransactionId> reported = new HashSet<>();
    private final Map<Bytes, IdRow> loaded = new HashMap<>();
    private final Set<String> listedOpen = new HashSet<>();

    static IntStream seeds() {
        return IntStream.range(0, 300);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyOutcomeAgreesWithTheCollectionsAndEveryChangeToOneIsReported(int seed) {
        Random random = new Random(seed);
        List<Step> history = draw(random);
        exportLedger(history, random.nextInt(STEPS));
        COLLECTIONS.forEach(each -> exportCollection(each, history.subList(0, random.nextInt(STEPS + 1))));

        ledger.settle(this);
        ledger.read((_, key, row) -> {
            if (key[0] == 0) {
                listedOpen.add(new Bytes(key).toString().substring(1));
            } else if (!PartialRows.isIndex(key[0])) {
                loaded.put(new Bytes(key), IdRow.of(new Bytes(key), row));
            }
        });

        history.forEach(this::judge);
    }

    private void judge(Step step) {
        TransactionId id = step.id;
        TransactionOutcome outcome = row(loaded, id.bytes()).outcome;
        IdRow name = row(loaded, id.name());
        if (outcome == null) {
            assertThat(held).doesNotContainKey(id);
            return;
        }
        assertThat(landedIn(outcome)).as("%s", id).isEqualTo(held.getOrDefault(id, List.of()));
        assertThat(name.landedAttempt).isEqualTo(outcome.landed() && id.attempt() > 1 ? id.attempt() : 0);
        if (!reported.contains(id) && outcome.reason() != Reason.INTERRUPTED) {
            assertThat(outcome.kind()).isEqualTo(step.outcome.kind());
            assertThat(landedIn(outcome)).isEqualTo(landedIn(step.outcome));
        }
        if (!outcome.landed() && id.attempt() > 1) {
            assertThat(name.laterLosses.listed()).anyMatch(loss -> loss.reason() == outcome.reason());
        }
        assertThat(name.closure != null).isEqualTo(outcome.kind() == Kind.PARTIAL);
        assertThat(listedOpen.contains(id.toString())).isEqualTo(name.closure instanceof Closure.Open);
        if (outcome.kind() == Kind.PARTIAL) {
            assertThat(requireNonNull(loaded.get(IdKeys.lasting(name.key))).closure)
                    .isEqualTo(name.closure);
            if (!held.containsKey(new TransactionId(id.repairName(), 1))) {
                assertThat(name.closure).isEqualTo(Closure.open());
            } else if (!reported.contains(id)) {
                assertThat(name.closure).isEqualTo(new Closure.Repaired(1));
            }
        }
    }

    private static List<Step> draw(Random random) {
        List<Step> history = new ArrayList<>();
        for (int revision = 1; revision <= STEPS; revision++) {
            String name = (random.nextBoolean() ? "name-%d" : "01900000-0000-7000-8000-%012d").formatted(revision);
            boolean repairs = revision > 1 && history.getLast().outcome.kind() == Kind.PARTIAL && random.nextBoolean();
            TransactionId id = repairs
                    ? new TransactionId(history.getLast().id.repairName(), 1)
                    : new TransactionId(Bytes.of(name), random.nextInt(1, 3));
            int first = random.nextInt(COLLECTIONS.size());
            List<Share> parts = new ArrayList<>();
            for (int collection : COLLECTIONS.subList(first, random.nextInt(first, COLLECTIONS.size()) + 1)) {
                PartState state = parts.isEmpty() || random.nextBoolean()
                        ? new PartState.Committed(revision)
                        : new PartState.Dropped(Reason.OVERTAKEN, Bytes.EMPTY, new byte[0]);
                parts.add(new Share(collection, state));
            }
            history.add(new Step(id, TransactionOutcome.of(parts)));
        }
        return history;
    }

    /// The step after those that it has recorded has begun.
    private void exportLedger(List<Step> history, int recorded) {
        Map<Bytes, IdRow> rows = new HashMap<>();
        for (Step step : history.subList(0, recorded)) {
            row(rows, step.id.bytes()).outcome = step.outcome;
            IdRow name = row(rows, step.id.name());
            name.landedAttempt = step.id.attempt() > 1 ? step.id.attempt() : 0;
            name.closure = step.outcome.kind() == Kind.PARTIAL ? Closure.open() : null;
            if (step.id.repairedName() instanceof Bytes repaired) {
                row(rows, repaired).closure = new Closure.Repaired(1);
            }
        }
        Encoder page = new Encoder();
        rows.forEach((key, row) -> {
            page.bytes(key).array(row.encode());
            if (row.closure != null || (row.outcome != null && row.outcome.kind() == Kind.PARTIAL)) {
                page.bytes(IdKeys.lasting(key)).array(row.encode());
            }
        });
        ledger.addRows(new Decoder(page.toArray()));
        Step open = history.get(recorded);
        List<Integer> collections =
                open.outcome.parts().stream().map(Share::collection).toList();
        var begin = new BeginRecord(new TransactionHeader(open.id, 1, 1, 1), collections, CallOrigin.NONE, 1);
        ledger.addBegin(new Ticket(1, 1, recorded), OfflineShard.encode(begin));
    }

    private void exportCollection(int collection, List<Step> steps) {
        Encoder page = new Encoder();
        for (int i = 0; i < steps.size(); i++) {
            if (landedIn(steps.get(i).outcome).contains(collection)) {
                page.number(i + 1L).bytes(steps.get(i).id.bytes());
                held.computeIfAbsent(steps.get(i).id, _ -> new ArrayList<>()).add(collection);
            }
        }
        ledger.addWriters(collection, new Decoder(page.toArray()));
    }

    private static List<Integer> landedIn(TransactionOutcome outcome) {
        return outcome.parts().stream()
                .filter(part -> part.partState() instanceof PartState.Committed)
                .map(Share::collection)
                .toList();
    }

    private static IdRow row(Map<Bytes, IdRow> rows, Bytes id) {
        return rows.computeIfAbsent(IdKeys.of(id), IdRow::new);
    }

    @Override
    public void lacksParts(TransactionId id, List<Integer> collections, boolean isPartial) {
        reported.add(id);
    }

    @Override
    public boolean isWhole(TransactionId id, List<Integer> collections) {
        reported.add(id);
        return reported.size() % 2 == 0;
    }
}
