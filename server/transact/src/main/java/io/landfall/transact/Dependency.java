package io.landfall.transact;

import io.landfall.api.Outcome;
import io.landfall.api.Reason;

/// A revision that a run depends on.
///
/// @param key empty for the whole collection
record Dependency(String collection, String key, long revision) {
    boolean isAbsence() {
        return revision == 0 && !key.isEmpty();
    }

    boolean isBehind(Outcome loss) {
        return loss.getPartsList().stream()
                .anyMatch(part -> (part.getReason() == Reason.STALE || part.getReason() == Reason.EXISTS)
                        && !part.getInRange()
                        && part.getCollection().equals(collection)
                        && part.getKey().equals(key));
    }

    /// Proof that it has failed. A later run that yields the same cannot have taken the revision from a new
    /// read, because revisions never come back. Absence does, so for it the key's revision must be the same too.
    long missedAt(long actualRevision) {
        return Texts.digest(this + " missed " + (revision == 0 ? actualRevision : 0))
                .getLong();
    }
}
