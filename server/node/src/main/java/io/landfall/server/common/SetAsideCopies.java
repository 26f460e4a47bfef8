package io.landfall.server.common;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/// What a node keeps beside its log and its store, and only the operator may delete.
public interface SetAsideCopies {
    /// The paths of those that may hold rows or entries of these groups. It fails if the disk does not say.
    CompletableFuture<List<String>> of(List<Integer> groups);
}
