package io.landfall.transact;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Finish;
import java.util.function.Consumer;

/// The cluster, as the client whose function ran may use it.
public interface Cluster {
    /// Gives exactly one answer, on any thread, by about the call's deadline.
    void call(Call call, Consumer<Answer> answered);

    /// Charges the request for more memory until it is answered, or for less if `bytes` is negative. Says whether
    /// there was room.
    default boolean tryToKeep(long bytes) {
        return true;
    }

    /// Whether the client still waits for the request's answer.
    default boolean isAwaited() {
        return true;
    }

    /// The request has let go of the rest of its finish.
    ///
    /// @param submitBytes the length of the transaction that it is about to submit, or 0
    default void keepsOnly(Finish rest, int submitBytes) {}

    /// The request begins to wait for other calls.
    default void waits() {}
}
