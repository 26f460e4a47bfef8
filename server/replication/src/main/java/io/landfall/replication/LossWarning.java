package io.landfall.replication;

/// Says that a group went on without entries that one of its members held.
public enum LossWarning {
    /// The member knew them to be committed.
    COMMITTED_ENTRIES("COMMITTED-ENTRIES-DROPPED"),
    /// An order had named the member, and they were the last in its log. Only a later entry records a commit, so they
    /// may have been confirmed, but only if other members have old disks.
    LAST_ENTRIES("LAST-ENTRIES-DROPPED");

    private final String file;

    LossWarning(String file) {
        this.file = file;
    }

    /// The name under which it is kept in the data folder, and shown.
    public String file() {
        return file;
    }
}
