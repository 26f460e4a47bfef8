# A rival that is lost could make another transaction partial

**How it showed.** A tester held up a booking's COMMIT to one collection for its whole hold. A rival checked the booking's key there, and wrote to another collection, where its own COMMIT was held up and overtaken.
The rival was lost, and the booking was partial, though nobody had written its key. [The manual](../../docs/concepts/holds.md) says that a part lands after a rival that was lost. Every outcome was true.

**The cause.** The commit of a part that only checks overtakes (rule 10), and a transaction of which only such parts commit is a loss (rule 5).

**The attempt.** [A patch](../experiments/put-off-checks.patch) puts off the commit of a part that only checks, if it would overtake another. The coordinator commits it once a write has landed, and cancels it if none can.
The booking of the expected failure then commits. But meanwhile the check must either keep its key or give it up. Both were simulated, with the rival's write held up for two minutes, and a bystander that writes only the booking's key:

| The waiting check | The rival's write | Booking | Rival | Bystander |
| --- | --- | --- | --- | --- |
| can be revoked | lands | committed | **partial** | committed |
| keeps its key | is overtaken | committed | lost | **lost** |
| keeps its key | lands | partial | committed | **lost** |

**Why it failed.** The first makes a partial in a collection that its COMMIT had reached in time, which is a worse breach of the same promise.
The second locks a key of a sound collection for as long as another collection is cut off, which holds exist to prevent. By reading, two such rivals that each check what the other writes would also wait for ever.

Two more were weighed, and at first not built:

- Let a check overtake nobody. That is the planted bug `serial-only-writers-overtake`, and gives up the serial order.
- Commit the check, and keep the booking pending until the rival has an outcome. A collection would have to log who overtook each part, and ask their ledger shards before it drops one.
  This alone breaks no promise. It changes the protocol, its models and the format, to save one partial after two faults of over 10 s.

## The third design

A part that writes nothing now *contests* the revoked parts in its way ([rule 13](../../docs/design.md#the-protocol)). We modelled it first, in `contest.pml`, and the sketch above was wrong twice.

| Version | What the model finds |
| --- | --- |
| Stay pending until the rival has an outcome (`BUG_ALWAYS_WAITS`) | Two transactions that each check what the other writes wait for ever. So "this alone breaks no promise" was a wrong guess |
| Wait only if a write has landed, but still for the rival's *outcome* (`BUG_LANDED_IS_TOLD_ONLY_AT_THE_OUTCOME`) | The same two wait for ever if each has also written a key of its own. The question must be whether the rival has *landed*, which is known sooner |
| The coordinator cancels a contested part that nothing waits for, and the part lands by itself once its rivals are lost (`BUG_A_YIELD_IS_FORGOTTEN`) | With two contested parts, one lands while the other is cancelled: a new partial with no rival |
| **A part that is asked while contested yields, and then lands only after FINISH** | Holds, in 36,123 states. "Nothing is written and every open part has yielded" stays true, so cancelling needs no FREEZE |

We also weighed breaking rings by age, as other waits do. The loser of that rule would be dropped for a rival that may yet be lost, which is the bug again.
And we weighed having the late part's coordinator ask about the rivals. The collection asks instead, at once, so that its list stays short and the answer comes before a retention can remove it.

**Cost.** A commit that meets no revoked part pays nothing new: no message, no logged byte, and one test of a flag at the coordinator. We did not measure it.
A late transaction that used to end partial at once now stays pending for as long as its rival does. One that has written nothing is still lost to an undecided rival, and can be retried.

**What is left.** In three cases nobody can tell the collection of the loss, and the rival counts as landed, which is safe for the serial order:

- Before version 15, [its outcome has expired](#a-loss-that-has-expired). The retention counts from the time in its name, so an old name expires as soon as it is lost, and the collection, which asks twice a second, races the deletion of its row. Keeping every loss until all its collections have asked would cost each ordinary loss a round.
- A collection remembers 4 MiB of pairs of a part and an undecided rival, which is 3,500 to 25,000. Making the next check wait for room would bring the rings back. Refusing it as busy would not, but thousands of stuck rivals would then keep sound transactions off those keys for as long as another collection is down.
- The cluster is exported meanwhile. A contested part then lands only if its own outcome says so, since the copy may lag.

**Tests.** `ContestTest` has the collection's side, `CoordinatorTest` the other, and `LostRivalTest` and `LateCommitTest` whole nodes. The checker and `ProtocolFuzzTest` no longer accept a lost rival as the reason for a partial.

## A loss that has expired

We had rejected keeping a loss until its collections know, since every loss would pay a round. That was wrong: only a loss *in which a part has committed* can contest anything, and such a loss takes a COMMIT that missed its hold.

| Option | Why, or why not |
| --- | --- |
| Send the news once, with the outcome | It ends the race, but not the case of a collection that is cut off |
| Never expire such a loss | Its row stays for ever, and "expired" would get an exception in every answer |
| Take an expired name for lost | One that landed expires too, and the serial order would break |
| **Keep the ticket open until those collections have answered a LOST** | Chosen. An open ticket's name never expires, and a successor repeats the question. Nothing new is stored |

The loss is true before it is recorded, since every part is final and none wrote. The answer waits for no other transaction, so no ring can form.

**Cost.** Such a loss takes one more round, and stays pending while a collection that has just answered its COMMIT is without a majority. No other outcome sends anything new. `contest.pml` has no retention, and was not changed.

**Tests.** `LostRivalTest` keeps the news from the collection until the rival's name is older than the retention, and `CoordinatorTest` changes the coordinator meanwhile.

**A tester's check.** The wait breaks no promise: it needs a COMMIT to have been sent, and the manual says that such a transaction stays pending while one of its groups has no majority. A dropped collection still answers, and is not removed while the ticket is open (`LostRivalTest`).
By reading, one that is given up never answers, so that loss stays pending like any other transaction that was committing there.

## A ring under two coordinators

A tester found by reading that a part remembered a FINISH for *any* later request. Suppose that a successor's INQUIRE finds a write only staged, and a deposed coordinator's COMMIT then lands it, and its FINISH reaches the contested part.
The successor's RESTAGE of that part was then never answered, so it asked no other part again, and never learned that the transaction had landed. Two such transactions that contest each other waited until somebody looked one up, and no cut could be taken meanwhile.
The model missed it because it has no coordinators: there, whatever is true can be told.

A RESTAGE now clears that memory, so the part yields. The successor freezes the others, hears of the write, and sends its own FINISH. Having the shard PEEK at every question about a landing would do too, at the price of more messages and a new rule.
`ContestTest` has the collection's side. We did not play the whole ring: `OrderSearchTest` now draws rings too, but its coordinators never overlap.
