package io.landfall.core.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.core.wire.Encoder;
import java.util.Arrays;
import java.util.function.Consumer;

/// The saved bytes of a group's [HeldEntries]. Any amount may wait behind a share, and a copy of the state carries each
/// row in one message, so they are cut into rows.
///
/// Invariant: the rows are numbered without a gap, and one save replaces them all.
final class HeldRows {
    private int count;

    /// Empty if there are none.
    byte[] read(GroupRows.View saved) {
        Encoder all = new Encoder();
        for (count = 0; saved.get(GroupRows.Table.STATE, key(count)) instanceof byte[] row; count++) {
            all.raw(row, 0, row.length);
        }
        return all.toArray();
    }

    /// No old row is left, so none keeps a value that an erasure would miss.
    Consumer<GroupRows.Writer> replace(byte[] all, int rowBytes) {
        int before = count;
        int after = Math.ceilDiv(all.length, rowBytes);
        count = after;
        return rows -> {
            for (int row = 0; row < after; row++) {
                int start = row * rowBytes;
                int end = start + Math.min(rowBytes, all.length - start);
                rows.put(GroupRows.Table.STATE, key(row), Arrays.copyOfRange(all, start, end));
            }
            for (int row = after; row < before; row++) {
                rows.delete(GroupRows.Table.STATE, key(row));
            }
        };
    }

    private static byte[] key(int row) {
        return (row == 0 ? "held" : "held " + row).getBytes(UTF_8);
    }
}
