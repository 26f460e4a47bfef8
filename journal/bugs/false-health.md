# A node and `status` reported health that was not there

An operator who trusts either goes on to the next disk or the next restart, and so takes a group past what it survives.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An emptied node said `SERVING`, and never restored groups in which it still voted. This was [seed 22002056](../old-copies.md#a-seed-that-failed). | A node started members only where it was wanted, and its state left out those that were leaving. | It starts one for every group that has ever named it, and is `UNCONFIRMED` while any but a newcomer catches up. | `aLeavingVoterThatLosesItsDiskIsUnconfirmedUntilItHasCaughtUp` |
| A woken process said `SERVING` with votes that another process had been given. | It took moves that it had slept through for news. | A move is news, and a member a newcomer, only in the run that heard of it. | `aWokenNodeIsUnconfirmedUntilItHoldsTheVotesThatItSleptThrough` |
| `status` and the console counted a node that could hear but not send, so a rolling restart stopped the cluster. | Knowing of a leader was enough. | A leader reports its silent voters. A member that cannot reach its leader reports none, so its node's `/healthz` fails. | `HealthTest`, `OverviewCollectorTest`, `MuteMemberTest` |

Each of these fails without its fix. The woken node has three guards that overlap, and its test fails only once more than one is taken out.
The console also shows a node as catching up until it knows its groups, which has no test.

## Attempts that fell short

| The first fix still allowed | Now | Test |
| --- | --- | --- |
| An emptied member retired on the word of a peer that had been off since before it was added. | It must be confirmed first, and the answer must have applied its floor. | `aLeavingVoterThatLosesItsDiskIsNotRetiredOnTheWordOfAStaleMember` |
| So did a member with an *old* disk. And a retirement was doubted only by the process that first heard of the later placement. | `Ties` tells from the whole catalog whether a group has come here twice. If so, a retirement holds only in the run that had recent evidence for it. | `RetirementTest`, `PlacementCountsTest` |
| [The model](../../testing/models/retirement.pml) found that a member can retire before it hears of its *first* placement. | The hard state records that, and such a retirement is doubted too. | `RetirementTest` |
| A woken process still said `SERVING` for the second that it waits before it outbids a later run. One run of three on real processes showed that. | No member is a newcomer once a later run has been heard of. | `RetirementTest` |
| A newcomer stayed one for its whole run, so a later copy did not show. | It is one until it has first caught up. | `RetirementTest` |

**Cost.** An emptied node costs each group that it once had a log entry, and is `UNCONFIRMED` for about three seconds more, or for as long as such a group has no majority. So is any restarted
node that a group has left twice. `GroupStatus` and the console's survey each have a new field, `silent`.

**Left.** A woken process cannot know that it has been superseded until a peer has answered it. `status` does not count it meanwhile, but its own state can look sound.

**A second reading.** By reading `Ties`, the retirement rules and their model, no voter was found that stays retired or says `SERVING` without its groups.
What is left could not be shown in the simulator: a woken process said `UNCONFIRMED` at once, or `WAITING` if it was cut off, and never `SERVING`.
