package io.landfall.core.runtime;

import io.landfall.core.model.LockedKey;
import org.jspecify.annotations.Nullable;

/// The atomic part that has been staged for longest, by its first key.
///
/// @param heldNanos since it was staged, or since its collection's leader was elected if that is later
public record OldestLock(LockedKey lock, long heldNanos) {
    public static @Nullable OldestLock older(@Nullable OldestLock a, @Nullable OldestLock b) {
        return a == null || (b != null && b.heldNanos > a.heldNanos) ? b : a;
    }
}
