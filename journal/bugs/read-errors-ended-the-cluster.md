# Twenty seconds of read errors ended the cluster

- **Found by:** a tester who followed up earlier leads.
- **Symptom:** reads of tables failed for 20 s under three nodes, as on shared storage. Each logged "0 groups were intact", and all groups refused work for good, with no byte damaged. If all five met the errors, `export` found nothing.
- **Cause:** a salvage leaves out what it cannot read, and a member whose state is behind its log gave that log up at once. Nothing read the old state again.
- **Fix:**
  - Such a member keeps its log, counts as lost in probes, and has `SalvageRetries` read the old state again. It gives up only when a leader or a probe of all the others confirms it, and neither does while most have lost their data.
  - A node whose disk fails every read waits for it, and salvages nothing. Otherwise each new store would fail too, and the third restart would leave the node down.
  - `export` reads a state in `set-aside/` for any group that the present one lacks.
- **Not chosen:** putting the whole folder back once it reads. The groups that were intact have gone on meanwhile, and would get three old disks.
- **Cost:** a node none of whose tables can ever be read now waits until someone empties it, or until it is replaced. A waiting member keeps its entries since the last checkpoint on the heap.
- **A wrong guess:** a node's own copy of the catalog is not read again, so it seemed that nodes which had all left their founders' addresses could not find each other. Five real nodes were moved, and lost every group and their catalogs to read errors. They served again once those ended: a member of the directory shares its events with its own node, also without a leader.
- **Test:** `ReadErrorsTest`.
