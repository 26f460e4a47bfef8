# `status` did not name a node with a slow log

**How it showed.** A tester slowed the fsyncs of real nodes to between 1 and 4 s. Groups that needed them committed and moved slowly, and `status` said only "Serving".

**Cause.** Such a node warned in its own log, but its status had no field for it. Only a node that had stalled or did not keep up named itself.

**Fix.** `NodeStatus.slow_log` is set for as long as that warning holds, and `status` names the node. It still counts, because it does commit.
A first try did not judge the log while the node was stalled, so one near that limit went unnamed for 10 s after each stall.

**Tests.** `SlowLogDrainTest.theStatusNamesANodeForAsLongAsItsLogIsSlow` and `SickNodeStatusTest`. Both fail without their part of the fix.

**Cost.** One more field in the API, and in `status --json`.
