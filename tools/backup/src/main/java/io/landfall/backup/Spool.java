package io.landfall.backup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/// A temporary file that can be read at any offset. It has no name, and is encrypted under a key that only this
/// object has, so an encrypted backup leaves nothing readable on the disk, however the process ends. Any thread may
/// write.
final class Spool implements Closeable {
    private static final int BLOCK_BYTES = 16;

    /// The JVM uses the processor's AES instructions only in a method that has been called often.
    private static final int STEP_BYTES = 4096;

    private final FileChannel file;
    private final SecretKeySpec key;

    Spool(Path folder) throws IOException {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        key = new SecretKeySpec(secret, "AES");
        file = FileChannel.open(Files.createTempFile(folder, "landfall-", ".spool"), READ, WRITE, DELETE_ON_CLOSE);
    }

    /// It spoils the buffer, which must have an array.
    void write(long at, ByteBuffer bytes) throws IOException {
        new KeyStream().apply(at, bytes.array(), bytes.position(), bytes.limit());
        FolderChain.writeFully(file, bytes.slice(), at);
    }

    /// @param source names what it holds, for messages
    StoredChain.DataFile reader(Object source) {
        KeyStream stream = new KeyStream();
        return new StoredChain.DataFile() {
            @Override
            public byte[] read(long at, int length) throws IOException {
                byte[] bytes = FolderChain.readFully(file, source, at, length);
                stream.apply(at, bytes, 0, length);
                return bytes;
            }

            @Override
            public void close() {}

            @Override
            public String toString() {
                return source.toString();
            }
        };
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private final class KeyStream {
        private final Cipher cipher;
        private final byte[] step = new byte[STEP_BYTES];

        KeyStream() {
            try {
                cipher = Cipher.getInstance("AES/CTR/NoPadding");
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }

        /// Encrypts or decrypts, in place, the bytes that belong at that offset of the file.
        void apply(long at, byte[] bytes, int from, int to) {
            byte[] counter = ByteBuffer.allocate(BLOCK_BYTES)
                    .putLong(Long.BYTES, at / BLOCK_BYTES)
                    .array();
            try {
                cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
                var _ = cipher.update(counter, 0, (int) (at % BLOCK_BYTES), step);
                for (int next = from; next < to; next += STEP_BYTES) {
                    int length = cipher.update(bytes, next, Math.min(STEP_BYTES, to - next), step);
                    System.arraycopy(step, 0, bytes, next, length);
                }
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
