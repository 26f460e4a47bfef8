package io.landfall.raft;

import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;

/// A logger that hands on each error, and discards everything else.
public final class ErrorLogger extends LegacyAbstractLogger {
    public interface Listener {
        void logged(String format, @Nullable Throwable thrown);
    }

    private final transient Listener listener;

    public ErrorLogger(Listener listener) {
        this.listener = listener;
    }

    @Override
    protected void handleNormalizedLoggingCall(
            Level level,
            @Nullable Marker marker,
            String format,
            Object @Nullable [] arguments,
            @Nullable Throwable thrown) {
        listener.logged(format, thrown);
    }

    @Override
    protected String getFullyQualifiedCallerName() {
        return ErrorLogger.class.getName();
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
}
