package io.landfall.server.calls;

import io.grpc.Status;
import io.landfall.api.ChangeCursor;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.server.common.ApiException;

/// Takes and gives out places in a collection's changes. Each names its cluster, because two clusters give out the
/// same revisions, and the requests of their followers would otherwise be the same bytes.
///
/// @param cluster this cluster's ID
record ChangePositions(String cluster) {
    /// The revision after which the request starts, once that is known to be one of this cluster's.
    long after(ChangesRequest request) {
        if (!request.getCluster().isEmpty()) {
            requireOwn(request.getCluster());
        }
        if (!request.getCursor().isEmpty()) {
            return ofCursor(request);
        }
        if (request.getAfter() > 0 && request.getCluster().isEmpty()) {
            throw ApiException.invalid(("a revision alone does not say which cluster it is from, and another's would"
                            + " skip changes; save each change's cursor, and give that instead. If you know that"
                            + " revision %d is this cluster's, its cursor is %s")
                    .formatted(request.getAfter(), cursor(request.getCollection(), request.getAfter())));
        }
        return request.getAfter();
    }

    /// @param asked has the revision in `after`, even if it came as a cursor
    ChangesResponse mark(ChangesResponse page, ChangesRequest asked) {
        ChangesResponse.Builder marked = page.toBuilder().setCluster(cluster);
        if (!asked.hasCluster()) {
            marked.getChangesBuilderList()
                    .forEach(change -> change.setCursor(cursor(asked.getCollection(), change.getRevision())));
        }
        long reached = page.getChangesCount() == 0
                ? asked.getAfter()
                : page.getChangesList().getLast().getRevision();
        return marked.setCursor(cursor(asked.getCollection(), reached)).build();
    }

    String cursor(String collection, long revision) {
        return new ChangeCursor(collection, revision, cluster).toString();
    }

    private long ofCursor(ChangesRequest request) {
        if (request.getAfter() != 0) {
            throw ApiException.invalid("give either a cursor or \"after\", not both");
        }
        ChangeCursor cursor;
        try {
            cursor = ChangeCursor.parse(request.getCursor(), request.getCollection());
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
        requireOwn(cursor.cluster());
        return cursor.revision();
    }

    private void requireOwn(String named) {
        if (!named.equals(cluster)) {
            throw new ApiException(
                    Status.Code.OUT_OF_RANGE,
                    "that position is from another cluster, or from before a restore; take the collection's current cursor, scan it, and go on from that cursor");
        }
    }
}
