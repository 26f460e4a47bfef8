package io.landfall.core.collection;

import io.landfall.core.collection.DueTimers.Due;
import io.landfall.core.model.Action;
import io.landfall.core.model.ExpiryWaiver;
import io.landfall.core.model.Part;
import io.landfall.core.model.Timer;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The parts of one transaction that ends several timers of a collection.
final class LapseBatch {
    private static final int MOST_TIMERS = 256;
    private static final Action DELETE = new Action.Put(Value.absent());

    final LapseObstacles.Needs needs;
    final List<Due> timers = new ArrayList<>();
    /// Those whose keys it deletes. The others were cancelled by a later write.
    final List<Due> lapsing = new ArrayList<>();

    private final int home;
    private final Map<Integer, Map<Bytes, Part.Touch>> parts = new LinkedHashMap<>();
    private int bytes;

    LapseBatch(int home, LapseObstacles.Needs needs) {
        this.needs = needs;
        this.home = home;
    }

    /// A part has one action for each key, so adds to one key are summed, and none may meet a key that is deleted.
    boolean hasRoomFor(Due timer, boolean lapses, int fullBytes) {
        if (timers.size() == MOST_TIMERS || bytes + timer.bytes() > fullBytes) {
            return false;
        }
        return !lapses
                || (!part(home).containsKey(timer.key())
                        && timer.adds().stream().allMatch(this::canSum));
    }

    void add(Due timer, boolean lapses) {
        timers.add(timer);
        bytes += timer.bytes();
        part(home).put(timer.row(), new Part.Touch(timer.row(), timer.revision(), DELETE));
        if (lapses) {
            lapsing.add(timer);
            part(home).put(timer.key(), new Part.Touch(timer.key(), timer.revision(), DELETE));
            for (Timer.Add add : timer.adds()) {
                long sum = add.delta() + (actionOn(add) instanceof Action.Add earlier ? earlier.delta() : 0);
                Action unbounded = new Action.Add(sum, Long.MIN_VALUE, Long.MAX_VALUE);
                part(add.collection()).put(add.key(), new Part.Touch(add.key(), Part.UNCHECKED, unbounded));
            }
        }
    }

    List<Integer> collections() {
        return List.copyOf(parts.keySet());
    }

    List<byte[]> bodies() {
        List<byte[]> bodies = new ArrayList<>();
        for (Map<Bytes, Part.Touch> touches : parts.values()) {
            List<Part.Touch> waived = new ArrayList<>(touches.values());
            BitSet all = new BitSet();
            all.set(0, waived.size());
            waived.add(ExpiryWaiver.touch(all, new BitSet()));
            Encoder body = new Encoder();
            new Part(Part.UNCHECKED, waived).write(body);
            bodies.add(body.toArray());
        }
        return bodies;
    }

    private boolean canSum(Timer.Add add) {
        return switch (actionOn(add)) {
            case Action.None _ -> true;
            case Action.Put _ -> false;
            case Action.Add earlier -> (earlier.delta() + add.delta() < earlier.delta()) == (add.delta() < 0);
        };
    }

    private Action actionOn(Timer.Add add) {
        Part.Touch touch = parts.getOrDefault(add.collection(), Map.of()).get(add.key());
        return touch == null ? Action.none() : touch.action();
    }

    private Map<Bytes, Part.Touch> part(int collection) {
        return parts.computeIfAbsent(collection, _ -> new LinkedHashMap<>());
    }
}
