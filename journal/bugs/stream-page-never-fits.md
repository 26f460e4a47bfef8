# A page of many short writes never fitted

A tester of cuts found it: beside a second tenant, a page with 160,000 one-letter writes got 429 at every node.

`ClusterPage` counted about 18 bytes for such a write, and the answer was charged about 240. The page now counts 48 more for each, unless it has only one transaction. Such pages are shorter.
The test is `ClusterStreamTest.shortWritesAreSpreadOverPagesThatFitATenantsShare`.
