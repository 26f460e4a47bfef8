package io.landfall.raft;

import org.slf4j.Logger;

/// Defect 3: MicroRaft logs whatever its tasks throw, and carries on half-way through them. An executor that
/// implements this is handed the exception instead.
public interface FailureHandler {
    void failed(Throwable failure);

    /// The logger that MicroRaft's tasks then report to.
    static Logger asLogger(FailureHandler handler) {
        return new ErrorLogger(
                (format, thrown) -> handler.failed(thrown == null ? new IllegalStateException(format) : thrown));
    }
}
