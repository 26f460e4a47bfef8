package io.landfall.core.collection;

import io.landfall.core.model.Part;
import io.landfall.core.model.Timer;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import org.jspecify.annotations.Nullable;

/// A collection's latest run of revisions at which every key that a client can see was the same. Each but the
/// first only removed cancelled expiries. So a check of the whole collection means the same at any of them.
///
/// A collection has one from the moment that its log says so, and then under every leader, whatever that one's
/// catalog knows of the cluster's version. Until then such a removal is a write like any other.
record QuietRun(long first, long last) {
    static final QuietRun EMPTY = new QuietRun(0, 0);

    private static final Bytes ROW = Bytes.of("quiet run");

    /// Whether it writes a key that a client can see. A part that writes only timers' rows removes cancelled
    /// expiries.
    static boolean isEndedBy(Part.Touch touch) {
        return touch.writes() && !Timer.isRow(touch.key());
    }

    /// The run once a quiet part has committed at that revision.
    QuietRun after(long revision) {
        return new QuietRun(last == revision - 1 ? first : revision - 1, revision);
    }

    boolean covers(long checked, long present) {
        return last == present && first <= checked && checked <= last;
    }

    Encoder write(Encoder out) {
        return out.number(first).number(last);
    }

    static QuietRun read(Decoder in) {
        return new QuietRun(in.number(), in.number());
    }

    static @Nullable QuietRun load(GroupRows.View saved) {
        return saved.get(GroupRows.Table.STATE, ROW.array()) instanceof byte[] row ? read(new Decoder(row)) : null;
    }

    void save(GroupRows.Writer rows) {
        rows.put(GroupRows.Table.STATE, ROW.array(), write(new Encoder()));
    }
}
