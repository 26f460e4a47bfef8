package io.landfall.server.process;

import com.google.errorprone.annotations.FormatMethod;

/// A reason not to run, in one line that tells the operator what to do.
final class StartupException extends RuntimeException {
    @FormatMethod
    StartupException(String format, Object... arguments) {
        super(String.format(format, arguments));
    }
}
