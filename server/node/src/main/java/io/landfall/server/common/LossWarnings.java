package io.landfall.server.common;

import io.landfall.replication.LossWarning;
import java.util.List;

/// A node's warnings of lost writes. Each outlives restarts, until an operator clears it. Any thread may call.
public interface LossWarnings {
    /// Returns once the warning is durable.
    void raise(LossWarning warning);

    List<LossWarning> raised();
}
