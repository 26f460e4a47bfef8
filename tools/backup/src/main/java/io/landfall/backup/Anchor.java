package io.landfall.backup;

import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.wire.Decoder;
import java.util.zip.CRC32C;

/// The latest entry of a group's log that a backup rests on. A group that still has it has the history that was copied.
/// Its position alone would not tell, since a group that has gone back to old disks gives its positions out again.
record Anchor(long position, int checksum) {
    static final Anchor NONE = new Anchor(0, 0);

    /// @param reached the position of the page's last entry
    static Anchor ofLastEntry(byte[] page, long reached, boolean isFeed) {
        int start = 0;
        for (Decoder in = new Decoder(page); in.hasMore(); ) {
            start = in.position();
            var _ = isFeed ? LedgerRecords.readEntry(in) : CollectionRecords.readChange(in);
        }
        CRC32C crc = new CRC32C();
        crc.update(page, start, page.length - start);
        return new Anchor(reached, (int) crc.getValue());
    }
}
