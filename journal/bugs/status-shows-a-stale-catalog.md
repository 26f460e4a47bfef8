# `status` showed a cut-off node's old catalog as every node's state

**How it showed.** A tester cut one node off from its peers, and then started another that had been given up. `status` went on calling that one `ABSENT` while it served. Its count of failures was right.

**Cause.** It took the list of nodes from whichever node answered last.

**Fix.** The answer with the newest catalog counts. A node that any answer calls retired still is.

**Test.** `HealthTest.nodesAreShownAsTheNewestCatalogHasThem…` failed before. The tester's script now passes. The fix costs nothing.
