package io.landfall.server.calls;

import io.grpc.Status;
import io.landfall.core.directory.Catalog;
import io.landfall.server.common.ApiException;
import java.util.Optional;

/// Refuses the work that needs every ledger shard once one has been given up, since it would wait for ever.
final class EveryShard {
    private EveryShard() {}

    /// @param work such as "cut can be taken"
    static Optional<ApiException> refusal(Catalog known, String work) {
        return known.givenUp().stream()
                .filter(group -> !known.isCollection(group))
                .findFirst()
                .map(shard -> new ApiException(
                        Status.Code.FAILED_PRECONDITION,
                        "no " + work + " any more, since " + known.nameOf(shard)
                                + " has been given up; move to a new cluster with `landfall export` and"
                                + " `landfall import`, or from your last backup"));
    }

    static Optional<ApiException> refusalOfCuts(Catalog known) {
        return refusal(known, "cut can be taken");
    }
}
