# `status` and the console counted a node that was stopping, or whose state had been removed

An operator who reads "It can take 2 more failures" goes on to the next restart. Both cases broke P35 in that way.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `status` showed a node as `STOPPING`, and allowed two more failures. A stop can take seven seconds. | It counted members, and looked at their node's state only for `FENCED`. | A stopping voter still makes a majority, as it does in fact, but is one of the failures. | `HealthTest.soDoesOneThatIsStoppingThoughItsGroupsServeWithIt` |
| The console showed the same node as up, and counted it. | Only the process knew of the signal, and the survey is the node's. | The node notes its handover. The overview has a new state, `STOPPING`. | `SickNodesTest.theConsoleCountsANodeThatIsStoppingAsAFailure` |
| With `state/` removed under it, a node served and counted for 56 s. | Open files go on reading. Only a flush noticed, and that came because the lease is saved each minute. | The scrubber looks for the live files' names every 5 s. | `ScrubberTest.andIsFoundWithinSecondsThoughNothingIsFlushed` |

The first two tests failed before their fixes. The third case was measured on real processes, which then took two more failures without a loss.

**The other states.** `EMPTY`, `UNCONFIRMED`, `WAITING` and `FENCED` were already left out. A node that is being drained votes until its groups have moved, and rightly counts.

**Cost.** `status` asks again for up to 2 s while a node is stopping, as during a handover. One `stat` for each file of the store every 5 s.
