package io.landfall.server.calls;

import io.grpc.Status;
import io.landfall.api.Failure;
import io.landfall.api.LockedKey;
import io.landfall.api.Outcome;
import io.landfall.core.directory.Catalog;
import io.landfall.server.common.ApiException;

/// What a caller is told when an atomic transaction has kept it from a key.
public final class LockAdvice {
    private static final String SEPARATOR = ". The ";

    private LockAdvice() {}

    public static LockedKey describe(io.landfall.core.model.LockedKey lock, Catalog catalog) {
        return LockedKey.newBuilder()
                .setCollection(nameOf(lock.collection(), catalog))
                .setKeyBytes(ResponseMapper.wrap(lock.key()))
                .setTransaction(lock.holder().toString())
                .setGroup(nameOf(lock.awaitedGroup(), catalog))
                .build();
    }

    public static Failure failure(LockedKey lock) {
        String message = "the " + story(lock) + "; send the same request again, and check `landfall status`";
        return new ApiException(Status.Code.UNAVAILABLE, message)
                .toFailure().toBuilder().setLocked(lock).build();
    }

    /// Adds the lock to an outcome, in place of any that it has.
    public static Outcome with(Outcome outcome, LockedKey lock) {
        String message = outcome.getMessage().replace(SEPARATOR + story(outcome.getLocked()), "");
        return outcome.toBuilder()
                .setLocked(lock)
                .setMessage(message + SEPARATOR + story(lock))
                .build();
    }

    private static String story(LockedKey lock) {
        return (lock.getKey().isEmpty() ? "collection '" : "key '" + lock.getKey() + "' of '") + lock.getCollection()
                + "' is locked by "
                + (lock.getTransaction().isEmpty()
                        ? "an atomic transaction"
                        : "the atomic transaction '" + lock.getTransaction() + "'")
                + ", which waits for " + (lock.getGroup().isEmpty() ? "another group" : "'" + lock.getGroup() + "'");
    }

    /// The answer is due, so it does not wait for a newer catalog.
    private static String nameOf(int group, Catalog catalog) {
        return catalog.group(group) instanceof Catalog.Group known ? known.name() : "group " + group;
    }
}
