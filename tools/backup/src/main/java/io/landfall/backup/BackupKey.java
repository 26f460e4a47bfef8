package io.landfall.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/// Encrypts a backup's objects with AES-256-GCM. Each has a key of its own, derived from the operator's and a random
/// salt, so no nonce is ever used twice. Its name is authenticated too, so it is good only in its own place.
///
/// The head is in clear: a mark, the format, the key's ID, the salt, and a checksum of those. The checksum only tells
/// a damaged head from a wrong key. Chunks follow, each with its tag. Only the last is short, and it always is, so an
/// object cannot be cut at a chunk's end.
public final class BackupKey {
    static final int SALT_BYTES = 32;

    private static final byte[] MAGIC = "landfall".getBytes(UTF_8);
    private static final byte FORMAT = 1;
    private static final int KEY_BYTES = 32;
    private static final int ID_BYTES = 8;
    private static final int SALT_AT = MAGIC.length + 1 + ID_BYTES;
    private static final int CHECKSUM_AT = SALT_AT + SALT_BYTES;
    private static final int HEAD_BYTES = CHECKSUM_AT + Integer.BYTES;
    private static final int TAG_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    /// The JVM uses the processor's AES instructions only in a method that has been called often. Whole objects went
    /// at 35 MB a second, and these go at over 1,000: see journal/object-store.md.
    private static final int CHUNK_BYTES = 16 << 10;

    private static final int SEALED_BYTES = CHUNK_BYTES + TAG_BYTES;
    private static final int LONGEST_FILE = 1024;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] secret;
    private final byte[] id;

    public BackupKey(byte[] secret) {
        this.secret = secret.clone();
        id = Arrays.copyOf(derive(new byte[SALT_BYTES], "landfall backup key id"), ID_BYTES);
    }

    /// No message quotes the file.
    public static BackupKey read(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] content = in.readNBytes(LONGEST_FILE);
            byte[] secret = Base64.getDecoder().decode(new String(content, UTF_8).replaceAll("[\\s\\uFEFF]", ""));
            if (secret.length < KEY_BYTES || content.length == LONGEST_FILE) {
                throw noKeyIn(file);
            }
            return new BackupKey(secret);
        } catch (IllegalArgumentException _) {
            throw noKeyIn(file);
        }
    }

    private static StoreException noKeyIn(Path file) {
        return new StoreException(
                file + " holds no key; it needs 32 random bytes in Base64, as `openssl rand -base64 32` prints");
    }

    /// It tells one object from every other.
    static byte[] saltOf(byte[] object) {
        return Arrays.copyOfRange(object, SALT_AT, CHECKSUM_AT);
    }

    byte[] encrypt(String name, List<byte[]> pieces) {
        byte[] content = Bytes.concat(pieces.toArray(byte[][]::new));
        byte[] salt = new byte[SALT_BYTES];
        RANDOM.nextBytes(salt);
        int chunks = content.length / CHUNK_BYTES + 1;
        byte[] object = new byte[HEAD_BYTES + content.length + chunks * TAG_BYTES];
        ByteBuffer.wrap(object).put(MAGIC).put(FORMAT).put(id).put(salt).putInt(checksum(object));
        try {
            Chunks cipher = new Chunks(Cipher.ENCRYPT_MODE, name, object);
            for (int from = 0, to = HEAD_BYTES; to < object.length; from += CHUNK_BYTES) {
                to += cipher.next().doFinal(content, from, Math.min(CHUNK_BYTES, content.length - from), object, to);
            }
            return object;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /// @param where names it for the operator
    byte[] decrypt(String name, byte[] object, String where) {
        if (object.length < HEAD_BYTES
                || (object.length - HEAD_BYTES) % SEALED_BYTES < TAG_BYTES
                || !Arrays.equals(object, 0, MAGIC.length, MAGIC, 0, MAGIC.length)
                || ByteBuffer.wrap(object).getInt(CHECKSUM_AT) != checksum(object)) {
            throw BackupException.damaged(where, "has been changed, or is no part of a backup");
        }
        if (object[MAGIC.length] != FORMAT) {
            throw new StoreException(where + " was written by a later version of Landfall; use that version");
        }
        if (!Arrays.equals(object, SALT_AT - ID_BYTES, SALT_AT, id, 0, ID_BYTES)) {
            throw new StoreException(where + " was encrypted with another key; give --key-file the one that this"
                    + " backup was made with. A new key needs a new path");
        }
        try {
            int chunks = (object.length - HEAD_BYTES) / SEALED_BYTES + 1;
            byte[] content = new byte[object.length - HEAD_BYTES - chunks * TAG_BYTES];
            Chunks cipher = new Chunks(Cipher.DECRYPT_MODE, name, object);
            for (int from = HEAD_BYTES, to = 0; from < object.length; from += SEALED_BYTES) {
                to += cipher.next().doFinal(object, from, Math.min(SEALED_BYTES, object.length - from), content, to);
            }
            return content;
        } catch (AEADBadTagException _) {
            throw BackupException.damaged(where, "has been changed, or belongs under another name");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /// One object's cipher. A chunk's nonce is its position, so none can be moved.
    private final class Chunks {
        private final Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        private final int mode;
        private final SecretKeySpec key;
        private final byte[] authenticated;
        private int position;

        Chunks(int mode, String name, byte[] object) throws GeneralSecurityException {
            this.mode = mode;
            key = new SecretKeySpec(derive(saltOf(object), "landfall backup object"), "AES");
            authenticated = Bytes.concat(Arrays.copyOf(object, HEAD_BYTES), name.getBytes(UTF_8));
        }

        Cipher next() throws GeneralSecurityException {
            byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putInt(position++).array();
            cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
            cipher.updateAAD(authenticated);
            return cipher;
        }
    }

    private byte[] derive(byte[] salt, String purpose) {
        try {
            return KDF.getInstance("HKDF-SHA256")
                    .deriveData(HKDFParameterSpec.ofExtract()
                            .addIKM(secret)
                            .addSalt(salt)
                            .thenExpand(purpose.getBytes(UTF_8), KEY_BYTES));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static int checksum(byte[] object) {
        CRC32C crc = new CRC32C();
        crc.update(object, 0, CHECKSUM_AT);
        return (int) crc.getValue();
    }
}
