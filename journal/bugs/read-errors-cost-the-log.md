# A start during read errors set an intact log aside

- **Found by:** a tester of the [fix for tables](read-errors-ended-the-cluster.md).
- **Symptom:** three nodes started while reads of their segments failed for 20 s. They renamed those `*.damaged`, and every group refused work for good.
- **Cause:** a read, open or rename that failed for 2.5 s counted as damage.
- **Fix:** a start tries such a call again until it works, or until all the node's groups are known to serve without it. The same rule holds for `identity`.
  - Meanwhile the node answers each hello with `NEEDS_COPIES`, and takes no other part.
  - Each caller then sends a `CopyOffer`: the groups in which that node may vote, and those of them that a majority has just confirmed the caller to lead.
  - The node gives up once the offers cover every group, and one comes from a catalog that the directory has confirmed. Storage that falters under three members leaves their group without a leader, so none of them gives up.
  - `landfall dev` has no peers, so it stops with its log in place.
- **Tried first:** reading `log/NEWEST`, to tell a bad sector from a bad disk. Errors that spared that file still cost the log, and so did those of an open or a rename. No test of one disk can tell the two apart.
- **Not chosen:** starting as a lost member and reading the log again later, as for tables. A replay happens once, and new blocks take the positions of those that it could not read.
- **Cost:** a node with a lasting bad sector in its log or identity counts as down, and not as empty, until every one of its groups has a leader. So after a power cut it must be named in `proceed-without`, and one stopped group keeps it from its others. The hello has a new field and a new reply.
- **Tests:** `threeNodesKeepFilesThatAloneFail` and `aLoneNodeWhoseIdentityNeverReadsIsRestored` in `ReadErrorsTest`, `ReceivedOffersTest`, and `DamagedDisksTest.aSectorThatCannotBeReadIsHealedLikeAnyDamage`.
