# Undoing a job

## The problem

A job multiplied 2,892 invoices by ten, and twenty were then paid. A restore would have lost every later booking. An operator's own 33 lines skipped the keys that had been rewritten but reversed every add, which left 18 balances wrong.

## Where it runs

| Option | Verdict |
| --- | --- |
| A verb of the ledger, which reverses a ticket's parts | New messages, a new state to recover, and reads of history on a leader's loop. Weighed on paper only |
| **A command that uses the public API** | Built. An undo is an ordinary atomic transaction, and its name makes it land at most once. The command keeps nothing, so killing it is harmless |

The name `NAME~undo` hashes to the same shard, and falls under the same token's prefix. The ledger does not know what it means. It never expires, so its outcome outlasts that of a job with a UUIDv7.

## Three wrong guesses

**"A change's `before` is all that it replaced."** It lacks the expiry. Undoing a `confirm` would have brought the reservation back for ever. A lapse or an overwritten quote is the same.

| To learn whether the old value expired | Cost |
| --- | --- |
| Read the changes back to the key's previous write | Without bound, and impossible once they are pruned |
| Log the old expiry with each write | Bytes only where there is one. But nothing would tell "had none" from "written by an earlier version", and the time that was left would still be a guess |
| **One bit for each commit: it ended no expiry** | Built. The log has a spare flag, and a history row's end mark a spare value, so it takes no byte in either |

An erasure clears the same bit, so that neither the changes nor a backup can give an erased value back. The price is that one refusal has three possible causes, and that nothing from before cluster version 16 can be undone.
The leader cannot always set the bit truly: of a value over 512 bytes it loads only the head, and the expiry is at the row's end. Such a value is looked up by the revision that wrote it, so the reader looks for a timer there too.

**"An add is undone by the opposite add, which needs no check."** Somebody may have put the counter since, and then the subtraction is wrong. So the command reads the later changes, and checks the counter at the revision up to which it has read.
On a busy counter that check always fails. A second attempt therefore reads with a turn, which holds rivals off while it reads the last few changes. A condition "only adds since revision R" in the collection would need no turn, but a revision more in every counter's row.

**"Checking that a deleted key is still absent is enough."** Revision 0 passes again after a rival has put and deleted it, or after the collection was dropped and created again. Such a part checks its whole collection instead.

## What counts as in the way

A write and its undo cancel out, or a job that wrote one key twice could be undone only half. That holds only if both came after the write that is judged: the undo of an older put is a put like any other.

An add's bounds are not stored. A floor of 0 is the usual one, and taking back a restocking that has been sold would oversell, so that is refused unless `--allow-negative` is given.

A tester found by reading that a job whose undo had been undone was still called "already undone". Its writes then belong to `NAME~undo~undo`, so that is what is undone.

## A copy of one collection

A restore loads rows through each group's log, which works only in a shut cluster. The copy is instead an import, whose batches are named by a digest of the content, so it resumes with no record of its own.
The keys that changes wrote since the full backup wait in memory, 32 MB of log at a time. The price is one more pass over the collection for each 32 MB.

## Where admin calls are kept

| Option | Verdict |
| --- | --- |
| In the directory's log, or a collection | Replicated and backed up. But `resume`, `proceed-without` and `give-up` are used when those have no majority, and a restore needs a cluster without collections |
| The nodes' ordinary logs | They were there already, but are capped, and nothing can ask for them |
| **A file in each node's folder, which the command gathers** | Built. It is lost with that disk, and the command names each node that does not answer |

The record is written after the call, on a thread of its own, so a full or stalled disk never keeps an operator from acting.

## Checks

`UndoSimulationTest` undoes random transactions through the simulator's faults, while rivals write the same keys and the command is killed. It then replays what was sent without the undone ones, and compares the keys.

## What a tester tried

Five secured nodes ran with convoys, and a backup followed them into SeaweedFS. Six clients made 37,635 bookings on the job's counters and collections.
A tenant's token undid 120 transactions of puts, ranges, adds, expiries and reservations, half of them named by UUIDs. A node and the command were killed after ten, and two commands then ran at once.
Each was undone once, every balance was exact, and `audit` listed every booking. A copy of 60,000 keys was killed at 26,000, and came out whole. `--backup` found a pruned value in the bucket, and refused one that had an expiry.

| Found | What became of it |
| --- | --- |
| An undo loaded its old values, and then read the later changes, which may take minutes. The erasure of a key that the job had deleted writes nothing, so no check noticed one in between, and the value came back | Loading them last left one round trip open. Now every erasure [takes a revision](erasing.md#a-mark-among-the-changes) |
| A copy had erased values, though the backup had gone past the erasure. An erasure that rewrites a chain's anchor ends that chain before its entry in the feed, and the next chain's feed begins after it. That is usual for a quiet collection | The copy reads [the marks of erasures](erasing.md#a-mark-among-the-changes), in the backup and in the cluster, and is refused if it cannot read them all |
| A second run of `restore --collection` counted keys as restored that had been deleted from the copy, since their batch had landed | It counts the keys, and fails |
| After a drop and a create, a refusal blamed the retention, though changes were kept for ever | It names the drop too |

By reading, the new bit costs no byte: the flags go from 2 to 6 and the end mark from 0 to 1, each in one byte. Only an answer with `detail` grows, by 9 bytes for each change between nodes. That was not measured.
Not tried on real processes: partials, and an upgrade. Once, on a machine with a load average of 190, `undo --label` got no answer from any node in its time. That is unexplained, and the next run answered.
