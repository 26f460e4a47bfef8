package io.landfall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RaftSettingsTest {
    private static final long GIB = 1 << 30;

    /// That is the only cure for a copy of small entries that is outrun again and again.
    @Test
    void aLargerHeapAlwaysIndexesMoreOfTheLog() {
        assertThat(indexedEntries(GIB / 4)).isEqualTo(3 << 20);
        assertThat(indexedEntries(3 * GIB)).isEqualTo(36 << 20);
        assertThat(indexedEntries(24 * GIB)).isEqualTo(8 * indexedEntries(3 * GIB));
    }

    private static long indexedEntries(long heapBytes) {
        return RaftSettings.defaults().forHeap(heapBytes).indexedEntries();
    }
}
