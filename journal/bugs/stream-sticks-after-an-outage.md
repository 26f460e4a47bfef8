# The cluster's stream never got past an outage

A tester of cuts found it: after three of eight shards had stopped for a minute, one page timed out at every node.

One cut spans the outage, and a page takes entries from every shard. `ClusterPage` read all changes between its lowest revision and its highest, which was the whole outage.

It now fetches separately wherever wanted revisions lie over 32 apart, at the cost of more requests for such a page.
The test is `ClusterStreamTest.aPageDoesNotReadWhatLandedBetweenItsTransactions`, whose slowest page went from 2.98 to 0.73 simulated seconds.
