# `export` dropped confirmed atomic writes, and every expiry

An atomic transaction is confirmed once it is staged, and `export` scanned only the keys. Timers are internal keys, which no scan shows. A test stalled COMMIT, killed the node, and found neither in its export.

| Option | Verdict |
| --- | --- |
| Apply every staged atomic part | Lands half of a transfer whose other half was refused, or had not arrived |
| `export` decides, from its own folder | A follower's ledger and other collections lag, and in a cluster of several cells they are on other machines. `import` also takes each collection from a different folder, so their verdicts could differ |
| Export the whole ledger | Exact more often, but doubles the export for the last few milliseconds |
| **The files carry staged parts, receipts and open tickets, and `import` decides** | Built: `StagedVerdicts` |

A COMMIT in any copy is proof, even in an entry that never committed. A refusal counts only in the best copy, since a deposed leader may have logged it. An outcome belongs to an ID, and a part to a ticket,
so a recorded outcome lands a part only if the copy has not passed its revision.

With two disks of five, some cases cannot be decided: a part that is missing may be on the three that were lost. Those are left out, printed, and make `import` exit with 1.

A first plan loaded keys in one pass. A reservation with a millisecond left would then lapse before its counter was loaded, create the counter, and stop the import.
