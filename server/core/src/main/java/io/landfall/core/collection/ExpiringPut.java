package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;

import io.landfall.core.model.Action;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.OwedAdds;
import io.landfall.core.model.Part;
import io.landfall.core.model.Timer;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// A new part's put of a key that expires, by the places of its three rows among the part's lock requests. If it names
/// no adds and leaves the value as it is, it *extends* the key's expiry, and keeps the adds of that.
///
/// The leader adds the row of [OwedAdds], and not the gateway, so that a resend keeps its stored fingerprint.
record ExpiringPut(int keyAt, int timerAt, int owedAt) {
    /// Their rows of [OwedAdds] are to follow the given requests.
    static List<ExpiringPut> of(LockRequest[] requests, List<Integer> timersAt) {
        Map<Bytes, Integer> places = new HashMap<>();
        for (int i = 0; i < requests.length; i++) {
            places.put(requests[i].lock.key, i);
        }
        List<ExpiringPut> puts = new ArrayList<>(timersAt.size());
        for (int timerAt : timersAt) {
            int keyAt = requireNonNull(places.get(Timer.keyOf(requests[timerAt].lock.key)));
            puts.add(new ExpiringPut(keyAt, timerAt, requests.length + puts.size()));
        }
        return puts;
    }

    /// Without adds of its own, it only has the row loaded.
    Part.Touch touchOfOwedAdds(LockRequest[] requests) {
        long deadlineMillis = Timer.deadlineMillis(requests[timerAt].lock.key);
        Action action = timer(requests).adds().isEmpty()
                ? Action.none()
                : new Action.Put(new OwedAdds(valueHash(requests), deadlineMillis).toValue());
        return new Part.Touch(OwedAdds.row(requests[keyAt].lock.key), Part.UNCHECKED, action);
    }

    /// Call as the part is first staged, with no rival ahead. Any write of the key before its commit then overtakes it.
    void keepAddsIfExtending(LockRequest[] requests) {
        KeyState row = requests[owedAt].lock.state;
        if (requests[owedAt].touch.writes()
                || row.revision() == 0
                || row.revision() != requests[keyAt].lock.state.revision()) {
            return;
        }
        OwedAdds owed = OwedAdds.of(row.value());
        if (!timer(requests).dropsAdds() && owed.valueHash() == valueHash(requests)) {
            Timer extension = new Timer(timer(requests).ttlMillis(), List.of(), false, owed.deadlineMillis());
            requests[timerAt] = putting(extension.toValue(), requests[timerAt]);
            requests[owedAt] = putting(row.value(), requests[owedAt]);
        }
    }

    private Timer timer(LockRequest[] requests) {
        return Timer.of(requireNonNull(requests[timerAt].valuePut()));
    }

    private long valueHash(LockRequest[] requests) {
        return OwedAdds.hash(requireNonNull(requests[keyAt].valuePut()));
    }

    private static LockRequest putting(Value value, LockRequest request) {
        Part.Touch touch = new Part.Touch(request.lock.key, Part.UNCHECKED, new Action.Put(value));
        return new LockRequest(request.part, request.lock, touch, LockMode.of(touch));
    }
}
