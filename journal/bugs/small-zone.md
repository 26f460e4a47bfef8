# A small third zone stopped protecting groups

**How it showed.** With zones of 12, 12 and 1 nodes, one join put three members of 69 of 81 groups in one zone. So did a drain, or a death, with 14, 14 and 2.

**The cause.** `Cells` held groups to a spread only if there was one such set of five for every 25 nodes. A first fix refused the drain, and left the join.

**The fix.** Groups are held to surviving a zone whenever any five nodes would. The limit of 25 is left for machines. A `replace` by a node of another zone
no longer makes that a group's third member there, if another node can take the group.

Refusing the join was the other way. It would not have covered a death, or a cluster that is formed so, and would stop one that grows a zone at a time.

**It made a second bug.** A lone node in the third zone makes one cell of the whole cluster. With 1,000 nodes one look then took 9 s, which would have
[frozen the directory's leader](long-look.md). `Walks` and `Swaps.level` now bound that work, and with 3,000 collections a period took at most 0.15 s of processor time.

**Test.** `SmallZoneTest`, which checks every group after every period.

**Cost.** That lone node is a member of every group, and a peer of every node, even if its zone is a typing error. The manual says so.

**A second reading.** Every `replace` counted as a forced drain. So if the new node was silent for 15 s, groups took a third member in another zone, though nobody had said `--force`.
Now only a replacement in another zone counts so (`SmallZoneTest.aReplacementThatIsLate…`). Random joins, drains, cancels, replacements, elections and nodes that fall silent and return
broke the promise in 3 of 420 runs before that change, and in none of about 700 after it.
