package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.backup.BackupFolder;
import io.landfall.backup.BackupKey;
import io.landfall.backup.Bucket;
import io.landfall.backup.BucketStore;
import io.landfall.backup.Rotation;
import io.landfall.simulator.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// An object store in memory.
final class SimulatedBucket implements Bucket {
    static final BackupKey KEY = new BackupKey("the key of the backups in tests.".getBytes(UTF_8));

    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    /// Each is given the object's name, and may throw.
    Consumer<String> beforeCreate = _ -> {};

    Consumer<String> afterCreate = _ -> {};
    Consumer<String> beforeDelete = _ -> {};

    /// Whether a write is made twice, as when its first answer is lost.
    boolean repeatsWrites;

    boolean ignoresConditions;

    /// S3 promises no order for some kinds of bucket.
    Comparator<String> listsBy = Comparator.naturalOrder();

    /// Says whether a listing is to come back empty, as from a store that is starting.
    BooleanSupplier listsNothing = () -> false;

    private final Path scratch;

    SimulatedBucket(Path scratch) {
        this.scratch = scratch;
    }

    /// Only the cluster's clock holds it back.
    static Rotation rotation(@Nullable Duration fullEvery, @Nullable Duration keep) {
        return new Rotation(fullEvery, keep, () -> Instant.parse("9000-01-01T00:00:00Z"));
    }

    /// Its writes become slow, are repeated, or are the last thing that the command does.
    SimulatedBucket misbehaveIn(World world) {
        Consumer<String> fault = _ -> {
            repeatsWrites = world.chance(0.1);
            if (world.chance(0.02)) {
                world.runFor(Duration.ofMillis(world.random().nextInt(1500)));
            } else if (world.chance(0.004)) {
                throw new SimulatedAccess.Killed();
            }
        };
        beforeCreate = fault;
        afterCreate = fault;
        return this;
    }

    /// With objects so small that a backup has many.
    BackupFolder folder() {
        return folder(null, KEY);
    }

    BackupFolder folder(@Nullable String chain, BackupKey key) {
        return new BackupFolder(new BucketStore(this, chain, key, scratch, SILENT), 2048);
    }

    @Override
    public boolean create(String name, byte[] content) {
        beforeCreate.accept(name);
        boolean wasFree = objects.putIfAbsent(name, content) == null;
        afterCreate.accept(name);
        return ignoresConditions || (wasFree && !repeatsWrites);
    }

    @Override
    public Optional<byte[]> get(String name) {
        return Optional.ofNullable(objects.get(name));
    }

    @Override
    public boolean has(String name) {
        return objects.containsKey(name);
    }

    @Override
    public List<Item> list(String folder, int most) {
        return objects.subMap(folder + "/", folder + "0").entrySet().stream()
                .sorted(Map.Entry.comparingByKey(listsBy))
                .limit(listsNothing.getAsBoolean() ? 0 : most)
                .map(object -> new Item(object.getKey().substring(folder.length() + 1), object.getValue().length))
                .toList();
    }

    @Override
    public List<String> folders() {
        return objects.keySet().stream()
                .map(name -> name.substring(0, name.indexOf('/')))
                .distinct()
                .toList();
    }

    @Override
    public void delete(String name) {
        beforeDelete.accept(name);
        objects.remove(name);
    }

    @Override
    public String toString() {
        return "s3://test";
    }
}
