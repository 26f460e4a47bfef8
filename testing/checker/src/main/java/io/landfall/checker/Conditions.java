package io.landfall.checker;

/// What a run's faults allow the checker to expect, beyond the promises that always hold.
///
/// @param onlyCrashes nodes were killed, but never paused, cut off or stalled for as long as a default hold, so no
///     transaction with that hold may be partial
/// @param trueClocks no node's clock ran faster than the history's, so a hold lasts at least as long as it says
/// @param retention an operator set one, so IDs may expire and changes be pruned
/// @param firstVersion the cluster version that it began at, since an early one keeps some wrong answers
/// @param fullDisks disks were short of room, so submits, declines and resolves may be refused for that
public record Conditions(
        boolean onlyCrashes, boolean trueClocks, boolean retention, int firstVersion, boolean fullDisks) {
    static final int NEWEST = Integer.MAX_VALUE;

    public static final Conditions ONLY_CRASHES = new Conditions(true, true);
    public static final Conditions ANY_FAULTS = new Conditions(false, true);
    public static final Conditions ANY_FAULTS_AND_SKEWED_CLOCKS = new Conditions(false, false);

    public Conditions(boolean onlyCrashes, boolean trueClocks) {
        this(onlyCrashes, trueClocks, false, NEWEST, false);
    }

    public Conditions withRetention(boolean set) {
        return new Conditions(onlyCrashes, trueClocks, set, firstVersion, fullDisks);
    }

    public Conditions withFirstVersion(int version) {
        return new Conditions(onlyCrashes, trueClocks, retention, version, fullDisks);
    }

    public Conditions withFullDisks(boolean some) {
        return new Conditions(onlyCrashes, trueClocks, retention, firstVersion, some);
    }

    /// A check overtakes a revoked part even if its own transaction is lost.
    public boolean lostRivalsOvertake() {
        return firstVersion < 14;
    }

    /// A loss may expire before a collection in which one of its checks committed has heard of it.
    public boolean lossesExpireUntold() {
        return retention && firstVersion < 15;
    }

    /// A late copy of a give-up can decline a name after its call has ended.
    public boolean declinesComeLate() {
        return firstVersion < 16;
    }
}
