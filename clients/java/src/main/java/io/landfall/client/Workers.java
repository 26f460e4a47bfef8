package io.landfall.client;

import io.grpc.Status;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the loops of {@code repairs} and {@code consume} share. */
final class Workers {
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");
    private static final long PAUSE_MICROS = 100_000;

    private Workers() {}

    /** Repeats the step through any silence or overload. */
    static void untilClosed(Landfall landfall, Runnable step) {
        while (!landfall.isClosed()) {
            try {
                step.run();
            } catch (LandfallException e) {
                if (!e.isPassing()) {
                    throw e;
                }
                pause(landfall, PAUSE_MICROS);
            }
        }
    }

    /** Ends early if the client is closed, and throws {@code CANCELLED} if the thread is interrupted. */
    static void pause(Landfall landfall, long micros) {
        try {
            for (long left = micros; left > 0 && !landfall.isClosed(); left -= PAUSE_MICROS) {
                TimeUnit.MICROSECONDS.sleep(Math.min(left, PAUSE_MICROS));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new LandfallException(Status.Code.CANCELLED, "Interrupted.");
        }
    }

    /** The text may quote keys and values, so it is kept to one line. */
    static void warn(String text, @Nullable Throwable cause) {
        String line = CONTROL.matcher(text)
                .replaceAll(found -> Matcher.quoteReplacement(
                        String.format("\\u%04x", (int) found.group().charAt(0))));
        StackTraceElement[] stack = cause == null ? new StackTraceElement[0] : cause.getStackTrace();
        System.getLogger(Landfall.class.getName())
                .log(System.Logger.Level.WARNING, stack.length == 0 ? line : line + " (at " + stack[0] + ")");
    }
}
