# Removing a cancelled expiry failed a check of the whole collection

**How it showed.** A tester put a key with a `ttl` and then without. Once the `ttl` had passed, a check of the collection's revision was `STALE`, though no key had changed.
The test of the fix showed worse: the removal could overtake a late commit that had checked the collection, which made a partial with no rival.

**Cause.** The cancelled expiry's row is removed by a transaction, which takes a revision. It must, since backups and replicas follow the rows by revision.

**Fix.** A collection remembers its latest run of revisions that only removed such rows (`QuietRun`), and a check of any of them passes while the run reaches the present.
A removal no longer takes the collection's lock either. The serial order stays, since it commutes with whatever a client can read or write. A batch that also deletes a key is an ordinary write.

| Option | Verdict |
| --- | --- |
| Keep the run in the leader's memory | A restarted leader would fail the check of a revoked part that had passed, and make a partial |
| Each replica derives it from the parts that commit. This was the first patch | Every commit in a collection with timers pays for the test, and a replica cannot know whether the new row is allowed yet. It also took any part of internal keys for quiet, which is now true of a drop too |
| Store the last revision that wrote a visible key | The same knowledge, but it changes with every commit |
| Each leader goes by its catalog's version | One whose catalog lags would inherit a removal that is staged beside a check, and take them for rivals |
| **The leader logs the run, and the first such decision turns the rule on** | Chosen. Only a removal logs anything |

**Cost.** One small row for a collection that has had timers. A removal from before the upgrade was finalized, or before a restore, still counts as a write.

**Tests.** `CancelledExpiryTest`, and `WholeCheckLoad` in the simulator and the torture. The checker's `Rules` and the import's `OfflineRivals` no longer take a removal for a write.
