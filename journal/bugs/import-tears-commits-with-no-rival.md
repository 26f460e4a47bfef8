# `import` tore commits that had no rival left

**Found by** a tester of the operator's tools.

**How it showed.** Two bookings each took 1 of a lane of 1,000, and were revoked by a rival that was then lost. An import made both partial. A restart would have committed both.

**Cause.** It did not know the counter, so it took any bound for a conflict. And each of two revoked parts gave way to the other.

**Fix.** An export has the counters that revoked parts add to. `OfflineRivals` tries the parts in order with the leader's own `LockMode` and `Escrow`, and one gives way only to those that stay.

**Cost.** None. In a file without counters, a bounded add still gives way to another add.

**Test.** `ExportSetTest.revokedAddsOfCommitsLandAsFarAsTheirBoundsAllow`.
