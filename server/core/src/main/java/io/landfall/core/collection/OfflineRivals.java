package io.landfall.core.collection;

import io.landfall.core.model.Action;
import io.landfall.core.model.KeyRange;
import io.landfall.core.model.Part;
import io.landfall.core.model.RangeUse;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/// The open parts of an exported collection that are to land. It tells which revoked parts they would overtake, by the
/// rules of [RevokedParts].
public final class OfflineRivals {
    private final Map<Bytes, Long> counters;
    private final Map<Bytes, LockMode> modes = new HashMap<>();
    private final Map<Bytes, Escrow> adds = new HashMap<>();
    private final Set<Bytes> bounded = new HashSet<>();
    private final NavigableSet<Bytes> written = new TreeSet<>();
    /// Those that the parts check or delete.
    private final Set<KeyRange> ranges = new HashSet<>();
    private boolean checksCollection;
    private boolean writes;

    /// @param counters the values before any open part. A bounded add to any other key has no room beside a rival
    public OfflineRivals(Map<Bytes, Long> counters) {
        this.counters = counters;
    }

    public void add(Part part) {
        checksCollection |= part.revision() != Part.UNCHECKED;
        for (Part.Touch touch : part.touches()) {
            writes |= QuietRun.isEndedBy(touch);
            if (touch.writes()) {
                written.add(touch.key());
            } else if (RangeUse.isKey(touch.key())) {
                ranges.add(RangeUse.of(touch.key()).range());
            }
            modes.merge(touch.key(), modeOf(touch), LockMode::and);
            if (touch.action() instanceof Action.Add add) {
                adds.computeIfAbsent(touch.key(), _ -> new Escrow()).reserve(add);
                if (hasBounds(add)) {
                    bounded.add(touch.key());
                }
            }
        }
    }

    public boolean overtake(Part revoked) {
        return (writes && revoked.revision() != Part.UNCHECKED)
                || revoked.touches().stream().anyMatch(this::conflicts);
    }

    private boolean conflicts(Part.Touch touch) {
        if (checksCollection && QuietRun.isEndedBy(touch)) {
            return true;
        }
        return meetsInARange(touch)
                || (modes.get(touch.key()) instanceof LockMode taken
                        && !(taken.sharesWith(modeOf(touch)) && hasRoom(touch)));
    }

    /// As in [RangeLocks], a range conflicts with a write of any key inside, present or absent.
    private boolean meetsInARange(Part.Touch touch) {
        if (!RangeUse.isKey(touch.key())) {
            return touch.writes() && ranges.stream().anyMatch(range -> range.contains(touch.key()));
        }
        KeyRange range = RangeUse.of(touch.key()).range();
        return written.ceiling(range.start()) instanceof Bytes first && range.contains(first);
    }

    private static LockMode modeOf(Part.Touch touch) {
        return RangeUse.isKey(touch.key()) && RangeUse.of(touch.key()).deletes()
                ? LockMode.EXCLUSIVE
                : LockMode.of(touch);
    }

    private boolean hasRoom(Part.Touch touch) {
        if (!(touch.action() instanceof Action.Add add && adds.get(touch.key()) instanceof Escrow others)) {
            return true;
        }
        return counters.get(touch.key()) instanceof Long value
                ? others.fits(new Value.Int(value), add)
                : !bounded.contains(touch.key()) && !hasBounds(add);
    }

    private static boolean hasBounds(Action.Add add) {
        return add.min() != Long.MIN_VALUE || add.max() != Long.MAX_VALUE;
    }
}
