# `export` dropped confirmed atomic writes, and every expiry

**How it showed.** It was a known issue, found by reading. A tester of leads showed it with five sound disks, 100 ms apart, whose nodes were killed as a transfer was confirmed.
After `export` and `import` the accounts held 970 and 30 where 900 and 100 was confirmed, and a reservation never lapsed. Every command exited with 0.

**Cause.** An atomic transaction is confirmed once it is staged, and `export` scanned only the keys. Timers are internal keys, which no scan shows.

**Fix.**

| Option | Verdict |
| --- | --- |
| Apply every staged atomic part | Lands half of a transfer whose other half was refused, or had not arrived |
| `export` decides, from its own folder | A follower's ledger and other collections lag, and in a cluster of several cells they are on other machines. `import` also takes each collection from a different folder, so their verdicts could differ |
| Export the whole ledger | Exact more often, but doubles the export for the last few milliseconds |
| **The files carry staged parts, receipts and open tickets, and `import` decides** | Built: `StagedVerdicts` |

A COMMIT in any copy is proof, even in an entry that never committed. A refusal counts only in the best copy, since a deposed leader may have logged it. An outcome belongs to an ID, and a part to a ticket,
so a recorded outcome lands a part only if the copy has not passed its revision.

With two disks of five, some cases cannot be decided: a part that is missing may be on the three that were lost. They stop `import` before it loads anything, until the operator chooses.
A first version loaded everything else and then exited with 1, and let a part land with a warning if no ledger was left. But by then the keys are in, expiries run on them, and a staged put cannot be taken back.
No default is safe: one loses a confirmed write, and the other lands half a transfer.

What was under way is in a file's first line, so a program that takes every line between the first and the last for a key still works.

A first plan loaded keys in one pass. A reservation with a millisecond left would then lapse before its counter was loaded, create the counter, and stop the import.

**Cost.** Exports have format 2. `export` also replays the ledger's shards, and needs scratch room for them. `import` reads a file once more if its keys add when they expire. Nothing changes in a running node.

**Tests.** `StoppedNodeTest.expiriesAndAConfirmedAtomicWrite…` on real nodes; `ExportSetTest` and `StagedVerdictsTest` for each verdict.
