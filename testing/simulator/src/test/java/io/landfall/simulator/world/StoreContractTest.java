package io.landfall.simulator.world;

import static io.landfall.storage.Store.Table.HISTORY;
import static io.landfall.storage.Store.Table.KEYS;
import static io.landfall.storage.Store.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.storage.Store;
import io.landfall.storage.Store.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/// Both stores keep what [Store] promises, and the simulated one takes every freedom that RocksDB is seen to take.
@Timeout(120)
@SuppressWarnings("NullAway.Init")
class StoreContractTest {
    private static final byte[] KEY = bytes("k");

    @TempDir
    Path folder;

    @Test
    void theSimulatedStoreReportsToALoopInEveryOrderThatTheRealOneDoes() {
        Rig.assertSimulationAllowsAllThatReallyHappens(folder, rig -> {
            List<String> heard = new CopyOnWriteArrayList<>();
            Store store = rig.store();
            rig.loop().execute(() -> {
                for (String name : List.of("first write", "second write")) {
                    var written = store.write(1, rows -> rows.put(STATE, KEY, KEY));
                    rig.dawdle();
                    var _ = written.thenRun(() -> rig.loop().execute(() -> heard.add(name)));
                }
                rig.loop().execute(() -> heard.add("next task"));
            });
            rig.await(() -> heard.size() == 3);
            return heard;
        });
    }

    @Test
    void theSimulatedStoreLetsAReadSeeWhateverTheRealOneDoes() {
        AtomicInteger values = new AtomicInteger();
        Rig.assertSimulationAllowsAllThatReallyHappens(folder, rig -> {
            byte[] value = bytes("v" + values.incrementAndGet());
            var lookup = List.of(new Store.Lookup(1, KEY));
            var before = rig.store().lookUp(lookup);
            var written = rig.store().write(1, rows -> rows.put(KEYS, KEY, value));
            rig.dawdle();
            var after = rig.store().lookUp(lookup);
            rig.await(written);
            return List.of(
                    "an earlier read sees it: "
                            + Arrays.equals(rig.await(before).getFirst(), value),
                    "a later read sees it: " + Arrays.equals(rig.await(after).getFirst(), value));
        });
    }

    @Nested
    @ParameterizedClass
    @EnumSource(Rig.Kind.class)
    class Promises {
        @Parameter
        Rig.Kind kind;

        private Rig rig;

        @BeforeEach
        void open() {
            rig = kind.open(folder);
        }

        @AfterEach
        void close() {
            rig.close();
        }

        @Test
        void groupsAndTablesKeepTheirOwnRowsInUnsignedOrder() {
            put(1, KEYS, "é", "z", "a");
            put(1, HISTORY, "h");
            put(2, KEYS, "b");
            assertThat(keys(1, KEYS)).containsExactly("a", "z", "é");
            assertThat(keys(1, STATE)).isEmpty();
            assertThat(keys(2, KEYS)).containsExactly("b");
        }

        @Test
        void aRewriteSeesTheGroupsEarlierWritesButNotItsOwn() {
            for (int i = 0; i < 200; i++) {
                byte[] value = bytes("v" + i);
                var _ = rig.store().write(1, rows -> rows.put(KEYS, KEY, value));
            }
            var seen = rig.store().rewrite(1, (rows, writer) -> {
                writer.put(KEYS, KEY, bytes("own"));
                return text(rows.get(KEYS, KEY));
            });
            assertThat(rig.<String>await(seen)).isEqualTo("v199");
        }

        @Test
        void aCopyIntoTheHistoryIsOfTheRowThatEarlierWritesLeft() {
            List<String> names = IntStream.range(0, 300).mapToObj(i -> "k" + i).toList();
            Function<String, String> old = name -> name.repeat(name.endsWith("00") ? 100_000 : 1);
            var _ = rig.store().write(1, rows -> names.forEach(k -> rows.put(KEYS, bytes(k), bytes(old.apply(k)))));
            rig.await(rig.store().write(1, rows -> {
                for (String name : names) {
                    rows.copyToHistory(bytes(name), bytes("was " + name));
                    rows.delete(KEYS, bytes(name));
                }
            }));
            assertThat(keys(1, KEYS)).isEmpty();
            for (String name : names) {
                String copy = rig.store().readNow(1, rows -> text(rows.get(HISTORY, bytes("was " + name))));
                assertThat(copy).isEqualTo(old.apply(name));
            }
        }

        @Test
        void aPutOfPartsOfArraysKeepsWhatTheyHeldThen() {
            rig.await(rig.store().write(1, rows -> {
                byte[] scratch = bytes("-keyvalue-");
                rows.put(KEYS, scratch, 1, 3, scratch, 4, 5);
                Arrays.fill(scratch, (byte) 0);
            }));
            assertThat(rig.store().<String>readNow(1, rows -> text(rows.get(KEYS, bytes("key")))))
                    .isEqualTo("value");
        }

        @Test
        void everyKindOfReadSeesAWriteThatHasFinished() {
            for (int i = 0; i < 100; i++) {
                byte[] value = bytes("v" + i);
                rig.await(rig.store().write(1, rows -> rows.put(KEYS, KEY, value)));
                Store.Glimpse glimpse = rig.store().glimpse(1, KEY);
                assertThat(glimpse.known() ? glimpse.row() : value).isEqualTo(value);
                var lookups = List.of(new Store.Lookup(1, KEY), new Store.Lookup(2, KEY));
                assertThat(rig.await(rig.store().lookUp(lookups))).containsExactly(value, null);
                String read = rig.await(rig.store().read(1, rows -> text(rows.get(KEYS, KEY))));
                assertThat(read).isEqualTo("v" + i);
            }
        }

