package io.landfall.core.runtime;

import io.landfall.core.model.TransactionId;
import java.util.List;

/// A transaction without an outcome, as operators see it.
///
/// @param waitingFor the collections that have yet to answer its coordinator
public record OpenTransaction(
        TransactionId id, boolean atomic, long openNanos, List<Integer> collections, List<Integer> waitingFor) {}
