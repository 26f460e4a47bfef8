package io.landfall.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.model.Action;
import io.landfall.core.model.Change;
import io.landfall.core.model.Erasure;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.Retention;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What a collection's rows hold, and that its keys and changes are read back as they were written.
class StoredValuesTest {
    private static final Retention TEN_SECONDS = new Retention(Retention.FOR_EVER, 10_000, 0);
    private static final int[] SIZES = {0, 47, 48, 200, 480, 500, 520, 5_000, 20_000};

    private static final int DISPLACED = 0;
    private static final int COMMITS = 1;

    private final Rig rig = new Rig(20, CollectionReplica::new);
    private final List<Change> changes = new ArrayList<>();
    private final TreeMap<Bytes, KeyState> states = new TreeMap<>();
    private SplittableRandom random = new SplittableRandom(0);

    @Test
    void aValueThatIsWrittenOnceIsStoredOnce() {
        for (int i = 0; i < 100; i++) {
            String id = hex(16);
            commit(id, List.of(new Change.Write(Bytes.of("order/" + id), binary(200))));
        }
        rig.pass(1_000);
        int keyBytes = "order/".length() + 32;
        assertThat(bytesIn(GroupRows.Table.KEYS)).isLessThan(100 * (keyBytes + 200 + 10));
        assertThat(bytesIn(GroupRows.Table.HISTORY)).isLessThan(100 * 30);
        assertChangesAfter(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyChangeKeepsItsValueHoweverItsKeyIsRewrittenBetweenSavesAndTerms(int seed) {
        random = new SplittableRandom(seed);
        for (int step = 0; step < 400; step++) {
            commitAnything();
            switch (random.nextInt(30)) {
                case 0, 1, 2 -> rig.pass(1_000);
                case 3 -> rig.elect();
                case 4 -> rig.reload();
                case 5 -> assertChangesAfter(random.nextInt(changes.size()));
                default -> {}
            }
        }
        rig.reload();
        assertChangesAfter(0);
        assertKeys();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void membersWithDifferentHolesHealEachOther(int seed) {
        StoredValuesTest other = new StoredValuesTest();
        random = new SplittableRandom(seed);
        for (int step = 1; step <= 200; step++) {
            commitAnything();
            other.commit(
                    new String(changes.getLast().transaction().array(), UTF_8),
                    changes.getLast().writes());
            (random.nextBoolean() ? rig : other.rig).pass(random.nextInt(4) == 0 ? 1_000 : 0);
        }
        rig.members.addAll(List.of(_ -> null, other.rig::answerLocally));
        other.rig.members.add(rig::answerLocally);
        lose(DISPLACED, 0, 60);
        lose(COMMITS, 40, 80);
        lose(COMMITS, 180, 201);
        other.lose(COMMITS, 120, 140);

        assertChangesAfter(70);
        assertChangesAfter(0);
        other.assertChangesAfter(0);
        rig.members.clear();
        rig.reload();
        assertChangesAfter(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoleIsNotFilledWithValuesThatHaveBeenErased(boolean erasesWhileItAsks) {
        StoredValuesTest lagging = new StoredValuesTest();
        Bytes key = Bytes.of("17/k");
        for (StoredValuesTest member : List.of(this, lagging)) {
            for (Value value : List.of(binary(20), Value.absent())) {
                member.commit("t" + member.changes.size(), List.of(new Change.Write(key, value)));
                member.rig.pass(1_000);
            }
        }
        lose(COMMITS, 1, 2);
        Message erase = new ToGroup.Erase(List.of(new Erasure(20, key, 2)));
        List<Message> toApply = new ArrayList<>(List.of(erase));
        Runnable eraseOnce = () -> {
            if (!toApply.isEmpty()) {
                rig.receive(toApply.removeFirst());
                rig.pass(1_000);
            }
        };
        rig.members.add(request -> {
            eraseOnce.run();
            return lagging.rig.answerLocally(request);
        });
        if (!erasesWhileItAsks) {
            eraseOnce.run();
        }
        Message all = new ToCollection.ListChanges(0, 50, false);

        var _ = ask(all);
        rig.pass(1_000);
        assertThat(rig.answers).contains(new ToGateway.Missing(1, 1, false));

        lagging.rig.receive(erase);
        lagging.rig.pass(1_000);
        assertThat(((ToGateway.Changes) ask(all)).changes())
                .flatMap(Change::writes)
                .map(Change.Write::value)
                .containsExactly(Value.absent(), Value.absent());
    }

    @Test
    void aPageEndsBeforeAHoleWhichIsCalledLostOnlyIfEveryMemberLacksIt() {
        for (int step = 0; step < 9; step++) {
            commitAnything();
            rig.pass(1_000);
        }
        lose(COMMITS, 4, 8);
        Message inTheHole = new ToCollection.ListChanges(3, 50, false);

        assertThat(ask(new ToCollection.ListChanges(0, 50, false)))
                .isEqualTo(new ToGateway.Changes(9, changes.subList(0, 3)));
        rig.members.add(_ -> new ToGateway.Missing(4, 5, false));
        assertThat(ask(inTheHole)).isEqualTo(new ToGateway.Missing(4, 5, true));
        assertThat(ask(new ToGroup.CopyLog(3, 50))).isEqualTo(new ToGateway.Missing(4, 5, true));
        assertThat(ask(new ToCollection.FetchChanges(3, 6, true))).isEqualTo(new ToGateway.Missing(4, 5, true));
        rig.members.add(_ -> null);
        assertThat(ask(inTheHole)).isEqualTo(new ToGateway.Missing(4, 5, false));
        assertChangesAfter(7);
        assertKeys();
    }

    /// Deletes the history's rows of one kind, from a revision up to but not including another.
    @ParameterizedTest
    @ValueSource(ints = {DISPLACED, COMMITS})
    void anErasureAfterHealingLeavesNoValue(int lost) {
        StoredValuesTest other = new StoredValuesTest();
        Bytes first = Bytes.of("17/first");
        Bytes again = Bytes.of("17/again");
        List<List<Change.Write>> commits = List.of(
                List.of(new Change.Write(again, binary(20))),
                List.of(new Change.Write(first, binary(5_000)), new Change.Write(again, binary(5_000))),
                List.of(new Change.Write(first, Value.absent()), new Change.Write(again, Value.absent())));
        for (StoredValuesTest member : List.of(this, other)) {
            for (List<Change.Write> writes : commits) {
                member.commit("t" + member.changes.size(), writes);
                member.rig.pass(1_000);
            }
        }
        rig.members.add(other.rig::answerLocally);
        lose(lost, 2, 3);
        assertChangesAfter(0);

        rig.receive(new ToGroup.Erase(List.of(new Erasure(20, Bytes.of("17/"), 3))));
        rig.pass(1_000);

        assertThat(bytesIn(GroupRows.Table.HISTORY)).isLessThan(5_000);
    }

    @Test
    void aPageReadsEachLargeCommitOnceForAllItsPriorValues() {
        load(5, 2_000, 30);
        for (int change = 0; change < 200; change++) {
            overwrite(change, 5);
        }

        List<Change> page = pageInDetail(5);

        long scannedBytes = rig.scannedBytes;
        assertThat(page).hasSize(200);
        assertThat(scannedBytes).isLessThan(2L * bytesIn(GroupRows.Table.HISTORY));
    }

    /// Each commit is one row of 400 kB, and no two changes want a value from the same one.
    @Test
    void aPageEndsWhenItHasReadEnough() {
        load(220, 1, 20);
        for (int commit = 0; commit < 220; commit++) {
            commit("again" + commit, List.of(writes(commit, 1, 20).getFirst(), ballast()));
        }
        for (int commit = 0; commit < 220; commit++) {
            commit("over" + commit, writes(commit, 1, 1));
        }

        for (long after = 440; after < changes.size(); ) {
            after += pageInDetail(after).size();
            assertThat(rig.scannedBytes).isLessThan(70 << 20);
        }
    }

    private Change.Write ballast() {
        return new Change.Write(Bytes.of("ballast"), new Value.Binary(new Bytes(new byte[400_000])));
    }

    private void load(int commits, int keys, int valueBytes) {
        for (int commit = 0; commit < commits; commit++) {
            commit("load" + commit, writes(commit, keys, valueBytes));
            rig.pass(1_000);
        }
    }

    private List<Change.Write> writes(int commit, int keys, int valueBytes) {
        return IntStream.range(0, keys)
                .mapToObj(key -> new Change.Write(Bytes.of("%02d/%04d".formatted(commit, key)), binary(valueBytes)))
                .toList();
    }

    /// One key of each of those commits.
    private void overwrite(int key, int commits) {
        commit(
                "over" + key,
                IntStream.range(0, commits)
                        .mapToObj(commit -> new Change.Write(Bytes.of("%02d/%04d".formatted(commit, key)), binary(1)))
                        .toList());
    }

    /// Checks what each key held before.
    private List<Change> pageInDetail(long after) {
        rig.pass(1_000);
        rig.scannedBytes = 0;
        List<Change> page =
                ((ToGateway.Changes) ask(new ToCollection.ListChanges(after, 1_000, false, false, true))).changes();
        Map<Bytes, Value> held = new HashMap<>();
        changes.subList(0, (int) after)
                .forEach(change -> change.writes().forEach(write -> held.put(write.key(), write.value())));
        assertThat(page)
                .isNotEmpty()
                .flatMap(Change::writes)
                .allMatch(write -> Objects.equals(write.before(), held.get(write.key())));
        return page;
    }

    private void lose(int kind, long from, long to) {
        rig.pass(1_000);
        int before = rig.count(GroupRows.Table.HISTORY);
        rig.deleteRange(
                GroupRows.Table.HISTORY,
                new Encoder().number(kind).fixed(from).toArray(),
                new Encoder().number(kind).fixed(to).toArray());
        assertThat(rig.count(GroupRows.Table.HISTORY)).isLessThan(before);
    }

    @Test
    void aSlowSaveStoresWhatWasAppliedWhateverIsAppliedMeanwhile() {
        rig.slowWrites(400);
        for (int step = 0; step < 300; step++) {
            commitAnything();
        }
        rig.slowWrites(0);
        rig.pass(10_000);
        rig.reload();
        assertChangesAfter(0);
        assertKeys();
    }

    @Test
    void pruningDropsOverwrittenValuesAndKeepsThoseOfTheChangesThatRemain() {
        for (int second = 0; second < 40; second++) {
            commitAnything();
            commitAnything();
            rig.age(TEN_SECONDS, second * 1_000L, 1);
            assertChangesAfter(
                    ask(new ToCollection.ListChanges(0, 1, false)) instanceof ToGateway.Pruned(long through)
                            ? (int) through
                            : 0);
        }
        rig.age(TEN_SECONDS, 40_000, 15);
        assertThat(rig.count(GroupRows.Table.HISTORY)).isZero();
        assertKeys();

        // Only the row of this commit is added. The pruned values that it deletes are needed no more.
        commit(
                "clear",
                states.keySet().stream()
                        .map(key -> new Change.Write(key, Value.absent()))
                        .toList());
        rig.pass(1_000);
        assertThat(rig.count(GroupRows.Table.HISTORY)).isOne();
    }

    private void commitAnything() {
        String id = anyId();
        List<Bytes> existing = List.copyOf(states.keySet());
        List<Change.Write> writes = Stream.generate(() -> switch (random.nextInt(4)) {
                    case 0 -> Bytes.of("doc/" + id + (random.nextBoolean() ? "" : "/part"));
                    case 1 -> existing.isEmpty() ? Bytes.of(id) : existing.get(random.nextInt(existing.size()));
                    default -> Bytes.of("key/" + random.nextInt(12));
                })
                .limit(random.nextInt(1, 4))
                .distinct()
                .map(key -> new Change.Write(key, anyValue()))
                .toList();
        commit(id, writes);
    }

    private String anyId() {
        String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
        return switch (random.nextInt(8)) {
            case 0 -> uuid;
            case 1 -> uuid.toUpperCase(Locale.ROOT);
            case 2 -> uuid.substring(0, 23) + "0" + uuid.substring(24);
            case 3 -> hex(random.nextInt(1, 60));
            case 4 -> hex(18) + "f";
            case 5 -> hex(8) + "é";
            default -> "booking-" + changes.size();
        };
    }

    private Value anyValue() {
        return switch (random.nextInt(6)) {
            case 0, 1 -> Value.absent();
            case 2 -> new Value.Int(random.nextLong());
            case 3 -> new Value.Text(Bytes.of(hex(30)));
            default -> binary(SIZES[random.nextInt(SIZES.length)]);
        };
    }

    private void commit(String id, List<Change.Write> writes) {
        Change change = new Change(changes.size() + 1, Bytes.of(id), writes);
        changes.add(change);
        writes.forEach(write -> states.put(write.key(), change.state(write)));
        states.values().removeIf(KeyState.ABSENT::equals);
        Encoder body = new Encoder();
        new Part(
                        Part.UNCHECKED,
                        writes.stream()
                                .map(write ->
                                        new Part.Touch(write.key(), Part.UNCHECKED, new Action.Put(write.value())))
                                .toList())
                .write(body);
        Ticket ticket = new Ticket(1, 1, change.revision());
        TransactionHeader header =
                new TransactionHeader(new TransactionId(change.transaction(), 1), 7, change.revision(), 1_000);
        rig.receive(new ToCollection.Pend(ticket, header, body.toArray(), 5_000));
        rig.receive(new ToCollection.Step(Verb.COMMIT, ticket, 2));
    }

    private void assertChangesAfter(int revision) {
        List<Change> read = new ArrayList<>();
        while (revision + read.size() < changes.size()) {
            var page = (ToGateway.Changes) ask(new ToCollection.ListChanges(revision + read.size(), 50, false));
            assertThat(page.changes()).isNotEmpty();
            read.addAll(page.changes());
        }
        assertThat(read).isEqualTo(changes.subList(revision, changes.size()));
    }

    private void assertKeys() {
        var read = (ToGateway.KeyStates) ask(new ToCollection.Read(List.copyOf(states.keySet())));
        assertThat(read.states()).containsExactlyElementsOf(states.values());
        assertThat(rig.count(GroupRows.Table.KEYS)).isEqualTo(states.size());
    }

    private Message ask(Message request) {
        rig.answers.clear();
        rig.receive(request);
        return rig.answers.getLast();
    }

    private int bytesIn(GroupRows.Table table) {
        int[] bytes = {0};
        rig.scan(table, new byte[0], (key, row) -> (bytes[0] += key.length + row.length) > 0);
        return bytes[0];
    }

    private String hex(int bytes) {
        return HexFormat.of().formatHex(noise(bytes));
    }

    private Value binary(int bytes) {
        return new Value.Binary(new Bytes(noise(bytes)));
    }

    private byte[] noise(int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return bytes;
    }
}
