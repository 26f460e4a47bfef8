package io.landfall.api;

import java.util.concurrent.TimeUnit;

/** What both ends of a session agree on, so that a client can tell a slow link from a silent node. */
public final class SlowTransfers {
    /**
     * Asks the node for an empty {@link Answers} now and then while a message is slow to arrive. The sender's socket
     * cannot show that, because the buffers on the way may take a whole message at once.
     */
    public static final String PROGRESS_HEADER = "landfall-progress";

    /** A message is slow once it has been arriving for this long. It is also the least time between two reports. */
    public static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private SlowTransfers() {}
}
