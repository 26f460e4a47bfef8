package io.landfall.simulator.world;

import io.landfall.server.process.FileTree;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/// A node's data folder, in memory. It remembers what has not been synced, so that it can lose it.
///
/// The files of a log and of a store are not in it one by one. A folder holds a [SimulatedDisk] and [Rows] instead,
/// and they go wherever it is moved.
public final class SimulatedFolder implements FileTree {
    public static final Path ROOT = Path.of("/data");
    static final Path LOG = ROOT.resolve("log");
    static final Path STATE = ROOT.resolve("state");

    private static final class Entry {
        byte[] content = new byte[0];
        boolean contentIsSynced = true;
        SimulatedDisk disk;
        Rows rows = new Rows();

        Entry(SimulatedDisk disk) {
            this.disk = disk;
        }
    }

    /// @param unsynced the folders that have yet to be synced before it is durable
    private record Change(Set<Path> unsynced, Consumer<Map<Path, Entry>> action) {}

    private final RandomGenerator random;
    private final List<Change> changes = new ArrayList<>();
    private Map<Path, Entry> durable = new TreeMap<>();
    private Map<Path, Entry> entries = new TreeMap<>();
    private long changesUntilFailure = Long.MAX_VALUE;

    SimulatedFolder(RandomGenerator random) {
        this.random = random;
    }

    /// After that many more changes and syncs, all of them fail until the next [#repair].
    public void failAfter(int count) {
        changesUntilFailure = count;
    }

    public boolean hasFailed() {
        return changesUntilFailure < 0;
    }

    public void repair() {
        changesUntilFailure = Long.MAX_VALUE;
    }

    /// What the folder at that path holds, which is nothing if there is none.
    SimulatedDisk diskAt(Path path) {
        return entryAt(path).disk;
    }

    Rows rowsAt(Path path) {
        return entryAt(path).rows;
    }

    /// Whether a store that has not yet been set aside is damaged.
    boolean hasRotInUse() {
        return entries.entrySet().stream()
                .anyMatch(entry -> ROOT.equals(entry.getKey().getParent())
                        && !entry.getValue().rows.rottenGroups().isEmpty());
    }

    private Entry entryAt(Path path) {
        Entry entry = entries.get(path);
        return entry != null ? entry : new Entry(new SimulatedDisk(random));
    }

    /// Durably makes the folders of the log and the store, for a process that does not do that itself.
    void makeParts() {
        List.of(LOG, STATE).forEach(part -> entries.put(part, entryAt(part)));
        settle();
    }

    /// Keeps any of the changes that have not been synced.
    void loseUnsynced() {
        entries = new TreeMap<>(durable);
        changes.stream()
                .filter(change -> change.unsynced.isEmpty() || random.nextBoolean())
                .forEach(change -> change.action.accept(entries));
        for (Entry entry : entries.values()) {
            entry.content = entry.contentIsSynced || random.nextBoolean() ? entry.content : new byte[0];
            entry.contentIsSynced = true;
        }
        settle();
    }

    /// A copy whose stores hold what a crash would have left, with the state taken from another folder or this one.
    SimulatedFolder copyWithStateOf(SimulatedFolder other) {
        SimulatedFolder copy = new SimulatedFolder(random);
        entries.forEach((path, entry) -> {
            Entry copied = new Entry(entry.disk.copy());
            copied.content = entry.content;
            copied.rows = (path.equals(STATE) ? other.rowsAt(STATE) : entry.rows).copy();
            copied.rows.loseUnflushed(random);
            copy.entries.put(path, copied);
        });
        copy.settle();
        return copy;
    }

    @Override
    public boolean exists(Path path) {
        return entries.containsKey(path);
    }

    @Override
    public byte[] read(Path file) throws IOException {
        return existing(file).content.clone();
    }

    @Override
    public void write(Path file, byte[] content) throws IOException {
        makeFolder(file);
        Entry entry = existing(file);
        entry.content = content.clone();
        entry.contentIsSynced = false;
    }

    @Override
    public void makeFolder(Path folder) throws IOException {
        if (!exists(folder)) {
            Entry made = entryAt(folder);
            change(tree -> tree.putIfAbsent(folder, made), folder);
        }
    }

    @Override
    public void move(Path from, Path to) throws IOException {
        Entry moved = existing(from);
        change(
                tree -> {
                    tree.values().remove(moved);
                    tree.put(to, moved);
                },
                from,
                to);
    }

    @Override
    public void delete(Path path) throws IOException {
        Entry deleted = existing(path);
        change(tree -> tree.values().remove(deleted), path);
    }

    @Override
    public void sync(Path path) throws IOException {
        step();
        entryAt(path).contentIsSynced = true;
        changes.forEach(change -> change.unsynced.remove(path));
        if (changes.stream().allMatch(change -> change.unsynced.isEmpty())) {
            settle();
        }
    }

    private Entry existing(Path path) throws IOException {
        if (!exists(path)) {
            throw new NoSuchFileException(path.toString());
        }
        return entryAt(path);
    }

    private void change(Consumer<Map<Path, Entry>> action, Path... paths) throws IOException {
        step();
        Set<Path> folders = new HashSet<>();
        List.of(paths).forEach(path -> folders.add(Objects.requireNonNull(path.getParent())));
        changes.add(new Change(folders, action));
        action.accept(entries);
    }

    private void step() throws IOException {
        if (--changesUntilFailure < 0) {
            throw new IOException("No space left on device");
        }
    }

    private void settle() {
        durable = new TreeMap<>(entries);
        changes.clear();
    }
}
