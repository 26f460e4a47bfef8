package io.landfall.undo;

import io.landfall.api.Before;
import java.util.Map;
import java.util.Set;

/// Finds values that the cluster's changes no longer have.
public interface OldValues {
    OldValues NONE = _ -> Map.of();

    /// A write that replaced a value.
    record Replacement(Key key, long revision, String transaction) {}

    /// Leaves out those that it does not know for certain, and any value that had an expiry.
    Map<Replacement, Before> find(Set<Replacement> wanted);
}
