# Export and import knew nothing of drops, ranges and erasures

**Found by** reading, when those were merged with the import of outcomes. Two more turned up while mending them.

| What went wrong | Cause | Fix |
| --- | --- | --- |
| An import of keys alone brought a dropped collection back from a node that lagged | Only `_ledger.jsonl` told of drops. A copy that had the drop was exported with its keys too, until its node's catalog knew | Each dropped collection gets a file with no keys. `ExportedDrops` gathers what all files say |
| A transaction that was open at a drop counted as missing there | The dropped copy was not exported, though its group stays until every such transaction has ended | That file has the copy's receipts and writers. With no copy that ends in the drop, the part counts as forgotten, so an atomic one follows the rest and the operator is asked about any other |
| A hold from a node that lagged added to the collection that had taken its counter's name (new) | Expiries are exported by name | A file lists the group behind each such name, and adds to a dropped group are left out |
| A revoked part landed beside a rival that wrote in its range, or the other way round | `OfflineRivals` compared only keys | It compares ranges with writes, as `RangeLocks` does |
| Closed partials kept erased or forgotten actions in an export | A stopped replica runs no sweep | `OfflineShard.finishSweeps` runs the same steps on the scratch store. The horizon of partials is now saved, since its entry may be behind the saved rows |
| `export` threw on any log that had a horizon of partials (new) | That entry starts a sweep, and the stopped replica had no rows to give it | Such work is ignored until the end |
| A drop that was only staged was imported as committed, and its collection kept its keys (a tester, later) | Its part has no action that a client can see, so it was landed as a check | The export does not offer that part, so its transaction is lost. To honour it instead would delete keys for a call that had never returned |

**A wrong guess.** The first reading was that an export loses a staged part's range checks and range deletes. It has the whole body, and a range is turned into deletes of its keys before the part is staged. Only the judge was at fault.

| Not chosen | Why |
| --- | --- |
| List all drops in every file | That grows with drops times collections, and has no place for the receipts |
| Put the dropped copies' receipts in `_ledger.jsonl` | An import of keys alone needs them too, to land an atomic part that is staged elsewhere |
| Run the replica's own scheduled tasks offline | The sweep's first step would have the log's oldest horizon, and a sweep that began before the last save would not run at all |
| Take erased actions from a collection's receipts too | A receipt has them only until the ledger has the outcome, which may be an open partial. A running collection waits for that as well, so such an `erase` had not returned |

**Tests.** `ImportDropsTest` has real nodes. `ExportSetTest` has the lagging files. Three draw their scenes, and `-Dimport.seeds=N` gives them more: `OfflineRivalsTest` compares the judge with a real collection, `OfflineShardTest` draws erasures and horizons,
and `ImportedLedgerTest` drops and the expiry of prefixed names.
