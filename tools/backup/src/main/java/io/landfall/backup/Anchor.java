package io.landfall.backup;

import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Change;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/// The latest entry of a group's log that a backup rests on. A group that still has it has the history that was copied.
/// Its position alone would not tell, since a group that has gone back to old disks gives its positions out again.
///
/// @param outline the checksum of what an erasure leaves of a change: all but its values. 0 for a feed's entry, and in
///     a manifest from before cluster version 17
record Anchor(long position, int checksum, int outline) {
    static final Anchor NONE = new Anchor(0, 0, 0);

    /// Where erasures are possible, it covers only what they leave of a feed's entry.
    ///
    /// @param reached the position of the page's last entry
    static Anchor ofLastEntry(byte[] page, long reached, boolean isFeed, int clusterVersion) {
        int start = 0;
        for (Decoder in = new Decoder(page); in.hasMore(); ) {
            start = in.position();
            var _ = isFeed ? LedgerRecords.readEntry(in) : CollectionRecords.readChange(in);
        }
        byte[] entry = Arrays.copyOfRange(page, start, page.length);
        boolean isErasable = isFeed && entry.length > 0 && clusterVersion >= ClusterVersion.ERASURES;
        return new Anchor(
                reached,
                checksumOf(isErasable ? LedgerRecords.withoutActions(entry) : entry),
                isFeed || entry.length == 0 ? 0 : outlineOf(CollectionRecords.readChange(new Decoder(entry))));
    }

    boolean isOfTheSameEntry(Anchor other) {
        return position == other.position && checksum == other.checksum;
    }

    private static int outlineOf(Change change) {
        Encoder outline = new Encoder().number(change.revision()).bytes(change.transaction());
        change.writes().forEach(write -> outline.bytes(write.key()));
        return checksumOf(outline.toArray());
    }

    private static int checksumOf(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
