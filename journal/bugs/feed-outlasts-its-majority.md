# A stream of partials outlasted its majority

**How it showed.** At a node that was cut off, the audit's stream of partials got a heartbeat 14.5 s into the cut, and a failure only after 29.5 s. The manual says 15.

**The cause.** A waiting page first asks each shard without waiting. If the cut came after those answers, the page reached its deadline with every shard "heard", and was sent as empty and caught up. Only the next page failed.

**The fix.** A page that reaches its deadline with no news fails. A shard that answers after the wait ends the page before then, so one silent shard still delays only its own partials.

**The test.** `CutOffFeedTest`, which fails without the fix.

**What it cost.** Nothing.

**A second reading** found that the fix failed pages of a sound cluster. A wait leaves a quarter of the deadline for the last answers. If a round trip took longer, the page failed with "no majority", where it used to be empty:
with 60 ms between nodes, at a deadline of 400 ms. Now it fails only if no shard has answered for a second (`aWaitingPageWhoseShardsKeepAnswering…`, which failed before). A stream's page waits for 5 s of its 15, so it ends as before.
By reading, nothing else was found: news always ends a page by half of its deadline, a refused resend cannot end one early because the request has no effect, and a page that fails moves no cursor.
