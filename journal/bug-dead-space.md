# A restart forgot which space was dead

**How it showed.** 58 MiB of keys that a copy had replaced stayed on the disk, if the store was opened again before it had reclaimed them.

**The cause.** `Reclaimer` counted dead space only in memory.

**The fix.** At its start a store measures the keys of each group's earlier generations, and looks for deleted ranges in the history's tables.

**The test.** `RocksStoreTest.theSpaceOfADroppedGroupIsGivenBackThoughItSharesEveryFile`, after a restart. It fails without the fix.

**The cost.** One estimate of size at each start for each group that has had a copy. A copy that was abandoned, and never followed by another, is still forgotten.
