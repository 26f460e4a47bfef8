package io.landfall.backup;

import java.time.Instant;

/// A cut that a backup holds, and when it was taken.
public record RestorePoint(long cut, long millis) {
    static final RestorePoint NONE = new RestorePoint(0, 0);

    public Instant time() {
        return Instant.ofEpochMilli(millis);
    }

    @Override
    public String toString() {
        return "cut " + cut + " (" + time() + ")";
    }
}
