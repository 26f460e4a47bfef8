package io.landfall.replication.log;

import io.landfall.replication.log.DurablePosition.Mark;
import io.landfall.replication.log.SharedLog.BlockReader;
import io.landfall.replication.log.SharedLog.Condition;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads the log once, as far as it is intact, and judges what it is worth.
///
/// A block that does not check is a torn tail only if nothing shows that it was once durable. Three things can: a
/// later segment, a later batch, and the note.
final class LogScan {
    /// @param end the position after the last intact block
    /// @param history the digest of the log up to there
    /// @param unusable the segments that lie beyond damage
    /// @param isTorn whether the last segment ends in a block that does not check
    record Result(Condition condition, long end, long history, List<Long> unusable, boolean isTorn) {}

    private final Segments segments;
    private final @Nullable Mark noted;
    private final BlockReader reader;

    private long end;
    private long history;
    private long lastBatch;
    private boolean passedNote;
    private ByteBuffer content = ByteBuffer.allocate(0);

    LogScan(Segments segments, @Nullable Mark noted, BlockReader reader) {
        this.segments = segments;
        this.noted = noted;
        this.reader = reader;
    }

    Result run() throws IOException {
        List<Long> bases = segments.find();
        boolean damaged = false;
        boolean isTorn = false;
        for (int i = 0; i < bases.size(); i++) {
            Segment segment = segments.open(bases.get(i));
            if (segment == null || (i > 0 && (segment.base() != end || segment.historyBefore() != history))) {
                return new Result(Condition.DAMAGED, end, history, bases.subList(i, bases.size()), false);
            }
            boolean last = i == bases.size() - 1;
            readBlocks(segment, last ? Long.MAX_VALUE : bases.get(i + 1));
            if (last) {
                writeLastBatchAgain(segment);
                isTorn = Segment.claimsPosition(content, (int) (end - segment.base()), end);
            }
            // A killed process may have left blocks that are readable but not yet durable.
            segment.file().sync();
            damaged = last && !passedNote && tailWasDurable(segment, isTorn);
        }
        if (noted != null && passedNote && bases.getFirst() > noted.start()) {
            // A later process began a segment and did not keep this note, so it may have trimmed the log elsewhere.
            damaged = bases.getLast() < noted.end();
            passedNote = false;
        }
        Condition condition = damaged ? Condition.DAMAGED : passedNote ? Condition.CURRENT : Condition.UNCONFIRMED;
        return new Result(condition, end, history, List.of(), isTorn);
    }

    private void readBlocks(Segment segment, long limit) throws IOException {
        int size = (int) Math.min(Math.min(segment.file().size(), limit - segment.base()), Integer.MAX_VALUE - 8);
        content = content.capacity() < size
                ? ByteBuffer.allocate(size)
                : content.clear().limit(size);
        segment.file().read(0, content);
        advance(segment.base() + Segment.HEADER_BYTES, segment.historyAtStart());
        lastBatch = end;
        while (true) {
            int at = (int) (end - segment.base());
            Segment.Block block = segment.decode(content, at, end);
            if (block == null) {
                return;
            }
            lastBatch = Math.clamp(block.batchPosition(), lastBatch, end);
            reader.read(end, Unpooled.wrappedBuffer(content.array(), at + Segment.BLOCK_HEADER_BYTES, block.length()));
            advance(end + Segment.BLOCK_HEADER_BYTES + block.length(), Segment.extend(history, block.checksum()));
        }
    }

    /// When an fsync fails, Linux keeps the pages readable and marks them clean, so no later one would write them.
    private void writeLastBatchAgain(Segment segment) throws IOException {
        if (end > lastBatch) {
            int at = (int) (lastBatch - segment.base());
            segment.file().write(at, content.slice(at, (int) (end - lastBatch)));
        }
    }

    private void advance(long newEnd, long newHistory) {
        end = newEnd;
        history = newHistory;
        passedNote |= noted != null && noted.end() == end && noted.history() == history;
    }

    private boolean tailWasDurable(Segment segment, boolean isTorn) {
        int tail = (int) (end - segment.base());
        if (noted != null && noted.end() > end && isTorn) {
            return true;
        }
        for (int at = tail + 1; at < content.limit(); at++) {
            Segment.Block later = segment.decode(content, at, segment.base() + at);
            if (later != null && later.batchPosition() > end) {
                return true;
            }
        }
        return false;
    }
}
