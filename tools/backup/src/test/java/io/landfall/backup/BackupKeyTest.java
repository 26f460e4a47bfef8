package io.landfall.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Objects of several chunks.
class BackupKeyTest {
    private static final int CHUNK = 16_384;
    private static final int TAG = 16;
    private static final int HEAD = 53;

    private final BackupKey key = new BackupKey(new byte[32]);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, CHUNK - 1, CHUNK, CHUNK + 1, 3 * CHUNK})
    void anObjectOfAnyLengthComesBack(int length) {
        byte[] content = new byte[length];
        new Random(length).nextBytes(content);

        assertThat(key.decrypt("name", key.encrypt("name", List.of(content)), "it"))
                .isEqualTo(content);
    }

    @Test
    void noChunkCanBeCutOffOrMoved() {
        byte[] object = key.encrypt("name", List.of(new byte[2 * CHUNK]));
        int sealed = CHUNK + TAG;
        byte[] swapped = object.clone();
        System.arraycopy(object, HEAD, swapped, HEAD + sealed, sealed);
        System.arraycopy(object, HEAD + sealed, swapped, HEAD, sealed);

        assertThat(object).hasSize(HEAD + 2 * sealed + TAG);
        assertThat(List.of(
                        swapped,
                        Arrays.copyOf(object, HEAD),
                        Arrays.copyOf(object, HEAD + sealed),
                        Arrays.copyOf(object, HEAD + sealed + TAG),
                        Arrays.copyOf(object, HEAD + 2 * sealed)))
                .allSatisfy(spoiled -> assertThatThrownBy(() -> key.decrypt("name", spoiled, "it"))
                        .hasMessageContaining("it has been changed"));
    }
}
