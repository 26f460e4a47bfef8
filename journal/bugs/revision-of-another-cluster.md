# Still open: a follower of a replaced cluster can skip changes

**Found by** the developer who mended [followers that were ahead](follower-ahead-skips.md).

**How it shows.** An empty cluster takes another's place. A follower resumes after its saved revision 1, without the cluster's ID, and never sees the new cluster's first change.

**No compatible fix exists.** Take two clusters that each have two commits, which the manual promises are numbered 1 and 2. A follower of the new one that has seen its first change sends `changes?after=1`, as the manual shows, and must be served.
A follower of the old one sends the very same bytes, perhaps from a new process. So a fix must change either the numbers or what a request has to carry. The same holds for two calls of `followChanges(c, 1)` in one client.

| Cure | What it breaks |
| --- | --- |
| Refuse a revision without `cluster` | Every program that pages or resumes with `after` alone, on every cluster |
| Start each new cluster at a revision of its own | The promise "numbered from 1 without gaps", on new clusters |

**What was tried.** The second, which is kept as [a patch](../experiments/own-revisions/own-revisions.patch). A cluster's identity records the rule, and its ID hashes to one of four million whole billions between 10^15 and 5 × 10^15, which JavaScript holds exactly.
New collections start there, by the step that a restored cluster already uses. A revision below the start, or in a later billion, is `OUT_OF_RANGE`.

It worked. Each of two clusters refused the other's follower, a check that was read from the other failed, and all three clients gave the error with no change to them.

**Why it was not taken.** It broke the project's own programs that follow the manual: the Java checker, the audit, the followers of the simulator and of the torture test, the four drivers of `tools/features`, and 18 test classes.
They count changes, expect the first to be 1, or check an unused collection against 0. Applications will have done the same. It would also make each stored revision 8 bytes, and leave clusters that were formed earlier, and one new pair in four million, as they are.

**Test.** `WrongAnswerIssuesTest` and `test_replaced_cluster.py` are expected to fail.
