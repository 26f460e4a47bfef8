package io.landfall.raft;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;

/// Defect 3: MicroRaft logs whatever its tasks throw, and carries on half-way through them. An executor that
/// implements this is handed the exception instead.
public interface FailureHandler {
    void failed(Throwable failure);

    /// The logger that MicroRaft's tasks then report to.
    static Logger asLogger(FailureHandler handler) {
        return new LegacyAbstractLogger() {
            @Override
            protected void handleNormalizedLoggingCall(
                    Level level,
                    @Nullable Marker marker,
                    String format,
                    Object @Nullable [] arguments,
                    @Nullable Throwable thrown) {
                handler.failed(thrown == null ? new IllegalStateException(format) : thrown);
            }

            @Override
            protected String getFullyQualifiedCallerName() {
                return FailureHandler.class.getName();
            }

            @Override
            public boolean isErrorEnabled() {
                return true;
            }

            @Override
            public boolean isWarnEnabled() {
                return false;
            }

            @Override
            public boolean isInfoEnabled() {
                return false;
            }

            @Override
            public boolean isDebugEnabled() {
                return false;
            }

            @Override
            public boolean isTraceEnabled() {
                return false;
            }
        };
    }
}
