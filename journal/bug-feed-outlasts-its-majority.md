# A stream of partials outlasted its majority

**How it showed.** At a node that was cut off, the audit's stream of partials got a heartbeat 14.5 s into the cut, and a failure only after 29.5 s. The manual says 15.

**The cause.** A waiting page first asks each shard without waiting. If the cut came after those answers, the page reached its deadline with every shard "heard", and was sent as empty and caught up. Only the next page failed.

**The fix.** A page that reaches its deadline with no news fails. A shard that answers after the wait ends the page before then, so one silent shard still delays only its own partials.

**The test.** `CutOffFeedTest`, which fails without the fix.

**What it cost.** Nothing. Nobody else has yet tried to break this fix.
