package io.landfall.client;

/**
 * A check that a {@code transact} function made with {@code expect} or {@code expectCollection}. Its revision may come
 * from a plain read in that run, or be the same in every run, as one from the application's own caller is.
 *
 * @param key empty for the whole collection
 */
record CheckByHand(String collection, String key, long revision) {
    /**
     * Proof that the check has failed. A later run that yields an equal one cannot have taken the revision from a new
     * read, because revisions never come back. Absence does, so for it the key's revision must be the same too.
     */
    record Miss(CheckByHand check, long existingRevision) {}

    Miss missedAt(long actualRevision) {
        return new Miss(this, revision == 0 ? actualRevision : 0);
    }

    void addTo(Draft checks) {
        if (key.isEmpty()) {
            checks.expectCollection(collection, revision);
        } else {
            checks.expect(collection, key, revision);
        }
    }
}
