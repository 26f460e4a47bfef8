package io.landfall.core.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Closure;
import io.landfall.core.model.LapseNames;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.TransactionOutcome.Kind;
import io.landfall.core.model.TransactionOutcome.Share;
import io.landfall.core.model.Watermark;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Draws a history with later attempts, timed names, parts that only check, lapses, partials and repairs. The ledger's
/// copy and each collection's end at a step of their own, and a collection may have pruned changes, forgotten receipts,
/// or
/// a last part that is only staged. The operator knows the history.
class ImportedLedgerTest implements ImportedLedger.Gaps {
    private static final List<Integer> COLLECTIONS = List.of(2, 3, 4);
    private static final int STEPS = 30;
    private static final long JUMP = 1000;
    private static final PartState OVERTAKEN = new PartState.Dropped(Reason.OVERTAKEN, Bytes.EMPTY, new byte[0]);
    private static final TransactionId EXPIRED = new TransactionId(Bytes.of("01900000-0000-7000-8000-000000000000"), 1);
    private static final long LATE_MILLIS = 1L << 44;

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
    /// The revisions of the writes that the copies hold, by collection.
    private final Map<TransactionId, Map<Integer, Long>> held = new HashMap<>();
    private final Map<Integer, Integer> prunedThrough = new HashMap<>();
    private final Map<TransactionId, TransactionOutcome> truth = new HashMap<>();
    /// No answer of the operator's could be true of all their parts.
    private final Set<TransactionId> guessed = new HashSet<>();
    private final Set<TransactionId> inLedger = new HashSet<>();
    private final Set<Integer> lackingNames = new HashSet<>();
    private Set<ImportedLedger.Tear> tears = Set.of();
    private final Set<TransactionId> reported = new HashSet<>();
    private final Map<Bytes, IdRow> loaded = new HashMap<>();
    private final Set<String> listedOpen = new HashSet<>();
    private final Set<Integer> saidToLack = new HashSet<>();
    private boolean isUpgraded;
    private boolean hasHorizon;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("import.seeds", 1000));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyOutcomeAgreesWithTheCollectionsAndEveryChangeToOneIsReported(int seed) {
        Random random = new Random(seed);
        List<Step> history = draw(random, "name-%d");
        history.forEach(step -> truth.put(step.id, step.outcome));
        int recorded = random.nextInt(STEPS);
        exportLedger(history, recorded, Math.min(STEPS, recorded + random.nextInt(1, 5)));
        COLLECTIONS.forEach(each -> exportCollection(each, history.subList(0, random.nextInt(STEPS + 1)), random));

        settle();

        history.forEach(this::judge);
    }

    /// A dropped collection has a copy that ends in its drop, or none. After an upgrade, names with a prefix expire.
    @ParameterizedTest
    @MethodSource("seeds")
    void soItDoesAfterADropAndAnUpgrade(int seed) {
        Random random = new Random(seed);
        isUpgraded = random.nextBoolean();
        List<Step> history = draw(random, "order-01900000-0000-7000-8000-%012d");
        history.forEach(step -> truth.put(step.id, step.outcome));
        int recorded = random.nextInt(STEPS);
        if (random.nextBoolean()) {
            ledger.setHorizon(1, LATE_MILLIS);
            hasHorizon = true;
        }
        if (isUpgraded) {
            ledger.expirePrefixedNames();
        }
        exportLedger(history, recorded, Math.min(STEPS, recorded + random.nextInt(1, 5)));
        int dropped = COLLECTIONS.get(random.nextInt(COLLECTIONS.size()));
        ledger.addDropped(dropped);
        boolean copiesLag = random.nextBoolean();
        for (int each : COLLECTIONS) {
            if (each != dropped) {
                exportCollection(each, history.subList(0, copiesLag ? random.nextInt(STEPS + 1) : STEPS), random);
            } else if (random.nextBoolean()) {
                exportCollection(each, history, STEPS, random);
            } else {
                exportNothing(each, history);
            }
        }

        settle();

        history.stream().filter(step -> !isForgotten(step.id)).forEach(this::judge);
        if (!ledger.hasCopy(dropped)) {
            assertThat(saidToLack).as("nothing says that it lacks a part").doesNotContain(dropped);
        }
    }

    /// The ledger lacks it, and may have pruned it.
    private boolean isForgotten(TransactionId id) {
        return hasHorizon
                && !inLedger.contains(id)
                && IdKeys.expiryMillis(IdKeys.of(id.name()), isUpgraded) < LATE_MILLIS;
    }

    /// Its writes count as held and pruned, since none of them is missing.
    private void exportNothing(int collection, List<Step> history) {
        prunedThrough.put(collection, STEPS);
        for (Step step : history) {
            for (Share part : step.outcome.parts()) {
                if (part.collection() == collection
                        && part.partState() instanceof PartState.Committed(long revision)
                        && revision > 0) {
                    held.computeIfAbsent(step.id, _ -> new TreeMap<>()).put(collection, revision);
                }
            }
        }
    }

    @Test
    void aLapseCanRunAgainUnlessACopyMayHavePrunedIt() {
        var lapse = new TransactionId(Bytes.of("expiry-timed-01900000-0000-7005-8000-008000004000"), 1);
        assertThat(LapseNames.of(true, 0x0190_0000_0000L, 2, 1, 5)).isEqualTo(lapse.name());
        ledger.addTicket(lapse, new Ticket(1, 1, 5));
        ledger.addWriters(
                3, new Decoder(new Encoder().number(9).bytes(Bytes.EMPTY).toArray()));

        ledger.addCollection(3, List.of(new Watermark(new Ticket(1, 1, 5), Set.of())));
        assertThat(ledger.canLapseAgain(lapse)).isTrue();
        ledger.addCollection(3, List.of(new Watermark(new Ticket(1, 1, 6), Set.of())));
        assertThat(ledger.canLapseAgain(lapse)).isFalse();
    }

    @Test
    void aShardWithNoCopyTakesTheLatestHorizon() {
        var three = new ImportedLedger(3, new InMemory(), new InMemory());
        three.setHorizon(1, 700);
        three.setHorizon(3, 500);

        assertThat(IntStream.rangeClosed(1, 3).mapToLong(three::horizonMillis)).containsExactly(700L, 700L, 500L);
    }

    @Test
    void anExpiredPartialOpensAgainIfItsRepairIsMissing() {
        IdRow partial = new IdRow(IdKeys.lasting(IdKeys.of(EXPIRED.name())));
        partial.outcome =
                TransactionOutcome.of(List.of(new Share(2, new PartState.Committed(1)), new Share(3, OVERTAKEN)));
        partial.closure = new Closure.Repaired(1);
        IdRow repair = new IdRow(EXPIRED.repairName());
        repair.outcome = TransactionOutcome.of(List.of(new Share(3, new PartState.Committed(1))));
        ledger.addRows(new Decoder(new Encoder()
                .bytes(partial.key)
                .array(partial.encode())
                .bytes(repair.key)
                .array(repair.encode())
                .toArray()));
        ledger.addLanding(EXPIRED, 2, 1);
        ledger.setHorizon(1, LATE_MILLIS);

        settle();

        assertThat(listedOpen).containsExactly(EXPIRED.toString());
        assertThat(row(loaded, EXPIRED.name()).closure).isEqualTo(Closure.open());
    }

    /// It gave a hold of 3 back to a counter of 2, and the copy of 3 ends before that.
    @ParameterizedTest
    @ValueSource(strings = {"expired", "unknown", "expired and pruned", "unknown and pruned"})
    void aCancellationThatNoOutcomeListsMayBeMissingFromAnyCopyThatMayLag(String name) {
        COLLECTIONS.forEach(each -> ledger.addCollection(each, List.of()));
        ledger.mayLag(3);
        if (name.startsWith("expired")) {
            ledger.setHorizon(1, LATE_MILLIS);
        } else {
            ledger.mayLag(1);
        }
        Bytes writer = name.endsWith("pruned") ? Bytes.EMPTY : EXPIRED.bytes();
        ledger.addWriters(2, new Decoder(new Encoder().number(1).bytes(writer).toArray()));
        // The operator takes it for whole.
        truth.put(EXPIRED, TransactionOutcome.of(List.of(new Share(2, new PartState.Committed(1)))));

        settle();

        assertThat(tears).containsExactly(new ImportedLedger.Tear(2, 3));
    }

    /// Expected to fail: "An import cannot bring back what no copy holds" in docs/known-issues.md.
    @Test
    void anExpiredNameThatIsTornStillGetsNoPartial() {
        ledger.setHorizon(1, LATE_MILLIS);
        COLLECTIONS.forEach(each -> ledger.addCollection(each, List.of()));
        // It landed in 3 too, after the end of that copy.
        ledger.addLanding(EXPIRED, 2, 1);

        settle();

        assertThatThrownBy(() -> assertThat(reported).contains(EXPIRED)).isInstanceOf(AssertionError.class);
    }

    /// Expected to fail: "An import cannot bring back what no copy holds" in docs/known-issues.md.
    @Test
    void aPrunedNameThatTheLedgerLacksIsStillFree() {
        ledger.addCollection(2, List.of());
        // "pay" wrote revision 1.
        ledger.addWriters(
                2,
                new Decoder(new Encoder()
                        .number(1)
                        .bytes(Bytes.EMPTY)
                        .number(2)
                        .bytes(Bytes.of("later"))
                        .toArray()));
        truth.put(
                new TransactionId(Bytes.of("later"), 1),
                TransactionOutcome.of(List.of(new Share(2, new PartState.Committed(2)))));

        settle();

        assertThat(lackingNames).containsExactly(2);
        assertThatThrownBy(() -> assertThat(loaded).containsKey(Bytes.of("pay")))
                .isInstanceOf(AssertionError.class);
    }

    private void settle() {
        tears = ledger.settle(this);
        ledger.read((_, key, row) -> {
            if (key[0] == 0) {
                listedOpen.add(new Bytes(key).toString().substring(1));
            } else if (!PartialRows.isIndex(key[0])) {
                loaded.put(new Bytes(key), IdRow.of(new Bytes(key), row));
            }
        });
    }

    private void judge(Step step) {
        TransactionId id = step.id;
        TransactionOutcome outcome = row(loaded, id.bytes()).outcome;
        IdRow name = row(loaded, id.name());
        Map<Integer, Long> writes = held.getOrDefault(id, Map.of());
        TransactionOutcome repair = row(loaded, id.repairName()).outcome;
        boolean isRepaired = repair != null && repair.landed();
        if (isRepaired) {
            assertThat(name.closure).as("%s", id).isEqualTo(new Closure.Repaired(1));
        }
        if (outcome == null) {
            assertThat(inLedger).as("the IDs that the ledger knew").doesNotContain(id);
        } else if (!reported.contains(id) && outcome.reason() != Reason.INTERRUPTED) {
            assertThat(outcome.kind()).isEqualTo(step.outcome.kind());
            assertThat(landedIn(outcome)).isEqualTo(landedIn(step.outcome));
        }
        if (outcome == null || outcome.parts().isEmpty()) {
            writes.forEach((collection, revision) ->
                    assertThat(isPruned(collection, revision)).isTrue());
            return;
        }
        judgeParts(step, outcome, writes);
        if (!inLedger.contains(id)) {
            assertThat(outcome.stamp().isReplayFor(71)).as("%s is a replay", id).isTrue();
        }
        assertThat(name.landedAttempt).isEqualTo(outcome.landed() && id.attempt() > 1 ? id.attempt() : 0);
        if (!outcome.landed() && id.attempt() > 1) {
            assertThat(name.laterLosses.listed()).anyMatch(loss -> loss.reason() == outcome.reason());
        }
        assertThat(name.closure != null).isEqualTo(outcome.kind() == Kind.PARTIAL);
        assertThat(listedOpen.contains(id.toString())).isEqualTo(name.closure instanceof Closure.Open);
        if (outcome.kind() == Kind.PARTIAL) {
            assertThat(requireNonNull(loaded.get(IdKeys.lasting(name.key))).closure)
                    .isEqualTo(name.closure);
            assertThat(name.closure).isEqualTo(isRepaired ? new Closure.Repaired(1) : Closure.open());
        }
    }

    private void judgeParts(Step step, TransactionOutcome outcome, Map<Integer, Long> writes) {
        TransactionId id = step.id;
        if (!outcome.landed() && outcome.reason() != Reason.UNDONE) {
            assertThat(writes).as("the writes of %s, which may be retried", id).isEmpty();
        }
        boolean isGuessed = guessed.contains(id);
        writes.forEach((collection, revision) -> {
            // Only the ledger can tell of a part that has been pruned.
            if ((inLedger.contains(id) && !isGuessed) || !isPruned(collection, revision)) {
                assertThat(landedIn(outcome)).as("%s", id).contains(collection);
            }
        });
        if (isGuessed) {
            return;
        }
        for (Share part : outcome.parts()) {
            if (part.partState() instanceof PartState.Committed(long revision)) {
                Long written = writes.get(part.collection());
                if (written == null) {
                    assertThat(revision).isZero();
                    assertThat(step.outcome.parts()).contains(part);
                } else if (revision != 0 || !isPruned(part.collection(), written)) {
                    assertThat(revision).as("%s", id).isEqualTo(written);
                }
            }
        }
        LapseNames.homeOf(id.name()).stream()
                .filter(home -> !writes.containsKey(home))
                .forEach(home -> writes.keySet().stream()
                        .filter(counter -> !ledger.isDropped(counter))
                        .forEach(counter -> assertThat(tears).contains(new ImportedLedger.Tear(counter, home))));
    }

    private boolean isPruned(int collection, long revision) {
        return revision <= prunedThrough.getOrDefault(collection, 0);
    }

    private static List<Step> draw(Random random, String otherName) {
        List<Step> history = new ArrayList<>();
        for (int revision = 1; revision <= STEPS; revision++) {
            String name = (random.nextBoolean() ? otherName : "01900000-0000-7000-8000-%012d").formatted(revision);
            boolean repairs = revision > 1 && history.getLast().outcome.kind() == Kind.PARTIAL && random.nextBoolean();
            boolean lapses = !repairs && random.nextInt(5) == 0;
            int first = random.nextInt(COLLECTIONS.size());
            TransactionId id = repairs
                    ? new TransactionId(history.getLast().id.repairName(), 1)
                    : lapses
                            ? new TransactionId(
                                    LapseNames.of(
                                            random.nextBoolean(), LATE_MILLIS, COLLECTIONS.get(first), 1, revision),
                                    1)
                            : new TransactionId(Bytes.of(name), random.nextInt(1, 3));
            List<Share> parts = new ArrayList<>();
            for (int collection : COLLECTIONS.subList(first, random.nextInt(first, COLLECTIONS.size()) + 1)) {
                PartState state = parts.isEmpty() || lapses || random.nextInt(3) == 0
                        ? new PartState.Committed(revision)
                        : random.nextInt(3) == 0 ? new PartState.Committed(0) : OVERTAKEN;
                parts.add(new Share(collection, state));
            }
            history.add(new Step(id, TransactionOutcome.of(parts)));
        }
        return history;
    }

    /// The steps from `recorded` up to `begun` are open.
    private void exportLedger(List<Step> history, int recorded, int begun) {
        history.subList(0, begun).forEach(step -> inLedger.add(step.id));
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
        for (int i = recorded; i < begun; i++) {
            Step open = history.get(i);
            List<Integer> collections =
                    open.outcome.parts().stream().map(Share::collection).toList();
            var header = new TransactionHeader(
                    open.id, 1, 1, LapseNames.homeOf(open.id.name()).isPresent() ? TransactionHeader.ATOMIC : 1);
            ledger.addBegin(
                    new Ticket(1, 1, i), OfflineShard.encode(new BeginRecord(header, collections, CallOrigin.NONE, 1)));
        }
    }

    private void exportCollection(int collection, List<Step> steps, Random random) {
        exportCollection(collection, steps, Math.max(0, steps.size() - random.nextInt(2)), random);
    }

    /// @param ended the steps before this have landed, and any other is only staged
    private void exportCollection(int collection, List<Step> steps, int ended, Random random) {
        int forgotten = random.nextInt(ended + 1);
        int pruned = random.nextBoolean() ? 0 : random.nextInt(ended + 1);
        prunedThrough.put(collection, pruned);
        // Another shard's watermark says nothing of these tickets.
        ledger.addCollection(
                collection,
                List.of(
                        new Watermark(new Ticket(1, 1, forgotten), Set.of()),
                        new Watermark(new Ticket(2, 1, STEPS), Set.of())));
        Encoder page = new Encoder();
        if (pruned > 0) {
            page.number(pruned).bytes(Bytes.EMPTY);
        }
        for (int i = 0; i < steps.size(); i++) {
            Step step = steps.get(i);
            for (Share part : step.outcome.parts()) {
                if (part.collection() != collection) {
                    continue;
                }
                long revision = part.partState() instanceof PartState.Committed(long own) ? own : 0;
                if (revision > 0 && i == ended) {
                    revision += JUMP;
                    ledger.addLanding(step.id, collection, revision);
                } else if (i >= forgotten) {
                    ledger.addStanding(new Ticket(1, 1, i), collection, part.partState());
                }
                if (revision > pruned && i < ended) {
                    page.number(revision).bytes(step.id.bytes());
                }
                if (revision > 0) {
                    held.computeIfAbsent(step.id, _ -> new TreeMap<>()).put(collection, revision);
                }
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
    public void lacksParts(TransactionId id, List<Integer> collections, ImportedLedger.Remains remains) {
        if (inLedger.contains(id)) {
            saidToLack.addAll(collections);
        }
        reported.add(id);
    }

    @Override
    public void lacksOutcome(TransactionId id) {
        reported.add(id);
    }

    @Override
    public void lacksNames(int collection) {
        lackingNames.add(collection);
    }

    @Override
    public boolean hasLanded(TransactionId id, List<Integer> collections) {
        reported.add(id);
        List<Integer> landed = landedIn(requireNonNull(truth.get(id)));
        if (!landed.containsAll(collections) && collections.stream().anyMatch(landed::contains)) {
            guessed.add(id);
        }
        return landed.containsAll(collections);
    }

    @Override
    public boolean isWhole(TransactionId id, List<Integer> collections) {
        reported.add(id);
        return requireNonNull(truth.get(id)).parts().size() == collections.size();
    }
}
