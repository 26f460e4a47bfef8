package io.landfall.undo;

import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Outcome;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.api.Transaction;
import java.time.Duration;
import java.util.Optional;

/// The cluster, as an undo calls it. Each call blocks, and throws if it has no answer in time. It throws a [Refusal] if
/// it is refused for good, as for a collection that was dropped or changes that are no longer kept.
public interface ClusterCalls {
    /// The outcome of the ID, with its name's fate. If only other attempts are known, it has just the fate.
    Optional<Outcome> lookUp(String id);

    ReadResponse read(ReadRequest request);

    ChangesResponse changes(ChangesRequest request);

    String clusterId();

    /// May be pending.
    Outcome submit(Transaction transaction);

    void sleep(Duration time);

    long nanoTime();
}
