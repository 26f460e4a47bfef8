package io.landfall.server.calls;

import static io.landfall.server.calls.ProtoReader.FIELD;
import static io.landfall.server.calls.ProtoReader.SIZED;

import io.landfall.api.Replaced;
import io.landfall.server.calls.GivenPart.Touch;
import io.landfall.server.common.ApiException;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Folds the actions that a transaction has replaced into the one that stands, for one key. No client judges them.
///
/// Invariant: the folded action is valid only if each of them would have been, one after another. Where one action
/// cannot say that, the transaction is refused. They are folded as they are read, so many take no more memory than one.
final class ReplacedActions {
    private static final BigInteger LEAST = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger MOST = BigInteger.valueOf(Long.MAX_VALUE);

    private final String collection;
    private String key = "";
    private @Nullable Long read;
    private @Nullable Touch last;

    /// The bounds of the adds so far, as bounds of the stored integer. Null if none of them has one.
    private @Nullable BigInteger lowest;

    private @Nullable BigInteger highest;

    /// Whether the actions so far may still be about the stored expiry, and not about one of their own.
    private boolean meetsStoredExpiry = true;

    private boolean cancelsStoredExpiry;
    private boolean hasEndedStoredExpiry;
    private String conflict = "";

    ReplacedActions(String collection, ProtoReader fields) throws IOException {
        this.collection = collection;
        int outer = fields.enter();
        for (int tag; (tag = fields.in.readTag()) != 0; ) {
            switch (tag) {
                case Replaced.KEY_FIELD_NUMBER << FIELD | SIZED ->
                    key = fields.text().toText();
                case Replaced.ACTIONS_FIELD_NUMBER << FIELD | SIZED -> follow(GivenPart.readAction(fields));
                case Replaced.READ_FIELD_NUMBER << FIELD -> read = fields.in.readSInt64();
                default -> throw ProtoReader.unknown(tag, Replaced.getDescriptor());
            }
        }
        fields.leave(outer);
    }

    String key() {
        return key;
    }

    /// Call once. Throws an [ApiException].
    void foldInto(Touch standing) {
        follow(standing);
        if (!standing.isAdd() && !isKnownToBeWithinBounds()) {
            conflict = "a write would replace an add to it, and no read has shown that its bounds hold";
        }
        if (!conflict.isEmpty()) {
            throw ApiException.conflictingWrites(
                    "the writes of '" + key + "' in '" + collection + "' conflict: " + conflict);
        }
        standing.cancelsExpiry = cancelsStoredExpiry;
        standing.extendsNothing = hasEndedStoredExpiry && !addsOf(standing).isEmpty();
        if (standing.isAdd()) {
            bound(standing);
        }
    }

    private void follow(Touch next) {
        Set<?> owed = last == null ? Set.of() : addsOf(last);
        if (next.kind == 0) {
            conflict = "an action must be a put, a delete or an add";
        } else if (next.min > next.max) {
            conflict = "an add has a min above its max; swap or drop one";
        } else if (next.isAdd() && last != null && !last.isAdd()) {
            conflict = "an add follows a put or a delete; make them one action";
        } else if (!owed.isEmpty() && !owed.equals(addsOf(next)) && !next.cancelsExpiry) {
            conflict = "it is put with adds on expiry, as a reservation is, and a later write would cancel those;"
                    + " confirm or release it, or cancel its expiry after that write";
        }
        // A first put with adds may only extend the stored expiry. After any other write, its expiry is a new one.
        cancelsStoredExpiry |= meetsStoredExpiry && next.cancelsExpiry;
        meetsStoredExpiry &= !hasEndedStoredExpiry || addsOf(next).isEmpty();
        hasEndedStoredExpiry |= addsOf(next).isEmpty();
        if (next.min != Long.MIN_VALUE) {
            BigInteger least = BigInteger.valueOf(next.min).subtract(BigInteger.valueOf(next.number));
            lowest = lowest == null ? least : lowest.max(least);
        }
        if (next.max != Long.MAX_VALUE) {
            BigInteger most = BigInteger.valueOf(next.max).subtract(BigInteger.valueOf(next.number));
            highest = highest == null ? most : highest.min(most);
        }
        last = next;
    }

    /// An add that a put or a delete replaces is never made, so only the check of a read can stand in for its bounds.
    private boolean isKnownToBeWithinBounds() {
        if (read == null) {
            return lowest == null && highest == null;
        }
        BigInteger stored = BigInteger.valueOf(read);
        return (lowest == null || lowest.compareTo(stored) <= 0) && (highest == null || stored.compareTo(highest) <= 0);
    }

    /// If no integer passes them all, the min is above the max, and the add is lost like any other out of its bounds.
    private void bound(Touch add) {
        BigInteger delta = BigInteger.valueOf(add.number);
        BigInteger min = lowest == null ? LEAST : lowest.add(delta).max(LEAST);
        BigInteger max = highest == null ? MOST : highest.add(delta).min(MOST);
        boolean isPossible = min.compareTo(max) <= 0;
        add.min = isPossible ? min.longValueExact() : 1;
        add.max = isPossible ? max.longValueExact() : 0;
    }

    private Set<?> addsOf(Touch action) {
        return action.timer == null ? Set.of() : action.timer.adds(collection);
    }
}
