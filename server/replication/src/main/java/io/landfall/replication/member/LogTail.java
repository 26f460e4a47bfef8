package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/// The entries at the end of a follower's log that MicroRaft has not been told of. All are of one term.
///
/// A node follows hundreds of groups, so whatever it touches for one row of a batch is seldom in the processor's cache.
/// A row that is added here touches this object and the end of its array, and stores no reference. It is written to the
/// shared log at once. The [MemberLog] indexes it when it is next asked anything, and the [AppendReceiver] applies it
/// together with many others.
///
/// The tail is *open* to one run of one leader, for the rest of a tick, once the receiver has checked a row of theirs
/// in
/// full. Invariant: whatever could change the result of that check closes the tail first.
final class LogTail {
    /// Where in the shared log an entry is.
    interface LocationVisitor {
        void visit(long index, int term, LogBlock block, int offset, int size);
    }

    interface EntryVisitor {
        void visit(long index, int term, byte[] entry);
    }

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    // Each entry has these four numbers, and then its bytes.
    private static final int BLOCK = 0;
    private static final int OFFSET = 4;
    private static final int SIZE = 8;
    private static final int LENGTH = 12;
    private static final int HEAD_BYTES = 16;

    /// A larger array is given up once it is nearly empty.
    private static final int USUAL_BYTES = 128 << 10;

    private static final long CLOSED = -1;

    private final int group;
    private final LogWriter writer;

    private long openInTick = CLOSED;
    private int leader;
    private long leaderRun;
    private int mostEntries;
    private int mostBytes;

    private int term;
    private long last;
    private long committed;
    private int count;
    private int unindexed;
    private byte[] bytes = ValueCodec.EMPTY;
    private int firstUnindexedAt;
    private int end;

    LogTail(int group, LogWriter writer) {
        this.group = group;
        this.writer = writer;
    }

    /// Takes the word of a row that has been checked in full, and that continues the log.
    void follow(AppendBatcher.Append row, long knownCommitted) {
        term = row.term;
        last = row.previous;
        committed = Math.max(committed, knownCommitted);
        take(row);
    }

    /// Admits the leader's next rows with no further check, while the tail stays within these bounds.
    void open(int node, long run, long tick, int entries, int sizeBytes) {
        leader = node;
        leaderRun = run;
        openInTick = tick;
        mostEntries = entries;
        mostBytes = sizeBytes;
    }

    void close() {
        openInTick = CLOSED;
    }

    /// Adds the row's entry if the tail is open to it, and says whether it did.
    boolean offer(int from, long run, long tick, AppendBatcher.Append row) {
        boolean isAdmitted = openInTick == tick && from == leader && run == leaderRun;
        boolean continuesTheLog = row.term == term && row.previous == last;
        if (!isAdmitted || !continuesTheLog || row.isHeartbeat() || !hasRoomFor(row)) {
            return false;
        }
        take(row);
        return true;
    }

    private boolean hasRoomFor(AppendBatcher.Append row) {
        return count < mostEntries && row.length <= mostBytes - end && !writer.isBacklogged();
    }

    private void take(AppendBatcher.Append row) {
        committed = Math.max(committed, row.committed);
        if (row.isHeartbeat()) {
            return;
        }
        int at = end;
        end += HEAD_BYTES + row.length;
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, end + Math.min(end, USUAL_BYTES / 4));
        }
        row.copyEntry(bytes, at + HEAD_BYTES);
        last++;
        count++;
        unindexed++;

        int block = writer.beginNumbered();
        ByteBuf out = RecordKind.beginEntry(writer.bytes(), group, last, committed);
        int offset = out.writerIndex();
        ValueCodec.writeEntry(out, term, bytes, at + HEAD_BYTES, row.length);
        INTS.set(bytes, at + BLOCK, block);
        INTS.set(bytes, at + OFFSET, offset);
        INTS.set(bytes, at + SIZE, out.writerIndex() - offset);
        INTS.set(bytes, at + LENGTH, row.length);
    }

    /// The leader has said that this member's log is committed up to here, so those entries are never replaced.
    long committed() {
        return committed;
    }

    int count() {
        return count;
    }

    int sizeBytes() {
        return end;
    }

    boolean hasUnindexed() {
        return unindexed > 0;
    }

    /// Shows each entry that has not been shown before.
    void index(LocationVisitor visitor) {
        for (; unindexed > 0; unindexed--) {
            int at = firstUnindexedAt;
            visitor.visit(
                    last - unindexed + 1, term, writer.block(intAt(at + BLOCK)), intAt(at + OFFSET), intAt(at + SIZE));
            firstUnindexedAt = after(at);
        }
    }

    /// Removes and shows the entries up to the index. All must have been indexed.
    void removeThrough(long index, EntryVisitor visitor) {
        int at = 0;
        for (; count > 0 && last - count < index; at = after(at)) {
            count--;
            visitor.visit(last - count, term, Arrays.copyOfRange(bytes, at + HEAD_BYTES, after(at)));
        }
        end -= at;
        firstUnindexedAt = end;
        if (bytes.length > USUAL_BYTES && end < bytes.length / 4) {
            bytes = Arrays.copyOfRange(bytes, at, at + end);
        } else {
            System.arraycopy(bytes, at, bytes, 0, end);
        }
    }

    /// Gives up the array if it holds nothing, so that a quiet group takes no memory here.
    void shrink() {
        if (count == 0) {
            bytes = ValueCodec.EMPTY;
        }
    }

    /// Forgets the entries, which must have been indexed, and all that the leader has said.
    void clear() {
        close();
        committed = 0;
        count = 0;
        end = 0;
        firstUnindexedAt = 0;
        shrink();
    }

    private int after(int at) {
        return at + HEAD_BYTES + intAt(at + LENGTH);
    }

    private int intAt(int at) {
        return (int) INTS.get(bytes, at);
    }
}
