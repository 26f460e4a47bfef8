package io.landfall.backup;

/// A store cannot be reached or used. It is no [BackupException], so that nothing passes over a chain as damaged
/// because of a wrong key or an outage.
public final class StoreException extends RuntimeException {
    public StoreException(String message) {
        super(message);
    }
}
