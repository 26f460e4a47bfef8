# An import forgot outcomes, open partials and revoked tokens

**How it showed.** A review of the manual listed it. After `export` and `import` the new cluster knew no old name, so a request that was sent again landed again. A torn transaction was in no list.

**Cause.** An export had keys and what was under way, but not the ledger's rows or the directory's settings. `import` sent ordinary transactions, and none of those can record another's outcome.

**Fix.** `_ledger.jsonl` has each shard's rows, its open tickets and the catalog. A collection's file has the ID behind each revision that it still knows.
Given those, `import` is a restore: `ExportedCluster` is another `RestoreContents`, so it shuts the cluster, keeps the groups' numbers and resumes by the same code.
A backup has a cut and exports have none, so `ImportedLedger` first joins the best copy of each shard with the best of each collection, on disk:

| The ledger says | The collections hold | It records | The operator |
| --- | --- | --- | --- |
| landed | every part | the row as it is | |
| landed | no part | a loss, as `UNDONE` | must allow it |
| landed, or begun | some parts, and not the others | an open partial, with the missing actions if they were staged | must allow it |
| begun | an end for every part | the commit or the partial | |
| begun | no commit | a loss, as `INTERRUPTED` | |
| nothing | some change | a commit, or an open partial | chooses |

A staged part that lands gets a revision 2³⁹ beyond its copy's, since a lost disk may have given the next ones to other values.

**What would not do.**

| Option | Why not |
| --- | --- |
| Decline every old name in the new cluster | It never lands again, but its caller is told that it did not land, and books under a new name |
| Submit a dummy write under each name | The outcome lists other parts, a resend has other content, and no partial is open |
| Load the best copy of each shard as it is | A shard that is ahead of a collection says `COMMITTED` of a write that is gone. One that is behind lets a name land again |
| Compare revisions, and not IDs | The end of a copy may never have committed, so its revision may be another transaction's |

**Cost.** Exports have format 3, and grow with the outcomes. A whole import needs an empty cluster with as many shards, and room in the temporary folder. Nothing on a booking's path changed.

**What it got wrong.** [A commit was called lost](import-calls-a-commit-lost.md), [a repaired partial was opened](import-reopens-a-repaired-partial.md), and [a revision was false](import-reports-a-false-revision.md). Those entries correct the table above.

**Tests.** `ImportOutcomesTest` exports real nodes twice, and imports the late files alone and mixed with early ones. `ImportedLedgerTest` draws 300 histories, in which each copy ends at a step of its own.
