package io.landfall.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/// Checks what RocksDB reads only when it opens a store: `CURRENT`, the manifest, and the names of the files.
///
/// ```
/// manifest = block*                     32 KiB each, padded where no header fits
/// block    = record*
/// record   = maskedCrc32c:4 length:2 type:1 bytes
/// ```
final class Manifest {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int CRC_MASK = 0xa282ead8;

    private Manifest() {}

    /// The store may be in use. Only a file that is live both before and after its check can fail it, and only as
    /// much of the manifest as had been synced before.
    static void check(RocksDB rocks, Path folder) throws RocksDBException {
        RocksDB.LiveFiles live = rocks.getLiveFiles(false);
        check(rocks, folder, live.files, live.manifestFileSize);
    }

    /// The same without the manifest's records, which may be many.
    static void checkNames(RocksDB rocks, Path folder) throws RocksDBException {
        check(rocks, folder, rocks.getLiveFiles(false).files, 0);
    }

    private static void check(RocksDB rocks, Path folder, List<String> files, long manifestBytes)
            throws RocksDBException {
        for (String name : files) {
            if (!isSound(folder.resolve(name.substring(1)), manifestBytes)
                    && rocks.getLiveFiles(false).files.contains(name)) {
                throw new RocksDBException(new Status(
                        Status.Code.Corruption, Status.SubCode.None, name.substring(1) + " is missing or corrupt"));
            }
        }
    }

    private static boolean isSound(Path file, long manifestBytes) throws RocksDBException {
        String name = file.getFileName().toString();
        try {
            if (Files.notExists(file)) {
                return name.startsWith("OPTIONS");
            } else if (name.equals("CURRENT")) {
                String line = Files.readString(file, ISO_8859_1);
                // If it reads otherwise now, RocksDB has just gone on to a new manifest.
                return (line.matches("MANIFEST-[0-9]+\n") && !Files.notExists(file.resolveSibling(line.strip())))
                        || !line.equals(Files.readString(file, ISO_8859_1));
            }
            return !name.startsWith("MANIFEST") || hasIntactRecords(file, manifestBytes);
        } catch (IOException e) {
            if (StoreFailure.isFaultOfDisk(e)) {
                // In RocksDB's words, so that it is tried again as any other read.
                throw new RocksDBException(
                        new Status(Status.Code.IOError, Status.SubCode.None, "While reading file " + file + ": " + e));
            }
            return true;
        }
    }

    private static boolean hasIntactRecords(Path manifest, long bytes) throws IOException {
        try (InputStream in = Files.newInputStream(manifest)) {
            for (long left = bytes; left > 0; left -= BLOCK_BYTES) {
                int wanted = (int) Math.min(left, BLOCK_BYTES);
                byte[] block = in.readNBytes(wanted);
                if (block.length < wanted || !isIntact(ByteBuffer.wrap(block).order(LITTLE_ENDIAN))) {
                    return false;
                }
            }
            return true;
        }
    }

    private static boolean isIntact(ByteBuffer block) {
        while (block.remaining() >= HEADER_BYTES) {
            int masked = block.getInt();
            int typeAndBytes = 1 + block.getChar();
            if (typeAndBytes > block.remaining()) {
                return false;
            }
            CRC32C crc = new CRC32C();
            crc.update(block.array(), block.position(), typeAndBytes);
            if (Integer.rotateRight((int) crc.getValue(), 15) + CRC_MASK != masked) {
                return false;
            }
            block.position(block.position() + typeAndBytes);
        }
        return true;
    }
}
