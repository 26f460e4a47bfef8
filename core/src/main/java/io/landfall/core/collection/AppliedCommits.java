package io.landfall.core.collection;

import io.landfall.core.model.Action;
import io.landfall.core.model.Change;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Steps through commits as a replica applied them, and through each one's writes, without copying or allocating.
///
/// A commit is its revision, its transaction's ID, its part's body, and the result of each `add` in that body.
final class AppliedCommits {
    final byte[] bytes;

    long revision;
    int idAt;
    int idBytes;

    int keyAt;
    int keyBytes;

    private final Decoder commits;
    private final Decoder body;
    private final Decoder sums;
    private int touchesLeft;

    /// Where a put's encoded [Value] is, or an add's sum.
    private int valueAt;

    private int valueBytes;
    private boolean isSum;

    AppliedCommits(byte[] bytes, int size) {
        this.bytes = bytes;
        commits = new Decoder(bytes, size);
        body = new Decoder(bytes, 0);
        sums = new Decoder(bytes, 0);
    }

    /// Moves to the next commit, and says whether there is one.
    boolean next() {
        if (!commits.hasMore()) {
            return false;
        }
        revision = commits.number();
        idBytes = commits.skipArray();
        idAt = commits.position() - idBytes;
        commits.enterArray(body);
        commits.enterArray(sums);
        var _ = body.signed();
        touchesLeft = body.integer();
        return true;
    }

    /// How many bytes the commits up to this one take.
    int position() {
        return commits.position();
    }

    /// Moves to the commit's next write, and says whether there is one.
    boolean nextWrite() {
        while (touchesLeft > 0) {
            touchesLeft--;
            keyBytes = body.skipArray();
            keyAt = body.position() - keyBytes;
            var _ = body.signed();
            int action = Action.skipToValue(body);
            if (action != Action.NONE) {
                isSum = action == Action.ADD;
                Decoder source = isSum ? sums : body;
                valueAt = source.position();
                if (isSum) {
                    var _ = sums.signed();
                } else {
                    Value.skip(body);
                }
                valueBytes = source.position() - valueAt;
                return true;
            }
        }
        return false;
    }

    boolean deletes() {
        return !isSum && bytes[valueAt] == Value.ABSENT;
    }

    /// Writes the [Value] that the write leaves.
    void writeValue(Encoder out) {
        (isSum ? out.number(Value.INT) : out).raw(bytes, valueAt, valueBytes);
    }

    /// Decodes the commit. None of its writes may have been stepped through.
    Change toChange() {
        List<Change.Write> writes = new ArrayList<>(touchesLeft);
        while (nextWrite()) {
            Decoder value = new Decoder(bytes, valueAt, valueAt + valueBytes);
            writes.add(
                    new Change.Write(copy(keyAt, keyBytes), isSum ? new Value.Int(value.signed()) : Value.read(value)));
        }
        return new Change(revision, copy(idAt, idBytes), writes);
    }

    private Bytes copy(int at, int length) {
        return new Bytes(Arrays.copyOfRange(bytes, at, at + length));
    }
}
