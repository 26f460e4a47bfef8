# Setting a clock back stalled that node's store

**How it showed.** A node's wall clock was set back by an hour during a flush. It finished no flush for that hour, and a collection that it led stopped.

**The cause.** RocksDB's rate limiter sleeps until a time on the wall clock.

**The fix.** The limiter decides by the monotonic clock whether a refill is due, so any new request wakes the sleeper. `LimiterWaker` sees the step within a quarter of a second, and makes
such a request by writing a tiny table in memory. For that second the rate is raised, so that one refill serves all who wait. Should that ever fail, the node is [stalled](stalled-store.md), and gives up its groups.

**Attempts that failed.** The Java binding's `RateLimiter.request` wakes nothing. Removing the limiter cures it, but doubles p99.

**The test.** `WallClockTest` sets a real process's clock back while its flush sleeps. Without the fix that flush never ends.

**The cost.** Nothing while the clock is sound. For a second after a step, background writes may go 16 times as fast.

**A second reading.** By reading, and `WallClockTest` passed on a busy machine. Nothing was found. A step of under 100 ms wakes nobody, and delays a flush only by as much.
