package io.landfall.transact;

/// A request that no client of a sound call sends. The message says what to send instead.
public final class BadRun extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadRun(String message) {
        super(message, null, false, false);
    }
}
