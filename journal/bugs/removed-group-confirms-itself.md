# An old copy of a removed group confirmed itself

- **Found by** a developer's run of the simulator. Seed 2000000000014 at `3d387ffe` ended in "a member counts although it has forgotten: node 3 in term 1 of drops-1#19, after 2".
- **Cause.** That collection had been dropped and its group removed. A removed group is never moved, so the catalog keeps its last placement while those five nodes leave or lose their disks. Here all five came back on disks from before the drop. Node 3 searched for a later configuration, and learnt a catalog that had the removal. But `FormerVoters.whereabouts` gave it the old placement, which was just the five that had answered. So it found nobody missing, and took part in Raft again from its old term.
- **What it could do.** We found no wrong answer. A node whose catalog has the removal passes no call to the member, and deletes it once that catalog is saved.
- **Fix.** A removed group has no whereabouts, so the search never ends, and the member stays unconfirmed until it is deleted. It costs nothing.
- **Test:** `FormerVotersTest.aRemovedGroupIsNowhereSoThatNoOldCopyConfirmsItself`. Later commits play that seed differently, so it was replayed at `3d387ffe` with only this rule added. Five searches then met the removed group, and every promise was kept.
