package io.landfall.core.collection;

import static java.util.concurrent.TimeUnit.SECONDS;

/// How fast a key serves the parts that wait for it, and which of them it would serve too late.
///
/// Parts go oldest first. So once a key's line is as long as their timeout, the key goes each time to a part that is
/// about to time out, and nothing commits. That lasts for as long as parts keep coming.
final class PartQueue {
    /// A line that has stood still for this long waits for a stuck holder, and may drain at once when that has gone.
    static final long PAUSE_NANOS = SECONDS.toNanos(1);

    /// A coordinator gives up a little sooner than its part would, so a part with this share of its wait left is
    /// taken to be timing out.
    private static final int LAST_SHARE = 16;

    /// One may look at last parts only.
    private static final int PASSES_IN_A_ROUND = 2;

    private long movingSinceNanos;
    private long movedNanos;

    /// Since the line began to move: the parts that it has served, and in how many passes of [LockManager].
    private long parts;

    private long passes;

    /// The last pass in which parts are refused.
    private long overrunThroughPass = -1;

    /// When the key would be free if none of the parts that this pass has seen so far were refused.
    private long forecastPass = -1;

    private long freeNanos;

    PartQueue(long nowNanos) {
        movingSinceNanos = nowNanos;
        movedNanos = nowNanos;
    }

    /// @param nowNanos the same for all the parts of one pass
    void served(long nowNanos) {
        if (!isMoving(nowNanos)) {
            movingSinceNanos = nowNanos;
            parts = 0;
            passes = 0;
        } else if (nowNanos != movingSinceNanos) {
            parts++;
            passes += nowNanos == movedNanos ? 0 : 1;
        }
        movedNanos = nowNanos;
    }

    /// Call it for each waiting part of a pass, oldest first. A forecast alone refuses nobody: some part must be
    /// timing out. That may be the youngest, since a retry keeps its age and has a new timeout, so the refusals
    /// last until a whole pass has followed. A part that would be staged too late would still use the key, so it
    /// counts.
    boolean refuses(LivePart part, long pass, long nowNanos) {
        if (forecastPass != pass) {
            forecastPass = pass;
            freeNanos = nowNanos;
        }
        if (parts == 0 || !isMoving(nowNanos)) {
            return false;
        }
        if (part.deadlineNanos - nowNanos <= (nowNanos - part.waitingSinceNanos) / LAST_SHARE) {
            overrunThroughPass = pass + PASSES_IN_A_ROUND;
        }
        long movingNanos = movedNanos - movingSinceNanos;
        long leftNanos = part.deadlineNanos - freeNanos;
        if (leftNanos > 0) {
            freeNanos += movingNanos / parts;
        }
        return pass <= overrunThroughPass && leftNanos < movingNanos / passes;
    }

    /// An old retry can arrive just as the key comes free, and be staged without waiting. The line is still there.
    boolean hasWaiters(long pass) {
        return pass - forecastPass <= PASSES_IN_A_ROUND;
    }

    boolean isMoving(long nowNanos) {
        return nowNanos - movedNanos < PAUSE_NANOS;
    }
}
