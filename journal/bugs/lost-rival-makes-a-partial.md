# A rival that is lost can make another transaction partial (open)

**How it showed.** A tester held up a booking's COMMIT to one collection for its whole hold. A rival checked the booking's key there, and wrote to another collection, where its own COMMIT was held up and overtaken.
The rival was lost, and the booking was partial, though nobody had written its key. [The manual](../../docs/concepts/holds.md) says that a part lands after a rival that was lost. Every outcome was true.

**The cause.** The commit of a part that only checks overtakes (rule 10), and a transaction of which only such parts commit is a loss (rule 5).

**Why it is open.** Three fixes were weighed on paper, and none was built.

- Let a check overtake nobody. Then the booking comes after the rival in one collection, and may come before it, through a third transaction, in the others. That gives up the serial order.
- Commit the checks only once a write has landed. Their holds then run out whenever another collection is slow, which makes partials of transactions that land today.
- Make the booking wait for the rival's outcome. A collection would have to ask the ledger before it drops a part, and log the doubt. That changes the protocol and the format, to save one partial after two faults of over 10 s.

**Test.** `LateCommitTest.knownIssueARivalThatChecksAKeyAndIsThenLostKeepsALatePartFromLanding`, which is expected to fail.
