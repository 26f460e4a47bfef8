# `import` took the earlier of two clusters' copies, if an old build had exported both

**How it showed.** [The first fix](import-mixes-two-clusters.md) left this open. A tester of leads exported two generations of a cluster with one ID, using the build at `db99b57e`.
`import` of both exited with 0, and a read gave the value from before a confirmed write.

**Cause.** Those files name their cluster by its ID alone, and `import` ranked them by term and index, which compare only within one cluster.

**Fix.** It refuses two such copies of a collection unless they are equal, and says how to pick one. Nothing in the files tells the generations apart:
keys that an import wrote suggest a later cluster, but both may have those, and a file's time changes when it is copied.

**Cost.** With such files the operator picks each collection's copy, even if all are from one cluster.

**Test.** `ExportSetTest.copiesThatNameTheirClusterOnlyByItsIdAreNotRanked`.
