# `retention` said "for ever" while the cluster pruned

**How it showed.** A tester cut off node 0, and set a retention of 5 s through node 1. The command, given all five, printed "kept for ever" and exited with 0.

**Cause.** It showed the cached catalog of the first node that answered.

**Fix.** It shows the latest catalog among all that answer, and is an error if the directory has no leader among them. By the tester's reading, `retention`, `drain` and `replace` also sent
[an undated order](late-orders.md) if a round of statuses got no answer. They now send none.

**Test.** `RetentionTest.theCommandDoesNotShowWhatANodeThatIsCutOffRemembers`. `DatedOrdersTest` has the undated order of each command, and each fails without the fix.
