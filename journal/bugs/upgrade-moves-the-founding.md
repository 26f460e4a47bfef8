# An upgrade gave the ledger a second set of founders

**How it showed.** A tester of the operator's tools formed 26 nodes in zones of 13, 12 and 1 with `630ad18`, and started them with `25a6fc9a`. Up to 22 of 100 confirmed IDs were unknown, and 16 resent adds applied twice.

**Cause.** Version 0 of the catalog is not stored. Each node worked it out at each start with the balancer's own classes, and `4564687c` changed those while the format was 5.

| Option | Verdict |
| --- | --- |
| Store the layout in the identity | The folders that exist still need both rules, and every greeting between nodes would grow by the layout |
| Refuse those formats wherever the rules differ | Safe, but nearly every such folder can show its rule |
| Keep sharing the balancer's code, under a test | The next change to the balancer would have to make the copy anyway, or could renew the test's digests |
| **Freeze both rules in `Founding`, and keep the cluster's rule in its identity** | Chosen |

A folder of format 4 has the earlier rule. One of format 5 gets the rule that agrees with the founders in its log (`FoundingEvidence`). If both do, and the node founds nothing by the later one, it takes that, as `db99b57e` did. Otherwise it is refused before anything is written. Peers pass the rule to an emptied node.

**The first fix missed format 5.** It took the report's word that the rule had changed under format 4. A tester of the fix formed a cluster with `1a600c86`, and ten adds applied twice.

**Tests.** `FoundingTest` holds 3,000 shapes to digests that the two old builds printed. `FoundingEvidenceTest` starts on real folders of `630ad18` and `4564687c`. Neither compiles without the fix; the differing digests show that the old code would fail.

**Cost.** `Founding` repeats about 80 lines of the balancer, on purpose. A folder of format 5 with such a shape reads its log twice, once.

**Left.** A node with no shard, in a cluster that an unreleased build of format 5 founded by the earlier rule, gets the wrong layout. It founds nothing, but may look for shards in the wrong place.
A cluster that an earlier upgrade has already forked stays forked. `status` warns of it, and the way out is a new cluster.
