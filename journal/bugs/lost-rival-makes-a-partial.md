# A rival that is lost can make another transaction partial (open)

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

Two more were weighed and not built:

- Let a check overtake nobody. That is the planted bug `serial-only-writers-overtake`, and gives up the serial order.
- Commit the check, and keep the booking pending until the rival has an outcome. A collection would have to log who overtook each part, and ask their ledger shards before it drops one.
  This alone breaks no promise. It changes the protocol, its models and the format, to save one partial after two faults of over 10 s.

**Test.** `LateCommitTest.knownIssueARivalThatChecksAKeyAndIsThenLostKeepsALatePartFromLanding`, which is expected to fail.
