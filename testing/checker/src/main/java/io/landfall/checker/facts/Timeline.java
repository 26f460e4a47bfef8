package io.landfall.checker.facts;

import io.landfall.checker.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What the history proves about one collection's revision at any moment.
public final class Timeline {
    /// An operation, and a revision that it tells about.
    public record Sighting(Operation by, long revision) {}

    /// By end time. Each is higher than all before it.
    private final List<Sighting> floors = new ArrayList<>();
    /// By start time, latest first. Each is lower than all before it.
    private final List<Sighting> ceilings = new ArrayList<>();

    /// @param reached the revision had been reached when the operation ended
    /// @param notPassed the revision had not been passed when the operation started
    Timeline(List<Sighting> reached, List<Sighting> notPassed) {
        reached.sort(Comparator.comparingLong(sighting -> sighting.by().endNanos()));
        for (Sighting sighting : reached) {
            if (floors.isEmpty() || sighting.revision() > floors.getLast().revision()) {
                floors.add(sighting);
            }
        }
        notPassed.sort(Comparator.comparingLong(sighting -> sighting.by().startNanos()));
        for (Sighting sighting : notPassed.reversed()) {
            if (ceilings.isEmpty() || sighting.revision() < ceilings.getLast().revision()) {
                ceilings.add(sighting);
            }
        }
    }

    /// The highest revision that anyone had been told of before this moment.
    public @Nullable Sighting highestBefore(long nanos) {
        int count = Search.countWhile(floors.size(), i -> floors.get(i).by().endNanos() < nanos);
        return count == 0 ? null : floors.get(count - 1);
    }

    /// When anyone was first told that this revision had been reached.
    public long reachedNanos(long revision) {
        int below = Search.countWhile(floors.size(), i -> floors.get(i).revision() < revision);
        return below == floors.size() ? Long.MAX_VALUE : floors.get(below).by().endNanos();
    }

    public long atLeast(long nanos) {
        Sighting highest = highestBefore(nanos);
        return highest == null ? 0 : highest.revision();
    }

    public long atMost(long nanos) {
        int count = Search.countWhile(ceilings.size(), i -> ceilings.get(i).by().startNanos() > nanos);
        return count == 0 ? Long.MAX_VALUE : ceilings.get(count - 1).revision();
    }
}
