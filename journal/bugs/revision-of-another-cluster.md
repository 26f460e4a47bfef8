# A follower of a replaced cluster skipped changes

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

## The fix

The first cure, since a loud break is better than a silent gap. A node refuses a revision above 0 that names no cluster, in one place (`ChangePositions`) that every interface passes.
A revision and an ID are two values, and it had been too easy to save only one. So each change, each page and a scan's first page now has one `cursor`, as the other two streams do.
The clients' guesses (`ChangeSource`, in three languages) are deleted, and with them [the number that two clusters share](follower-never-recovers.md).

| Choice | Why |
| --- | --- |
| The cursor is readable: `orders:41@shop.5be1` | A saved revision converts by joining three strings, with no call |
| The clients take it apart, and send `after` and `cluster` | An opaque cursor would have been written once, in the node. But a node that is not yet upgraded refuses an unknown field, and its pages have no cursor, so followers would stop during a rolling upgrade |
| It names the collection | Another collection's revision skips changes in the same way |
| The ID's `#` becomes a dot | Pasted into a URL, it would cut the cursor short |
| No cursor on each change if the request has `cluster` | It would add about 35 bytes to each change, and the clients can make it |
| Only a scan's first page has one | A copy that followed from a later page would miss changes to the earlier ones |
| The refusal is `INVALID_ARGUMENT` | Programs take `OUT_OF_RANGE` for "pruned", and would scan again at every start without anybody noticing |
| `changes(c, 0)` still works, and so does a revision with its cluster's ID | Neither can skip anything |

The other positions:

| Position | Finding |
| --- | --- |
| A cursor of the cluster's stream | Named its cluster already |
| A cursor of partials | Its first form named no cluster, and was still read. It is now refused |
| `Last-Event-ID` | Was a bare revision, which a browser sends by itself to whatever answers. It is now the cursor |
| A node's own copy (`local`) | Gets no exception |
| A dropped collection's namesake | Starts above the old revisions, so an old cursor is `OUT_OF_RANGE` |
| A restored cluster | Has a new ID |

A tester then found one cursor that a namesake took: `orders:0@…`, from before the first change. A program that took it, scanned some keys, and followed only after a drop and a new creation kept those keys in silence.
The node had read 0 as "the first change". It now does so only if there is no cursor, and the clients send a cursor of revision 0 as it is, which a node of an earlier version refuses.
Two errors also still told followers to go on from a bare revision.

**What is left.** A copy of all of a cluster's folders has the same ID. If both go on, nothing in a cursor tells them apart. And a node of an earlier version still serves a bare revision.

**Test.** `ChangeCursorsTest`, `StreamsTest.aRevisionWithoutItsCluster…`, `ConformanceTest.aFollowerResumes…`, and each client's test of a replaced cluster.

## A second look at two copies

| Option | Why not |
| --- | --- |
| A new ID at each `resume`, which a copy of all folders needs | So does a power cut, after which every follower would have to scan again. Consumers' stored places have the ID too |
| A cursor names the last `resume`, and a node checks that its own history has it, up to that revision | Each collection would have to log where each `resume` fell, and keep that for as long as its changes |
| A cursor has a hash of the ID of its change's transaction | It needs nothing stored, and is the design to try. But the three clients make cursors themselves, a scan's cursor needs the last writer, and a pruned change cannot be checked. It was not built |

`LostHistoryTest` has the case as an expected failure.
