package io.landfall.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.fuzz.Tables;
import io.landfall.core.ledger.LedgerReplica.Decision;
import io.landfall.core.message.ToGroup;
import io.landfall.core.model.Action;
import io.landfall.core.model.AttemptStamp;
import io.landfall.core.model.Closure;
import io.landfall.core.model.Erasure;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.TransactionOutcome.Share;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Draws a shard's log of partials, erasures and horizons. The member had saved some of it, and swept none.
class OfflineShardTest {
    private static final int MISSED = 3;

    private final List<Encoder> log = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("import.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anExportHasNoActionThatItsLogErasesOrForgetsAndEveryOther(int seed) {
        Random random = new Random(seed);
        int partials = seed % 20 == 0 ? 2_500 : 20;
        long horizonMillis = random.nextBoolean() ? 0 : random.nextInt(partials);
        List<Bytes> erased = random.ints(random.nextInt(3), 0, 4)
                .mapToObj(OfflineShardTest::key)
                .toList();
        Set<TransactionId> withActions = new HashSet<>();
        for (int millis = 1; millis <= partials; millis++) {
            String name = (random.nextBoolean() ? "name-%d" : "01900000-0000-7000-8000-%012d").formatted(millis);
            var id = new TransactionId(Bytes.of(name), 1);
            Bytes key = key(random.nextInt(4));
            boolean isOpen = random.nextInt(3) == 0;
            logPartial(id, millis, key, isOpen);
            if (isOpen || (millis >= horizonMillis && !erased.contains(key))) {
                withActions.add(id);
            }
        }
        if (horizonMillis > 0) {
            log.add(new Encoder().choice(Decision.PARTIALS_HORIZON).number(horizonMillis));
        }
        for (Bytes prefix : erased) {
            log.add(new Encoder().choice(Decision.ERASE));
            new ToGroup.Erase(List.of(new Erasure(MISSED, prefix, 1))).write(log.getLast());
        }
        Tables rows = new Tables();
        int saved = Math.max(0, log.size() - random.nextInt(6));
        var _ = replay(log.subList(0, saved), rows);

        replay(log.subList(saved, log.size()), rows).finishSweeps(step -> step.apply(rows.copy(), rows));

        Set<TransactionId> exported = new HashSet<>();
        OfflineShard.pages(
                rows,
                page -> LedgerRecords.forEachLanded(new Decoder(page), landed -> {
                    if (landed.outcome().parts().getLast().partState().bodyBytes() > 0) {
                        exported.add(landed.id());
                    }
                }));
        assertThat(exported).isEqualTo(withActions);
    }

    private static Bytes key(int number) {
        return Bytes.of("shipper/" + number);
    }

    private static OfflineShard replay(List<Encoder> entries, Tables rows) {
        OfflineShard shard = new OfflineShard(1, rows);
        entries.forEach(entry -> shard.apply(shard.index() + 1, 1, entry.toArray()));
        shard.save(rows);
        shard.saveFinished();
        return shard;
    }

    private void logPartial(TransactionId id, long millis, Bytes key, boolean isOpen) {
        Encoder body = new Encoder();
        new Part(Part.UNCHECKED, List.of(new Part.Touch(key, Part.UNCHECKED, new Action.Put(new Value.Int(1)))))
                .write(body);
        IdRow row = new IdRow(IdKeys.of(id.bytes()));
        row.outcome = TransactionOutcome.of(List.of(
                        new Share(2, new PartState.Committed(millis)),
                        new Share(MISSED, new PartState.Dropped(Reason.OVERTAKEN, key, body.toArray()))))
                .stamped(new AttemptStamp(millis, 1));
        row.closure = isOpen ? Closure.open() : new Closure.Acknowledged("");
        Encoder entry = new Encoder();
        entry.choice(Decision.PUT).bytes(row.key).array(row.encode());
        entry.choice(Decision.PUT).bytes(IdKeys.lasting(row.key)).array(row.encode());
        id.write(entry.choice(Decision.OPEN_PARTIAL));
        if (!isOpen) {
            id.write(entry.choice(Decision.CLOSE_PARTIAL));
        }
        log.add(entry);
    }
}
