# An import forgets outcomes, open partials and revoked tokens

**Still open.** This is a design. None of it has been built or tried.

**How it showed.** A review of the manual listed it. After `export` and `import` the new cluster knows no old name, so a request that is sent again lands again.

**Cause.** An export has keys and what was under way, but not the ledger's rows or the directory's settings. `import` sends ordinary transactions, and none of those can record another's outcome.

**Test.** `NewClusterTest.aNameThatHadLandedIsStillKnown`, which is expected to fail.

## What would not do

| Option | Why not |
| --- | --- |
| Decline every old name in the new cluster | It never lands again, but its caller is told that it did not land, and books under a new name |
| Submit a dummy write under each name | The outcome lists other parts, a resend has other content, and no partial is open |
| Load the best copy of each shard as it is | A backup has a cut, and exports have none. A shard that is ahead of a collection says `COMMITTED` of a write that is gone. One that is behind lets a name land again |

## The design

1. `export` writes each shard's rows as `LedgerRecords`, without needing the feed, and its horizon. It writes the catalog as a backup keeps it, with the revocations and the retention.
   For each collection it adds the ID and revision of every change that is kept.
2. Given those files, `import` becomes a restore, through `BatchSender` and `RestoreLoader`. It needs an empty cluster with as many shards, and keeps the groups' numbers, by which outcomes and fingerprints
   name collections. Keys keep their revisions, which outcomes quote. Revocations are the union of all the copies.
3. It joins the best copy of each shard with the best of each collection, sorted on disk, since neither fits in memory:

   | The ledger says | The collections hold | It records |
   | --- | --- | --- |
   | landed | every part | the row as it is |
   | landed | no part | a loss, as `UNDONE`, as `RestoredShard` does |
   | landed, or begun | some parts | an open partial, with the missing actions if they are staged |
   | begun | every part | a commit |
   | nothing | some change | that the name has landed. Its other parts are unknown, so it is in doubt, and the operator chooses |

   A later attempt must also mark its name's row, and a repair must close or reopen its partial.
4. The seeded backup tests judge it, with exports from any two of five nodes.

The third step is the work: a partial whose missing actions are unknown is new to the ledger, and to every client's `redo`.
