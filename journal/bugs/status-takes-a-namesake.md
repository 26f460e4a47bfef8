# `status` took a node of an earlier cluster with the same ID for a member

**How it showed.** A tester formed a cluster again with the same `--cluster-id`, and started one node on its folder from the earlier one. Its peers refused it and it served nothing,
but `status` listed it as `UNCONFIRMED`, which calls for no action, for good.

**The cause.** Peers tell clusters apart by their founders' runs too. A node's status had only the ID.

**The fix.** The status has the peers' name for the cluster, in the new field `founding`. `status`, and each command that starts from it, fails if two nodes differ in that, and lists their addresses.
The node itself still starts: nothing in its folder or its options shows the mistake.

**Test.** `NamesakeClustersTest`, which fails without the fix.

**Cost.** One more field in the API. Those commands do not work until the stray node is stopped, as with a node of any other cluster.
