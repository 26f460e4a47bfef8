# A smaller recovery

## The problem

[Each round of fixes](trust.md#a-second-hostile-reading) to recovery was followed by new findings, nearly all in `proceed-without` and in what a group did after
losing more than two disks. The code let an operator accept such a loss in a running cluster. So a group could have two histories, and it needed rules for
which was the later: IDs of orders, a digest of them in every message, guesses from terms, and a merge of catalogs. Those rules served faults that no promise
covered, and they hid defects inside the promise. `FrozenLeaderTest` made replicas diverge in 72 of 100 seeds with one bad disk and one named node, and in 15 of 100
with two bad disks. An order was also forgotten at the next power cut.

| Option | Outcome |
| --- | --- |
| Keep mending the rules for two histories | Three reviews in a row found more, and there was no test for being done. |
| Go on without a silent node after a timeout | A dead machine looks like a slow one that holds the last copy. |
| A command that abandons one group | The same disks held ledger shards, so committed IDs would be called lost. |
| **One history. Past two bad replicas, refuse, and move the data to a new cluster** | Chosen. It is also etcd's answer to a lost quorum. |

## What was deleted

- Accepting a loss in a running cluster, and naming a node that is running.
- "Left behind": the IDs of orders, their digest in every message, `timesRejoined`, and the flag in a probe's answer. An order now closes a run, which is one more
  entry in the fences that were already durable and already merged in any order.
- The guesses from terms: `mayHoldARivalHistory`, `isBeyondALeap`, `wentOnWithoutIt` and `couldTheTrustedElect`. The leap of the term stays only so that a wrong order shows as a fork.
- `CatalogMerge`, `ToDirectory.Restore` and `CatalogCache.reconcile`. A node whose catalog has another history stops.

## What an operator gives up

- **Going on in place after three lost disks.** One command used to do that. Now it takes a new cluster, and an outage for as long as the copy lasts, also for collections that lost nothing.
- **The ledger.** Outcomes and open partials do not move, so an old name can land again. Revisions and changes start afresh.
- **Some slack after an order.** A named node counts as an empty disk until it is replaced, so two named nodes and one lost disk are a refusal.
- **A cheap false refusal.** It used to cost a command, and now costs a cluster, so it is treated as a wrong answer.

## Export and import

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How does an import resume? | A file of progress beside the export; a key in the collection; blind puts, which can simply be repeated; named batches | **Named batches.** The ledger already lands a name once. A file can be ahead of the cluster or behind it, a key pollutes the data, and repeated puts undo what the application has written since. |
| What if a key exists? | Overwrite it; demand an empty collection; check each key to be absent | **Check each key.** It is atomic with the write. `transact` would then decline the batch's name for good, so the importer submits attempts itself. |
| How is a bad file found? | A checksum for each line; one digest at the end | **One digest, and two passes.** Checksums of lines miss a lost line and a lost end. The digest also names the batches. |
| Is the listing of `--json` the file? | Yes; a file of its own | **A file of its own.** A listing that a full disk has cut short looks whole. |
| How does export spare the folder? | Copy all of it first; salvage from it read-only | **Salvage.** The first version copied the folder for each collection, which is 300 copies at our size, and any damage to the store stopped it. It also gave an empty listing, and exit code 0, for a collection that the node did not hold. |

Choosing among copies by term and index is Raft's rule for logs of one history. It ranks nothing that an election would not.

We tried it once at a larger size, on a shared machine, so the times are rough. The benchmark left 1.48 million keys in 300 collections. After a power cut and three
wiped disks, each surviving folder (309 MB) was exported in 27 s, to 200 MB. The import of both was killed three times, each time just after a node. Its fourth run
ended after 67 s, of which about 25 went on checking the files, and every key was equal. That check is repeated at each run, and uses one core.

One case has no clean answer. A value that filled its transaction to the last bytes does not fit beside an import's longer name. We did not raise the limit for it: the import named the key, and loaded the rest, until [a later fix](bugs/import-leaves-out-a-full-value.md).

## Two loops that needed a person

**A bad sector.** Only a failed checksum counted as damage, so a read that failed with `EIO` stopped the node at every start. In the store, a failed read is now damage. In the log and the
identity it reads as zeros or as nothing, so that the checksums find it and no second path is needed. A failed write still stops the node.

**A salvage without room** filled the disk, stopped the node, and began again at the next start. Giving the salvage up does not help, since a copy from peers needs the same room. Deleting the damaged state would,
but it may be a last copy. So the node waits for room, and says how much.

While writing the test of a halt on RocksDB's own thread, we first made a flush fail, and nothing happened. RocksDB's Java binding throws on the reason for a failed flush without a write-ahead log, before it
calls our listener. So the store now listens for each table and each compaction that ends, and looks at its status. An error in the manifest is still heard of only at the next flush or write.
