package io.landfall.core.model;

import java.util.List;

/// Why something did not land. The API's enum of the same name explains each.
public enum Reason {
    NONE,
    STALE,
    EXISTS,
    OUT_OF_BOUNDS,
    NOT_AN_INTEGER,
    OVERFLOW,
    BUSY,
    OVERTAKEN,
    TIMED_OUT,
    INTERRUPTED,
    RESOLVED,
    OTHER_ATTEMPT,
    NO_ACTIONS,
    PARTIAL_CLOSED,
    DECLINED,
    /// Only for a part. The API calls it `BUSY`, and marks the part as `saturated`.
    SATURATED;

    static final List<Reason> ALL = List.of(values());

    /// Whether an add met a value that it cannot apply to. Clients take that for the end of their request.
    public boolean isFailedAdd() {
        return this == OUT_OF_BOUNDS || this == NOT_AN_INTEGER || this == OVERFLOW;
    }
}
