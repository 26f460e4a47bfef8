# Attacking the fast path and tentative reads

A reader who wrote neither read both changes once against the promises, and tried each suspicion on real processes or with a
script. One gave a wrong answer. The fast path gave none, but had four defects that no answer shows, and so no seed had.

## What was found

| Defect | Evidence | Fix | Test |
| --- | --- | --- | --- |
| **A booking was sold out for good, after it had read that the lane was restocked.** It read the restocking's staged write in one collection, and its `add` reached the other before the restocking did. Every check passed in the end. | Five real nodes, with the restocking held up by a reader's turn: `OUT_OF_BOUNDS`, not retryable, in all 5 tries that saw the staged write. Afterwards `BUSY` in 6 of 6. | A failed `add` is not final if another part checks a provisional revision. Both clients then read with confirmation, since a hot key would show a staged value every time. | `soldOutAfterAReadOfAStagedWriteElsewhereCanBeTriedAgain`, `retry-cases.json` |
| The same, if the `add`'s own part checks a key that a staged rival writes. That rival may have landed elsewhere already. This is older than tentative reads. | Script. | The part waits for that rival. | `anAddIsNotRefusedWhileAKeyThatItsPartChecksIsAboutToChange` |
| Nodes with different `--loops` kept falling off the fast path. A batch went to the loop of its first group, which passed the other rows on, so two batches could overtake each other. | Real nodes with 2, 3, 4, 2 and 3 loops, 37,000 bookings: 47,658 rows and 15,081 streams handed back, against 168 and 2,278 with equal loops. Afterwards none, on a less crowded machine. Simulated: 4,121 in 5 s, and then none. | All batches of one loop go to one loop of the peer. | `SteadyStateTest` |
| A voter that answered after more than 150 ms never stayed on the fast path. Each new stream was taken for stalled before its first answer could come, and all of it was sent again, just when the voter was slowest. | Simulated round trips of 200 and 400 ms: 526 and 969 hand-backs in 5 s, and then none. On an overloaded machine, 2,278 streams were handed back for 168 refused rows. | A stall sends a heartbeat, which the voter refuses if it has a gap. Only a second of silence hands it back. A lost last batch now costs one more round trip, and a dead voter is streamed to for 1 s. | `itAlsoDoesOverSlowLinks` |
| The answer to a read's check waited for the fsync of every other group on the loop. Behind a disk that hangs, one would stay on the heap for each batch, without limit, because a stream without entries never stalls. | Script. | An acknowledgement waits only if the log of one of its own groups is not yet durable. | `aCheckOfTheLeadershipDoesNotWaitForAnotherGroupsFsync` |
| A member that left Raft forgot which of its unapplied entries were committed. After a wrong `proceed-without` they could have been replaced with no copy set aside. That is beyond the promise. | Script. | It applies them first. | `aMemberWhoseRunIsClosedFirstAppliesWhatItKnowsToBeCommitted` |
| The cache of admitted runs, which came a little later, skipped a new leader's next try at logging a confirmed run. That evidence then waited for a heartbeat again. | Script. | The try is outside the cache. | `aRunThatItHeardOfBeforeItsElectionIsLoggedWithoutWaitingForAHeartbeat` |

## What held

- Fences, terms, changes of members, the fsync and the checks for reads: [the model](../testing/models/fast-path.pml) has 1,622,676 states, and
  catches 14 planted mistakes. With three terms it has up to 1,774,990 states for a scenario, and with four entries 2,253,369.
  `FastPathLeaderTest` and `FastPathFollowerTest` hold the code to the same.
- 30,000 fuzzed sequences of batches stopped neither a leader nor a follower.
- Five nodes with heaps of 512 MiB and 1 to 4 loops took 2.2 GiB in values of up to 1 MB, while one or two were paused for 0.3 to 12 s.
  Each write was read back at once from another node. None was stale, and no node stopped. In a second run the last to be paused was level 15 s later.

## What was left

- **A follower whose store is backlogged is sent the same entries again at each round trip,** until they leave the leader's heap. In a simulated
  second it got 17.9 MB where the others got 0.12. Before the fast path it got 15.5 MB. The leader does not know why the follower took nothing.
- **A staged credit helps no `add`,** by design. So a booking that reads one part of a restocking that has committed can still be sold out before the other
  part lands. Making it wait was tried, and undone: that changes a rule which is older than both changes. It is now among [what is not promised](../docs/concepts/not-promised.md).
- `true-refusals` asked that each part's checks held, and not that they held together, so the checker would not have seen the first defect. [It now does.](raft-rules.md#sold-out-answers)

## Wrong guesses

- The model's first version kept the streams and the match indexes as state, and passed a million states for each scenario without finishing.
  Neither bears on safety, since an acknowledgement may be acted on at any later time. It now leaves both free.
- Counting an entry of an older term needs four terms to lose anything, and the model with three did not catch it. It now also requires that nobody who lacks a committed entry can be elected.
- `SteadyStateTest` first counted hand-backs, and so passed with a fast path that never resumed. It now requires that MicroRaft sends nothing.