        @Test
        void theLastChangeToAKeyWinsAndARangeEndsBeforeItsEnd() {
            put(1, KEYS, "a", "b", "c", "d");
            rig.await(rig.store().write(1, rows -> {
                rows.deleteRange(KEYS, bytes("b"), bytes("d"));
                rows.put(KEYS, bytes("e"), KEY);
                rows.delete(KEYS, bytes("e"));
                rows.delete(KEYS, bytes("f"));
                rows.put(KEYS, bytes("f"), KEY);
            }));
            assertThat(keys(1, KEYS)).containsExactly("a", "d", "f");
        }

        @Test
        void aViewEndsWithItsCallAndAReaderThatThrowsFailsOnlyItsRead() {
            Store.View kept = rig.store().readNow(1, rows -> rows);
            assertThatIllegalStateException().isThrownBy(() -> kept.get(KEYS, KEY));
            CompletableFuture<String> read = rig.store().read(1, _ -> {
                throw new ArithmeticException();
            });
            assertThatThrownBy(() -> rig.await(read)).hasCauseInstanceOf(ArithmeticException.class);
            put(1, KEYS, "a");
        }

        @Test
        void aCrashTakesEachGroupBackToOneMomentThatIsNoEarlierThanTheLastFlush() {
            for (int round = 0; round < 5; round++) {
                int one = 2 * round;
                int other = one + 1;
                put(one, STATE, "flushed");
                rig.await(rig.store().flush());
                put(one, HISTORY, "a", "b");
                put(other, KEYS, "c");
                put(one, KEYS, "d");
                put(other, HISTORY, "e", "f");
                rig.crash();
                assertThat(keys(one, STATE)).containsExactly("flushed");
                assertThat(keys(one, HISTORY).toString() + keys(one, KEYS)).isIn("[][]", "[a, b][]", "[a, b][d]");
                assertThat(keys(other, KEYS).toString() + keys(other, HISTORY)).isIn("[][]", "[c][]", "[c][e, f]");
            }
        }

        @Test
        void anImportReplacesTheRowsWithThoseOfTheExportsMomentOnlyOnceItHasFinished() {
            put(1, STATE, "s");
            put(1, KEYS, "a", "b");
            put(2, KEYS, "old");
            Store.Export export = rig.await(rig.store().export(1));
            put(1, KEYS, "later");
            assertThat(export.state(bytes("s"))).isNotNull();
            Store.Import copy = rig.store().startImport(2);
            for (byte[] page = rig.await(export.nextPage()); page.length > 0; page = rig.await(export.nextPage())) {
                rig.await(copy.add(page));
            }
            export.close();
            assertThat(keys(2, KEYS)).containsExactly("old");
            rig.await(copy.finish());
            rig.crash();
            assertThat(keys(2, KEYS)).containsExactly("a", "b");
            assertThat(keys(2, STATE)).containsExactly("s");
        }

        @Test
        void anImportThatWasAbandonedOrGivenAMalformedPageCannotFinish() {
            put(1, KEYS, "old");
            Store.Import abandoned = rig.store().startImport(1);
            abandoned.abandon();
            Store.Import spoiled = rig.store().startImport(1);
            assertThatThrownBy(() -> rig.await(spoiled.add(new byte[] {1, 2, 3})))
                    .hasCauseInstanceOf(IllegalArgumentException.class);
            for (Store.Import ended : List.of(abandoned, spoiled)) {
                assertThatThrownBy(() -> rig.await(ended.finish())).hasCauseInstanceOf(IllegalStateException.class);
            }
            assertThat(keys(1, KEYS)).containsExactly("old");
        }

        @Test
        void aScanBackStaysWithinItsBoundsAndItsGroup() {
            for (int group = 0; group < 3; group++) {
                put(group, KEYS, "a", "b", "c" + group, "d");
            }
            put(1, HISTORY, "bb");
            assertThat(keysBack("", "z", 9)).containsExactly("d", "c1", "b", "a");
            assertThat(keysBack("b", "d", 9)).containsExactly("c1", "b");
            assertThat(keysBack("", "z", 2)).containsExactly("d", "c1");
            assertThat(keysBack("b", "b", 9)).isEmpty();
        }

        private List<String> keysBack(String start, String end, int most) {
            return rig.store().readNow(1, rows -> {
                List<String> keys = new ArrayList<>();
                rows.scanBack(KEYS, bytes(start), bytes(end), (key, _) -> keys.add(text(key)) && keys.size() < most);
                return keys;
            });
        }

        private void put(int group, Table table, String... keys) {
            rig.await(rig.store().write(group, rows -> List.of(keys).forEach(key -> rows.put(table, bytes(key), KEY))));
        }

        private List<String> keys(int group, Table table) {
            return rig.store().readNow(group, rows -> {
                List<String> keys = new ArrayList<>();
                rows.scan(table, new byte[0], (key, _) -> keys.add(text(key)));
                return keys;
            });
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static String text(byte @Nullable [] bytes) {
        return bytes == null ? "absent" : new String(bytes, UTF_8);
    }
}
