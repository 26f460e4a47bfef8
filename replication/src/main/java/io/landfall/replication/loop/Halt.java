package io.landfall.replication.loop;

import org.jspecify.annotations.Nullable;

/// Stops the node at once, when its memory or its disk can no longer be trusted. The other nodes carry on.
public final class Halt {
    public static final int EXIT_CODE = 70;

    private static final ScopedValue<Boolean> THROWING = ScopedValue.newInstance();

    /// Stands for the end of the process, within [#throwing].
    public static final class Halted extends Error {
        Halted(String reason, @Nullable Throwable cause) {
            super(reason, cause);
        }
    }

    private Halt() {}

    /// Never returns. Write `throw Halt.because(…)`, so that the compiler knows it too.
    public static Error because(String reason, @Nullable Throwable cause) {
        if (THROWING.isBound()) {
            throw cause instanceof Halted first ? first : new Halted(reason, cause);
        }
        try {
            if (cause != null) {
                cause.printStackTrace(System.err);
            }
            System.err.println("landfall: this node is stopping: " + reason);
        } finally {
            Runtime.getRuntime().halt(EXIT_CODE);
        }
        return new AssertionError(reason);
    }

    /// Runs simulated nodes: within the call and on this thread, a halt throws [Halted] instead.
    public static void throwing(Runnable simulation) {
        ScopedValue.where(THROWING, true).run(simulation);
    }
}
