package io.landfall.checker;

/// What a run's faults allow the checker to expect, beyond the promises that always hold.
///
/// @param onlyCrashes nodes were killed, but never paused, cut off or stalled for as long as a default hold, so no
///     transaction with that hold may be partial
/// @param trueClocks no node's clock ran faster than the history's, so a hold lasts at least as long as it says
/// @param retention an operator set one, so IDs may expire and changes be pruned
/// @param upgrade the cluster began at an earlier version, in which a check overtakes even if its transaction is lost
/// @param fullDisks disks were short of room, so submits, declines and resolves may be refused for that
public record Conditions(
        boolean onlyCrashes, boolean trueClocks, boolean retention, boolean upgrade, boolean fullDisks) {
    public static final Conditions ONLY_CRASHES = new Conditions(true, true);
    public static final Conditions ANY_FAULTS = new Conditions(false, true);
    public static final Conditions ANY_FAULTS_AND_SKEWED_CLOCKS = new Conditions(false, false);

    public Conditions(boolean onlyCrashes, boolean trueClocks) {
        this(onlyCrashes, trueClocks, false, false, false);
    }

    public Conditions withRetention(boolean set) {
        return new Conditions(onlyCrashes, trueClocks, set, upgrade, fullDisks);
    }

    public Conditions withUpgrade(boolean made) {
        return new Conditions(onlyCrashes, trueClocks, retention, made, fullDisks);
    }

    public Conditions withFullDisks(boolean some) {
        return new Conditions(onlyCrashes, trueClocks, retention, upgrade, some);
    }
}
