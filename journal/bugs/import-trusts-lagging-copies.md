# `import` trusted copies unless they contradicted each other

**Found by** testers of imports, by reading and in `ImportedLedgerTest`.

**How it showed.** The exports of two nodes that had both missed the last transactions loaded with exit code 0, and those names could land again. A collection's copy that lagged tore names which had expired, in silence.
A cancellation that the ledger lacked credited its counter, and the hold came from an older copy and lapsed again.

**Cause.** `import` looked for evidence of a lag: an outcome without its writes, or writes without an outcome. Copies that lag together leave none, and retention removes it.

**Fix.** It now needs evidence that there is no lag. Each file has the end and the voters of its node's log, unless that member has lost entries or left the group (`IntactLog`).
`ExportProof` takes a copy for complete only if it is as new as the best log, and a majority of that log's voters are among the files. That log could win an election, so it has every committed entry.
Any other collection, shard or directory is named, and stops the import until `--allow-missing`, also for keys alone.

After that choice, a transaction that no outcome lists may be missing from any such collection. So its holds that add to that transaction's collections lose their expiries, and are listed, [as after a known tear](import-lapses-a-hold-twice.md).

| Not chosen | Why |
| --- | --- |
| Count three files | They may be of one node, of a learner, or three of six voters |
| A member's own commit index | It says what the member had heard, and not what was committed without it |
| Drop the expiry of every hold in such a collection | Most disasters leave two sound copies, and every hold would then wait for the operator |

## What no fix can do

Take two runs in which D and E are cut off at the same moment. In one, A, B and C then confirm the name N. In the other they do nothing. Then their disks are lost.
The files of D and E are the same in both runs, so any import builds the same cluster. If that runs N, it lands twice in the first. If it refuses N, it must refuse every new name, since N could be any.

Let only one collection's group be cut off, and N's outcome expire: a run in which N wrote there, and one in which it did not, leave the same files. So no partial can list that part, and no counter can be given that credit.
An old copy of a disk is the same as the disk of a cluster that stopped then, so it counts towards the majority. Only a contradiction shows it.

**Cost.** An import of fewer than three nodes' files, or of an earlier version's, needs `--allow-missing`. With a retention, more holds across collections then lose their expiries.

**Tests.** `ImportOutcomesTest.copiesThatAgreeStopItUnlessTheyAreOfAMajority`, `ExportProofTest`, and `ImportedLedgerTest.aCancellationThatNoOutcomeListsMayBeMissingFromAnyCopyThatMayLag`.
