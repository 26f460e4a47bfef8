# Dropped collections blocked a restore

**Found by** a tester, who created and dropped 2,100 collections, at most 30 at a time.

**How it showed.** `backup` and `verify` passed. `restore` into a cluster with the same heaps failed with "the nodes have no room for another collection", and left it shut.

**Cause.** Outcomes name collections by number, so a restore keeps every number. It did that by creating a real group for each collection that had ever existed, and marked the dropped ones only afterwards.

**Fix.** From cluster version 17 the directory takes a `Placeholder`: one event that makes a collection dropped and removed, with no member on any node. `import` and `cluster up --restore` use the same code. Two searches of the catalog that took quadratic time are now tables.

With 25,000 dropped collections, on four busy cores, the backup took 46 s and the restore 12 s. The export of one node wrote about ten files a second, one for each of them, and five nodes' files would not have fitted on the command line of `import`. Those whose groups were removed now share one file, `_dropped.jsonl`. Leaving them to `_ledger.jsonl` would have let an import of keys alone bring one back from a node that lagged.

An early cut had the same trouble from the other side, since collections that were created after it come back empty. A backup does not record when a collection was created, but those above the highest that the cut knows were empty or absent, in order of creation. Of those that have been dropped since, the first 100 come back, and the restore counts the rest.

| Not chosen | Why |
| --- | --- |
| Number, drop and await removal in windows | It needs no new form, but elects a leader for each dropped collection |
| The existing events in one decision | A node can fetch a page that ends between them, and would start a member |
| Bring back none of the empty ones | `--before` the drop of a new, empty collection would lack it |

**Cost.** A new event and message. A cluster below version 17 is restored in the old way.

**What is left.** A restore still needs room for the collections of its cut together with those that were created later and never dropped. Larger heaps help up to 20,000.

**Test.** `RestoreTest.droppedCollectionsTakeNoRoomInARestore`.
