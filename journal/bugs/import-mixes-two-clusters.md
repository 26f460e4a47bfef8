# `import` took an earlier cluster's copy, if both had the same `--cluster-id`

**How it showed.** A tester rescued a cluster into a new one with the same ID, and later rescued that one too. The manual's command then named both generations of exports. It loaded the first, whose log was longer, and exited with 0.
So confirmed writes were missing from the third cluster, though the exports still held them.

**Cause.** An export named its cluster by the ID alone, and terms and indexes compare only within one cluster.

**Fix.** It has the name by which peers know the cluster, which includes a hash of the founders' runs. `import` then refuses the mixture, as it does for different IDs.

**Test.** `IdentityTest.anExportTellsApartTwoClusters…` failed before. The tester's script now passes.

**Cost.** Copies of one collection that an earlier build and this one exported count as from different clusters, so name only one of them. For two exports by an earlier build, see [the sequel](import-ranks-old-exports.md).
