package io.landfall.backup;

/// What is known of a cut that can be restored.
public enum Soundness {
    VERIFIED(""),
    UNPROVEN(
            "An earlier version wrote it, so it may lack confirmed transactions if its cluster was restored from a backup,"
                    + " or started from old copies of its disks. Its files cannot show that."),
    LAGS("An earlier version wrote it, and the cut lags: transactions that were confirmed before it can be undone.");

    /// What the operator must be told.
    public final String caveat;

    Soundness(String caveat) {
        this.caveat = caveat;
    }
}
