# Nodes that were short of CPU committed nothing in time under an overload

**How it showed.** A checker pinned five nodes to two busy cores, and offered ten times what they had carried. Four bookings committed in 30 s. [The runs](promise-check.md#an-overload-of-slow-nodes) show that `630ad18` does the same.

**The cause.** A trace of the client's window showed three things, with five nodes on a third of a core.

1. The signal falls silent just when it is needed. A call that takes 2 s is sent again, and the answer to a resend is not timed. With no samples the window takes its calls to be waiting for a key or a dead collection,
   and grows by a sixteenth every 100 ms. It reached 41,000, so every call that was offered was let in.
2. Before that, the nodes reported a delay of 250 ms for commits that took 1,800. A gateway with under 64 calls open counts as idle, and takes what it sees for its baseline.
3. The window's floor, 2,560 calls, was by itself 10 to 25 s of work.

**The fix.** Both clients have a second limit, `ThroughputCap`, which rests on neither the delay nor the floor. While most timed answers spend over a second at the cluster, only as many calls run as were served in the last 3 s.
[The manual](../docs/concepts/overload.md#2-the-clients-window) has the rules. The nodes and the wire are unchanged.

| Five nodes on a third of a core, one run each | Committed a second in the surge |
| --- | --- |
| 200 a second, then 2,000 for 35 s, before the fix | 0 from its 12th second, and under 65 for 18 s after its end |
| The same load with it, on half a core of a far busier machine | 103 to 353 throughout |

An earlier form of the fix committed 76 to 308 a second in the first row's scene.

**The tests.** In `WindowTest`, `aClusterGoesOnServingThoughItsAllowanceIsMoreWorkThanFitsInADeadline` and `thirtyClientsLetItGoOnToo` fail without the cap, and so does the first one's twin in the Node.js client.

**Three bugs in that fix,** which a tester found on real nodes.

| How it showed | Cause | Fix, and its test |
| --- | --- | --- |
| A client whose functions read through the client never committed again after an outage | The functions held every place, and their reads got none | Functions and plain calls have separate places, and the cap opens when no answer is awaited. The two tests that begin with `functionsThat` |
| A dead collection shut out scans and rare reads of sound ones, and ended streams in Node.js | The cap also closed if no answer was timed and calls were stuck, which is just how a dead collection looks | That rule is gone, a slow answer is remembered for 30 s and not 60, and streams are left out. `aDeadCollectionShutsOutNoCallWhoseAnswerIsNotTimed` |
| A client 1.4 s away, whose calls took three round trips, fell from 100 commits a second to 2 | Distance counted as slowness | The link's shortest transit is taken off. `aFarClientIsNotHeldBackThoughItsCallsTakeSeveralRoundTrips` |

**What it cost.** If commits take 1 to 2 s by themselves, as on very slow disks, and whole calls over 3 s, the cap falls to its least. A client whose last timed answer was slow, and whose calls mostly wait for a dead collection,
holds the others back for up to 30 s, unless one of them gets a fast timed answer. Both are a known issue, with tests that are expected to fail. A memory of 15 s was tried, and was too short for a cluster to work off its queue.

**What is left.** In a sudden flood few answers take between 1 and 2 s, or none. With a few, one client committed at the ceiling again after 13 s. With none, the cap never closes.
That is a known issue, and `knownIssueItRecoversFromAFloodOfWhichNoAnswerIsTimed` is expected to fail.

**What failed.** Closing the cap on stuck calls. It let a hundred clients commit again 25 s into such a flood, but caused the second bug above, which takes only an ordinary fault. A node would have to tell a client which of the two it is.
An allowance that follows what a node has served was not built, since it travels only in timed answers.
