package io.landfall.bench.verify;

import org.jspecify.annotations.Nullable;

/// Something that an answer implied about one key, just after the change with this revision.
///
/// @param key the key's hash
/// @param alternative one on the same key and revision that may hold instead
record Condition(
        long revision,
        Kind kind,
        long key,
        long low,
        long high,
        @Nullable Condition alternative) {
    enum Kind {
        WITHIN("an add was committed although it passed its bounds"),
        ABSENT("a key that existed was read as absent, or inserted"),
        /// For these two and for [#EVER_HELD], `low` is the digest.
        UNCHANGED("a read or check saw a value from before the run, which had been replaced or was never there"),
        HOLDS("a read or check saw something else than the key held"),
        /// `low` is the digest of a provisional entry.
        COMMITTED_SINCE("a check passed on a provisional value that the key did not then hold"),
        /// A refusal is right if its reason held at this revision or at any later one.
        EVER_OUTSIDE("a booking was refused as out of bounds, but never was"),
        EVER_PRESENT("a booking was refused because its key existed, but it never did"),
        /// A part with checks alone lands at no revision, so only its earliest moment is known.
        EVER_HELD("a check passed, although the key never held what was read once the booking had been submitted");

        final String violation;

        Kind(String violation) {
            this.violation = violation;
        }
    }

    boolean mayHoldLater() {
        return kind == Kind.EVER_OUTSIDE || kind == Kind.EVER_PRESENT || kind == Kind.EVER_HELD;
    }

    boolean holds(Stored stored) {
        if (alternative != null && alternative.holds(stored)) {
            return true;
        }
        return switch (kind) {
            case WITHIN -> isWithin(stored);
            case ABSENT -> !stored.exists();
            case UNCHANGED, HOLDS, EVER_HELD -> stored.digest() == low;
            case COMMITTED_SINCE -> stored.isWriteOf(low);
            case EVER_OUTSIDE -> !isWithin(stored);
            case EVER_PRESENT -> stored.exists();
        };
    }

    private boolean isWithin(Stored stored) {
        return stored.isCounter() && stored.asCounter() >= low && stored.asCounter() <= high;
    }
}
