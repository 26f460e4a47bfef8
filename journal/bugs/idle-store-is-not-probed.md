# Without its lease, an idle node did not notice a hung store

**Who found it.** `SickNodePlacementTest`, on the draft that [deleted the leases](witnesses-hold-up-drains.md). No release had it.

**How it showed.** A node's store hung in an idle cluster. Two minutes later it still reported, led groups, and counted in `status`.

**Cause.** `DiskMonitor` sees only work that does not end, and it probes only the log. The lease's row and its flush had been the store's probe by accident.

**Fix.** `SavedCatalog` writes a row every 5 s, and flushes it after a minute with no other flush. A write alone would satisfy the simulator, but in the real store it stays in memory.

**Cost.** An idle node flushes once a minute, as it did for its lease. **Tests.** That one, and `CatalogFlushTest`, whose assertions are unchanged.
