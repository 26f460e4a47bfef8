package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static io.landfall.simulator.SimulatedBucket.KEY;
import static io.landfall.simulator.SimulatedBucket.rotation;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupException;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.BackupKey;
import io.landfall.backup.Chain;
import io.landfall.backup.Lineage;
import io.landfall.backup.Rotation;
import io.landfall.backup.StoreException;
import io.landfall.backup.Target;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Backups in a bucket, and the rotation of full backups.
class BucketBackupTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final BackupScene old = new BackupScene(1);
    private final Path temp;
    private final SimulatedBucket bucket;

    private int commits;

    BucketBackupTest(@TempDir Path temp) {
        this.temp = temp;
        bucket = new SimulatedBucket(temp);
        old.access.create("orders");
        commit();
    }

    @AfterEach
    void stop() {
        old.close();
    }

    @Test
    void nothingInTheBucketIsReadableAndReadingLeavesNoFile() {
        backUp(false);
        commit();
        backUp(false);

        assertRestores(bucket.folder(), 2);
        assertThat(bucket.objects.values())
                .map(object -> new String(object, ISO_8859_1))
                .noneMatch(text -> text.contains("orders") || text.contains("booking"));
        assertThat(temp).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 130})
    void theNewestCutIsFoundInWhateverOrderTheStoreLists(int saves) {
        bucket.listsBy = Comparator.reverseOrder();
        follow(
                bucket.folder(),
                Rotation.NONE,
                Collections.<Runnable>nCopies(saves, this::commit).toArray(Runnable[]::new));
        assertThat(bucket.objects).hasSizeGreaterThan(saves);

        for (int seed = 0; seed < 3; seed++) {
            HashFunction hash = Hashing.murmur3_32_fixed(seed);
            bucket.listsBy = Comparator.comparingInt(
                    name -> hash.hashUnencodedChars(name).asInt());
            commit();
            backUp(false);
        }
        assertRestores(bucket.folder(), commits);
    }

    @Test
    void aWrongKeyIsNamedAndWritesNothing() {
        backUp(false);
        Map<String, byte[]> before = new TreeMap<>(bucket.objects);
        BackupFolder wrong = bucket.folder(null, new BackupKey(new byte[32]));

        assertThatThrownBy(() -> verify(wrong)).hasMessageContaining("encrypted with another key");
        assertThatThrownBy(() -> Backup.run(old.access, wrong, true, SILENT, _ -> false))
                .hasMessageContaining("encrypted with another key");
        assertThat(bucket.objects).isEqualTo(before);
    }

    @Test
    void everyChangedSwappedOrMissingObjectIsFound() {
        follow(bucket.folder(), Rotation.NONE, this::commit, this::commit);
        backUp(true);
        Map<String, byte[]> good = new TreeMap<>(bucket.objects);
        String newest = good.keySet().stream()
                .filter(name -> name.startsWith("full-000002"))
                .findFirst()
                .orElseThrow();
        assertThat(good).hasSizeGreaterThan(5);

        good.forEach((name, object) -> {
            for (int at : List.of(0, 8, 12, 30, 50, 60, object.length / 2, object.length - 1)) {
                byte[] changed = object.clone();
                changed[at] ^= 1;
                assertDamaged(good, () -> bucket.objects.put(name, changed));
            }
            assertDamaged(good, () -> bucket.objects.put(name, Arrays.copyOf(object, object.length - 1)));
            assertDamaged(good, () -> bucket.objects.put(name, new byte[0]));
            good.keySet().stream()
                    .filter(other -> !other.equals(name))
                    .forEach(other -> assertDamaged(good, () -> bucket.objects.put(other, object)));
            // Without the newest, the backup is just what it was before that was written.
            if (!name.equals(newest)) {
                assertDamaged(good, () -> bucket.objects.remove(name));
            }
        });
    }

    @Test
    void anObjectOfAnotherBackupWithTheSameKeyAndNameIsFound() {
        SimulatedBucket other = new SimulatedBucket(temp);
        follow(other.folder(), Rotation.NONE, this::commit);
        follow(bucket.folder(), Rotation.NONE, this::commit);
        Map<String, byte[]> good = new TreeMap<>(bucket.objects);

        assertThat(other.objects.keySet()).isEqualTo(good.keySet());
        other.objects.forEach((name, object) -> assertDamaged(good, () -> bucket.objects.put(name, object)));
    }

    @Test
    void aChainThatHasLostItsEndRestoresOnlyByName() {
        backUp(false);
        commit();
        backUp(true);
        bucket.objects.pollFirstEntry();

        assertThatThrownBy(() -> verify(bucket.folder())).hasMessageContaining("has lost its newest objects");
        assertRestores(bucket.folder("full-000001", KEY), commits);
    }

    @Test
    void aFullBackupGoesOnAfterADamagedOne() {
        backUp(false);
        bucket.objects.put(bucket.objects.firstKey(), new byte[100]);

        assertThatThrownBy(() -> backUp(false)).hasMessageContaining("damaged");
        backUp(true);
        assertRestores(bucket.folder(), 1);
    }

    @Test
    void aStoreThatIgnoresConditionsIsRefusedEachTime() {
        bucket.ignoresConditions = true;

        assertThatThrownBy(() -> backUp(false)).hasMessageContaining("ignores If-None-Match");
        assertThatThrownBy(() -> backUp(false)).hasMessageContaining("ignores If-None-Match");
    }

    @Test
    void theAgeCountsOnlyWhatTheStoreHasConfirmed() {
        List<Long> reported = new ArrayList<>();
        old.access.beforeStep = step -> {
            if (step.hasBackedUp()) {
                reported.add(step.getBackedUp());
                assertThat(step.getBackedUp())
                        .isLessThanOrEqualTo(chains().getLast().last().millis());
            }
        };
        Runnable storeFails = () -> bucket.beforeCreate = _ -> {
            throw new StoreException("down");
        };

        assertThatThrownBy(() -> follow(bucket.folder(), Rotation.NONE, this::commit, storeFails))
                .hasMessage("down");
        assertThat(reported).hasSize(2);
    }

    /// The second runs from start to end just before each write of the first, in turn.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoWritersNeverSpoilABackup(boolean isSecondFull) {
        AtomicBoolean hasMet = new AtomicBoolean(true);
        for (int write = 0; hasMet.getAndSet(false); write++) {
            bucket.objects.clear();
            AtomicInteger left = new AtomicInteger(write);
            bucket.beforeCreate = _ -> {
                if (left.getAndDecrement() == 0) {
                    hasMet.set(true);
                    commit();
                    backUp(isSecondFull);
                }
            };
            try {
                Runnable step = this::commit;
                follow(bucket.folder(), rotation(Duration.ofSeconds(1), null), step, step, step);
            } catch (BackupException refused) {
                assertThat(refused).hasMessageContaining("another backup is writing");
                backUp(false);
            }
            bucket.beforeCreate = _ -> {};
            verify(bucket.folder());
            backUp(false);
            assertRestores(bucket.folder(), commits);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerThatWakesAfterItsChainWasDeletedAddsToTheNewest(boolean inOneRun) {
        Runnable pause = () -> replaceTheChain(inOneRun, 5, Duration.ofSeconds(1));

        follow(bucket.folder(), Rotation.NONE, pause, this::commit);

        assertThat(bucket.folders()).containsExactly("full-000002");
        assertRestores(bucket.folder(), commits);
    }

    @Test
    void onlyChainsWithNoCutYoungEnoughAreDeleted() {
        backUp(false);
        old.pass(100);
        backUp(true);
        old.pass(100);
        backUp(false);
        run(true, new Rotation(null, MINUTE, () -> Instant.EPOCH));
        assertThat(chains()).as("while this machine's clock disagrees").hasSize(3);

        run(false, rotation(null, MINUTE));
        assertThat(bucket.folders()).containsExactly("full-000002", "full-000003");

        old.pass(100);
        run(false, rotation(null, MINUTE));
        assertThat(bucket.folders()).containsExactly("full-000003");
        assertRestores(bucket.folder(), 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClustersClockThatWasBehindMakesNoChainOld(boolean fromItsStart) {
        Rotation fortnight = new Rotation(null, Duration.ofDays(14), InstantSource.system());
        setClocks(fromItsStart ? -30 : 0);
        run(false, fortnight);
        commit();
        setClocks(-30);
        run(false, fortnight);
        setClocks(0);
        run(true, fortnight);

        assertThat(bucket.folders()).containsExactly("full-000001", "full-000002");
    }

    @Test
    void aChainThatBeganInThePastMakesNoEarlierOneOld() {
        Rotation fortnight = rotation(null, Duration.ofDays(14));
        run(false, fortnight);
        run(true, fortnight);
        setClocks(-30);
        run(true, fortnight);
        setClocks(0);
        run(true, fortnight);

        assertThat(bucket.folders()).containsExactly("full-000001", "full-000002", "full-000003", "full-000004");
    }

    @Test
    void oneThatWasAheadEndsNeitherRotationNorDeletion() {
        setClocks(365);
        backUp(false);
        setClocks(0);
        Runnable step = this::commit;
        follow(bucket.folder(), rotation(Duration.ofHours(1), null), step, step, step, step);
        assertThat(bucket.folders()).containsExactly("full-000001", "full-000002");

        old.pass(100);
        run(false, rotation(null, MINUTE));
        assertThat(bucket.folders()).containsExactly("full-000002");
    }

    private void setClocks(int days) {
        old.cluster.members().forEach(host -> host.machine.skewClocks(TimeUnit.DAYS.toMicros(days), 1));
        old.pass(5);
    }

    /// Other tools name their folders by the month, and those read as damaged chains.
    @ParameterizedTest
    @ValueSource(strings = {"full-000001/notes.txt", "full-202612/dump.sql"})
    void aFolderWithAnotherProgramsFileIsNotDeleted(String name) throws IOException {
        Path path = temp.resolve("folder");
        BackupFolder folder = new BackupFolder(path);
        run(folder, true, Rotation.NONE, List.of());
        Path file = path.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "the only copy");
        run(folder, true, Rotation.NONE, List.of());
        old.pass(100);

        assertThatThrownBy(() -> run(folder, false, rotation(null, MINUTE), List.of()))
                .hasMessageContaining(file + " is no part of a backup");
        assertThat(file).hasContent("the only copy");

        Files.delete(file);
        run(folder, false, rotation(null, MINUTE), List.of());
        assertThat(folder.chains()).hasSize(1);
    }

    @Test
    void anotherClustersChainThatIsCopiedInIsNotDeleted() throws IOException {
        SimulatedBucket others = new SimulatedBucket(temp);
        try (BackupScene other = new BackupScene(2)) {
            var _ = Backup.run(other.access, others.folder(), false, SILENT, _ -> false);
            var _ = Backup.run(other.access, others.folder(), true, SILENT, _ -> false);
        }
        others.objects.tailMap("full-000002").clear();
        backUp(false);
        old.pass(100);
        backUp(true);
        bucket.objects.headMap("full-000002").clear();
        Runnable copyIn = () -> bucket.objects.putAll(others.objects);
        Runnable step = this::commit;

        follow(bucket.folder(), rotation(Duration.ofSeconds(3), MINUTE), copyIn, step, step, step, step);

        assertThat(bucket.folders()).contains("full-000003");
        assertThat(bucket.objects).containsAllEntriesOf(others.objects);
    }

    /// This build cannot tell whose it is, so `--full` begins a chain beside it.
    @Test
    void aChainOfALaterVersionIsNotDeleted() throws IOException {
        Path path = temp.resolve("folder");
        BackupFolder folder = new BackupFolder(path);
        run(folder, true, Rotation.NONE, List.of());
        Path manifest = path.resolve("full-000001/manifest");
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest));
        bytes.put(1 + bytes.get(0), (byte) 99);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.array(), 0, bytes.limit() - Integer.BYTES);
        Files.write(
                manifest,
                bytes.putInt(bytes.limit() - Integer.BYTES, (int) checksum.getValue())
                        .array());
        run(folder, true, Rotation.NONE, List.of());
        old.pass(100);

        assertThatThrownBy(() -> run(folder, false, rotation(null, MINUTE), List.of()))
                .hasMessageContaining("a later version");
        assertThat(manifest).exists();
    }

    @Test
    void theLastGoodChainOutlastsALaterOneThatTheStoreSpoils() {
        backUp(false);
        old.pass(100);
        bucket.afterCreate = name -> {
            if (name.equals("full-000002/9999999998")) {
                bucket.objects.put(name, new byte[100]);
            }
        };

        assertThatThrownBy(() -> run(true, rotation(null, MINUTE))).hasMessageContaining("damaged");
        assertThatThrownBy(() -> run(false, rotation(null, MINUTE))).hasMessageContaining("damaged");
        assertRestores(bucket.folder("full-000001", KEY), 1);
    }

    @Test
    void aFollowerKeepsItsChainIfTheNextIsSpoiled() {
        bucket.afterCreate = name -> {
            if (name.equals("full-000002/9999999998")) {
                bucket.objects.put(name, new byte[100]);
            }
        };
        Runnable step = this::commit;
        follow(bucket.folder(), rotation(Duration.ofSeconds(1), Duration.ofMillis(1)), step, step, step, step);

        assertRestores(bucket.folder("full-000001", KEY), commits);
        verify(bucket.folder());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChainThatIsHalfDeletedIsNoPartOfTheBackupAndGoesLater(boolean inOneRun) {
        follow(bucket.folder(), Rotation.NONE, this::commit, this::commit);
        AtomicInteger left = new AtomicInteger(2);
        bucket.beforeDelete = _ -> {
            if (left.getAndDecrement() <= 0) {
                throw new StoreException("refused");
            }
        };

        assertThatThrownBy(() -> replaceTheChain(inOneRun, 100, MINUTE)).hasMessage("refused");
        assertThat(bucket.folders()).hasSize(2);
        assertThat(chains()).map(Chain::name).containsExactly("full-000002");
        bucket.beforeDelete = _ -> {};
        backUp(false);
        assertThat(bucket.folders()).containsExactly("full-000002");
    }

    @Test
    void straysAndEmptyListingsGetNoChainDeleted() {
        backUp(false);
        IntStream.range(0, 50).forEach(i -> bucket.objects.put("full-000001/0-stray-" + i, new byte[1]));
        backUp(true);
        assertThat(chains()).hasSize(2);
        Map<String, byte[]> good = new TreeMap<>(bucket.objects);

        for (int first = 0; first < 40; first++) {
            AtomicInteger left = new AtomicInteger(first);
            bucket.listsNothing = () -> left.decrementAndGet() < 0 && left.get() >= -2;
            try {
                backUp(false);
            } catch (BackupException _) {
                // It may fail, so long as it deletes nothing.
            }
            assertThat(bucket.objects).containsAllEntriesOf(good);
            bucket.objects.keySet().retainAll(good.keySet());
        }
    }

    /// The later chain read the name's row before its second attempt landed, and must not put that row back.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChainThatOverlapsTheOneBeforeItTakesNothingBackFromIt(boolean isInABucket) {
        BackupFolder folder = isInABucket ? bucket.folder() : new BackupFolder(temp.resolve("folder"));
        Runnable lose = () -> {
            String stale = "submit { id: 'retried' parts { collection: 'orders' checks { key: 'n' revision: 99 } } }";
            assertThat(old.call(stale).getOutcome().getOutcome()).isEqualTo(Outcome.Kind.LOST);
            old.pass(3);
        };
        Runnable retry = () -> {
            old.commit("retried~2", "orders");
            old.pass(3);
        };
        follow(folder, rotation(Duration.ofSeconds(2), null), lose, retry);
        verify(folder);

        assertThat(folder.chains()).hasSize(2);
        try (BackupScene restored = new BackupScene(2)) {
            long cut = folder.chains().getFirst().get().last().cut();
            assertThat(BackupScene.restore(restored.access, folder, new Target.AtCut(cut)))
                    .isEmpty();
            assertThat(restored.add("retried~3", "orders").getReason()).isEqualTo(Reason.OTHER_ATTEMPT);
            assertThat(restored.counter("orders")).isEqualTo(2);
        }
    }

    @Test
    void rotatingDeletesErasedValuesFromAFolderToo() throws IOException {
        Path path = temp.resolve("folder");
        old.call("submit { id: 'a' parts { collection: 'orders' actions { put { key: '17/k' text: 'hush' } } } }");
        List<Runnable> steps = new ArrayList<>();
        steps.add(() -> {
            assertThat(textIn(path)).contains("hush");
            old.erase("orders", "17/");
        });
        for (int i = 0; i < 6; i++) {
            steps.add(() -> old.pass(3));
        }
        Duration brief = Duration.ofSeconds(2);
        follow(new BackupFolder(path), rotation(brief, brief), steps.toArray(Runnable[]::new));

        assertThat(textIn(path)).contains("booking-1").doesNotContain("hush");
    }

    @Test
    void anUnfinishedFullBackupThatMissedANewCollectionStopsNoRestore() {
        backUp(false);
        SimulatedAccess dying = old.newAccess();
        AtomicInteger described = new AtomicInteger();
        dying.afterStep = answer -> {
            // The second answer is the last before the new chain begins.
            if (answer.hasCatalog() && described.incrementAndGet() > 1) {
                if (described.get() > 2) {
                    throw new SimulatedAccess.Killed();
                }
                old.access.create("late");
                old.commit("first", "late");
                backUp(false);
            }
            return answer;
        };
        assertThatThrownBy(() -> Backup.run(dying, bucket.folder(), true, SILENT, _ -> false))
                .isInstanceOf(SimulatedAccess.Killed.class);
        assertThat(chains()).map(Chain::isFinished).containsExactly(true, false);

        verify(bucket.folder());
        try (BackupScene restored = new BackupScene(2)) {
            assertThat(BackupScene.restore(restored.access, bucket.folder(), new Target.Latest()))
                    .isEmpty();
            assertThat(restored.counter("late")).isEqualTo(1);
        }
    }

    /// Two chains, of which the second overlaps the first. Never record it again: users' buckets hold this form.
    @Test
    void theFirstStoredFormStillOpens() throws IOException {
        Path recorded = Path.of("src/test/resources/bucket-format-1.txt");
        for (String line : Files.readAllLines(recorded)) {
            int space = line.indexOf(' ');
            bucket.objects.put(line.substring(0, space), Base64.getDecoder().decode(line.substring(space + 1)));
        }

        verify(bucket.folder());
        assertThat(chains()).hasSize(2);
        assertRestores(bucket.folder(), 4);
        try (BackupScene restored = new BackupScene(2)) {
            assertThat(BackupScene.restore(restored.access, bucket.folder(), new Target.Before("booking-3")))
                    .containsExactlyInAnyOrder("booking-3", "booking-4");
        }
    }

    private void commit() {
        old.commit("booking-" + ++commits, "orders");
        old.pass(2);
    }

    private void backUp(boolean full) {
        run(full, Rotation.NONE);
    }

    /// A full backup gives the older chain a last cut if it can, and that chain is then too young to go in that run.
    private void replaceTheChain(boolean inOneRun, int secondsOld, Duration keep) {
        if (inOneRun) {
            old.pass(secondsOld);
            old.withAGap(bucket.folder(), () -> run(true, rotation(null, keep)));
        } else {
            backUp(true);
            old.pass(secondsOld);
            run(false, rotation(null, keep));
        }
    }

    private void run(boolean full, Rotation rotation) {
        run(bucket.folder(), full, rotation, List.of());
    }

    /// Runs one step after each cut, and ends with the cut after the last.
    private void follow(BackupFolder folder, Rotation rotation, Runnable... steps) {
        run(folder, false, rotation, List.of(steps));
    }

    private void run(BackupFolder folder, boolean full, Rotation rotation, List<Runnable> steps) {
        Iterator<Runnable> left = steps.iterator();
        try {
            var _ = Backup.run(old.access, folder, full, rotation, SILENT, _ -> {
                if (!left.hasNext()) {
                    return false;
                }
                left.next().run();
                return true;
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Chain> chains() {
        return bucket.folder().chains().stream().map(Supplier::get).toList();
    }

    /// As `backup verify` does.
    private static void verify(BackupFolder folder) {
        List<Chain> chains = folder.chains().stream().map(Supplier::get).toList();
        try {
            chains.forEach(chain -> requireNonNull(chain.verify(_ -> {})));
            Lineage.requireOneHistory(
                    chains.stream().dropWhile(chain -> !chain.isFinished()).toList());
        } finally {
            chains.forEach(Chain::release);
        }
    }

    private void assertDamaged(Map<String, byte[]> good, Runnable harm) {
        harm.run();
        assertThatThrownBy(() -> verify(bucket.folder())).hasMessageStartingWith("the backup is damaged: s3://test/");
        bucket.objects.putAll(good);
    }

    private static void assertRestores(BackupFolder folder, int counter) {
        try (BackupScene restored = new BackupScene(2)) {
            var _ = BackupScene.restore(restored.access, folder, new Target.Latest());
            assertThat(restored.counter("orders")).isEqualTo(counter);
        }
    }

    private static String textIn(Path folder) {
        StringBuilder text = new StringBuilder();
        try (var files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                text.append(Files.readString(file, ISO_8859_1));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }
}
