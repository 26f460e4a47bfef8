package io.landfall.core.collection;

import io.landfall.core.model.Value;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Encoder;

/// What a leader logs about each write of a commit, so that replicas can apply it without looking the key up: an add's
/// sum, and what [HistoryRows] must do for a put.
///
/// The notes start with a byte of flags. The note of a put is followed by one for [PriorValues], unless it is
/// [#FIRST_VALUE].
final class WriteMetadata {
    /// The note of a put is one of these, or else one more than the revision of the value that it displaces.
    static final long ORDINARY = 0;

    static final long FIRST_VALUE = 1;

    /// Whether any put displaces a value, which spares most commits one pass.
    static final int DISPLACES = 1;

    /// Formats up to 8 lack this flag.
    static final int HAS_PRIOR_VALUES = 2;

    /// No key had an expiry, as far as the leader could see. Of a long value it has loaded only the head, so whoever
    /// looks that value up must look for its expiry too.
    static final int ENDS_NO_EXPIRY = 4;

    /// It deletes a key, and each range that is deleted after it will leave a mark.
    static final int MARKS_FOLLOW = 8;

    /// Leaving a shorter value out of the history would not be worth a lookup to each reader of it.
    private static final int LEAST_LEFT_OUT_BYTES = 48;

    private final Encoder notes = new Encoder(24);

    private final boolean marksRanges;

    WriteMetadata(int clusterVersion) {
        marksRanges = clusterVersion >= ClusterVersion.RANGE_MARKS;
        notes.number(HAS_PRIOR_VALUES | (clusterVersion >= ClusterVersion.UNDO ? ENDS_NO_EXPIRY : 0));
    }

    static boolean mayBeLeftOut(Value value) {
        return value.size() >= LEAST_LEFT_OUT_BYTES;
    }

    /// Call before the slot takes the value.
    void put(KeyLock lock, Value value) {
        noteExpiryOf(lock);
        if (marksRanges && value instanceof Value.Absent) {
            notes.buffer()[0] |= MARKS_FOLLOW;
        }
        boolean isFirst = lock.state.revision() == 0 && mayBeLeftOut(value);
        if (lock.holdsOnlyCopy) {
            notes.number(lock.state.revision() + 1).buffer()[0] |= DISPLACES;
        } else {
            notes.number(isFirst ? FIRST_VALUE : ORDINARY);
        }
        if (!isFirst) {
            PriorValues.note(lock.state, notes);
        }
        lock.holdsOnlyCopy = isFirst;
    }

    /// An integer is never left out, and no add follows any other value. So an add displaces nothing.
    void add(KeyLock lock, long sum) {
        noteExpiryOf(lock);
        notes.signed(sum);
    }

    private void noteExpiryOf(KeyLock lock) {
        if (lock.state.expiry() != null || !lock.addsOnExpiry.isEmpty()) {
            notes.buffer()[0] &= ~ENDS_NO_EXPIRY;
        }
    }

    void write(Encoder decision) {
        decision.number(notes.size()).raw(notes.buffer(), 0, notes.size());
    }
}
