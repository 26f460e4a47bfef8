package io.landfall.replication.health;

/// What a node says of its own disk. Only a comparison with its peers shows whether that is the disk or the load.
///
/// @param isStalled whether some work has not ended for seconds, now or a moment ago
/// @param logMillis how long the log's oldest work has lately been under way, on average
/// @param storeMillis the same for the store, or for the log if that is worse, over several seconds
/// @param isStoreSlow whether it has long been backlogged, or busy with long tasks
public record DiskHealth(boolean isStalled, float logMillis, float storeMillis, boolean isStoreSlow) {
    static final DiskHealth IDLE = new DiskHealth(false, 0, 0, false);
}
