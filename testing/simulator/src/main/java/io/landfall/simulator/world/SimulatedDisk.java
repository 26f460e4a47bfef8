package io.landfall.simulator.world;

import io.landfall.replication.log.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/// A folder in memory that remembers what has not been synced, so that it can lose it.
public final class SimulatedDisk implements Disk {
    /// The unit in which a write tears. Smaller than a real sector, as simulated blocks are small.
    private static final int SECTOR_BYTES = 64;

    private record Overwritten(int offset, byte[] before) {}

    private final RandomGenerator random;
    private SortedMap<String, MemoryFile> files = new TreeMap<>();
    /// The folder when it was last synced, and each change since.
    private SortedMap<String, MemoryFile> syncedFiles = new TreeMap<>();

    private final List<Consumer<SortedMap<String, MemoryFile>>> folderChanges = new ArrayList<>();

    private long changesUntilFailure = Long.MAX_VALUE;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /// After that many more writes, syncs, renames and deletions, all of them fail until the next [#repair].
    public void failAfter(int changes) {
        changesUntilFailure = changes;
    }

    public boolean hasFailed() {
        return changesUntilFailure < 0;
    }

    public void repair() {
        changesUntilFailure = Long.MAX_VALUE;
    }

    /// Keeps any of the folder's unsynced changes, and any of the files' unsynced sectors.
    public void loseUnsynced() {
        files = new TreeMap<>(syncedFiles);
        folderChanges.stream().filter(_ -> random.nextBoolean()).forEach(change -> change.accept(files));
        settleFolder();
        files.values().forEach(MemoryFile::loseUnsynced);
    }

    /// Flips one bit of one file, if there is any.
    public void flipBit() {
        List<MemoryFile> filled =
                files.values().stream().filter(file -> file.size > 0).toList();
        if (!filled.isEmpty()) {
            MemoryFile file = filled.get(random.nextInt(filled.size()));
            file.bytes[random.nextInt(file.size)] ^= (byte) (1 << random.nextInt(8));
        }
    }

    long bytes() {
        return files.values().stream().mapToLong(file -> file.size).sum();
    }

    public SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk(random);
        files.forEach((name, file) -> copy.files.put(name, copy.new MemoryFile(Arrays.copyOf(file.bytes, file.size))));
        copy.settleFolder();
        return copy;
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public File open(String name) throws IOException {
        MemoryFile found = files.get(name);
        MemoryFile file = found == null ? new MemoryFile(new byte[0]) : found;
        if (found == null) {
            changeFolder(folder -> folder.put(name, file));
        }
        return new OpenFile(file);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        MemoryFile file = files.get(from);
        if (file == null) {
            throw new NoSuchFileException(from);
        }
        changeFolder(folder -> {
            folder.values().remove(file);
            folder.put(to, file);
        });
    }

    @Override
    public void delete(String name) throws IOException {
        changeFolder(folder -> folder.remove(name));
    }

    @Override
    public void syncFolder() throws IOException {
        change();
        settleFolder();
    }

    @Override
    public String toString() {
        return "a simulated disk";
    }

    private void changeFolder(Consumer<SortedMap<String, MemoryFile>> change) throws IOException {
        change();
        folderChanges.add(change);
        change.accept(files);
    }

    private void settleFolder() {
        syncedFiles = new TreeMap<>(files);
        folderChanges.clear();
    }

    private void change() throws IOException {
        if (--changesUntilFailure < 0) {
            throw new IOException("No space left on device");
        }
    }

    private final class OpenFile implements File {
        private final MemoryFile file;
        private boolean closed;

        OpenFile(MemoryFile file) {
            this.file = file;
        }

        @Override
        public long size() throws IOException {
            requireOpen();
            return file.size;
        }

        @Override
        public void read(long offset, ByteBuffer into) throws IOException {
            if (offset + into.remaining() > size()) {
                throw new EOFException("the file ends at " + file.size);
            }
            into.put(file.bytes, (int) offset, into.remaining());
        }

        @Override
        public void write(long offset, ByteBuffer written) throws IOException {
            requireOpen();
            if (changesUntilFailure == 0) { // The write that fills the disk gets part of the way.
                file.write(offset, written, random.nextInt(written.remaining() + 1));
            }
            change();
            file.write(offset, written, written.remaining());
        }

        @Override
        public void sync() throws IOException {
            requireOpen();
            if (changesUntilFailure == 0) {
                file.giveUpWriting();
            }
            change();
            file.unsynced.clear();
            file.syncedSize = file.size;
        }

        @Override
        public void close() {
            closed = true;
        }

        private void requireOpen() throws IOException {
            if (closed) {
                throw new ClosedChannelException();
            }
        }
    }

    private final class MemoryFile {
        private final List<Overwritten> unsynced = new ArrayList<>();
        /// What the disk really holds where a failed sync has left other bytes in the cache.
        private final Map<Integer, Byte> neverWritten = new HashMap<>();
        private byte[] bytes;
        private int size;
        private int syncedSize;

        MemoryFile(byte[] bytes) {
            this.bytes = bytes;
            size = bytes.length;
            syncedSize = size;
        }

        void write(long offset, ByteBuffer written, int length) {
            int start = Math.toIntExact(offset);
            int end = start + length;
            if (end > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * end);
            }
            for (int at = start; at < end && !neverWritten.isEmpty(); at++) {
                Byte onDisk = neverWritten.remove(at);
                bytes[at] = onDisk == null ? bytes[at] : onDisk;
            }
            unsynced.add(new Overwritten(start, Arrays.copyOfRange(bytes, start, end)));
            written.get(bytes, start, length);
            size = Math.max(size, end);
        }

        /// As Linux does when a sync fails: the bytes stay readable, and no later sync writes them.
        void giveUpWriting() {
            for (Overwritten write : unsynced.reversed()) {
                for (int at = 0; at < write.before.length; at++) {
                    neverWritten.put(write.offset + at, write.before[at]);
                }
            }
            unsynced.clear();
        }

        void loseUnsynced() {
            neverWritten.forEach((at, onDisk) -> bytes[at] = onDisk);
            neverWritten.clear();
            double lost = random.nextInt(4) / 3.0;
            for (Overwritten write : unsynced.reversed()) {
                for (int at = 0; at < write.before.length; at += SECTOR_BYTES) {
                    if (random.nextDouble() < lost) {
                        int length = Math.min(SECTOR_BYTES, write.before.length - at);
                        System.arraycopy(write.before, at, bytes, write.offset + at, length);
                    }
                }
            }
            unsynced.clear();
            if (random.nextBoolean()) {
                size = random.nextInt(syncedSize, size + 1);
                Arrays.fill(bytes, size, bytes.length, (byte) 0);
            }
            syncedSize = size;
        }
    }
}
