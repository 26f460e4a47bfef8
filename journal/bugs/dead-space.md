# A restart forgot which space was dead

**How it showed.** 58 MiB of keys that a copy had replaced stayed on the disk, if the store was opened again before it had reclaimed them.

**The cause.** `Reclaimer` counted dead space only in memory.

**The fix.** At its start a store measures the keys of each group's earlier generations, and looks for deleted ranges in the history's tables.

**The test.** `RocksStoreTest.theSpaceOfADroppedGroupIsGivenBackThoughItSharesEveryFile`, after a restart. It fails without the fix.

**The cost.** Two estimates of size at each start for each group that has had a copy.

**A second reading.** A copy that was abandoned, and never followed by another, was still forgotten. Deleting one now marks the group's live generation, even the first, and a start measures both sides of that.
The mark has the form that it always had. `theSpaceOfAnAbandonedCopyIsGivenBackAfterARestart` fails without this.
