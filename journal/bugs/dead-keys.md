# Deleted and pruned keys kept their space

**How it showed.** Two minutes after 50,000 keys were deleted and their changes pruned, the nodes' tables still held their values. And a node that restarted just after a retention had pruned its outcomes never gave their space back.

**The cause.** The count of dead bytes, which decides when a family of keys is compacted, heard only of deleted ranges, and was kept only in memory.

**The fix.** `DeadSpace` counts single deletions too, by looking up the size of sixteen in each batch. RocksDB's own count of deletions would not do: a few large rows among many small ones can be most of the space.
The count is a row of the store, written just after the deletions. Deletions that are still buffered are given to RocksDB twice a minute, since a quiet node may not flush for days.

**The test.** `RocksStoreTest.theSpaceOfDeletedKeysIsGivenBack`. Three of its four cases failed before.

**What is left.** A large value that is overwritten by a small one is not counted, and goes when RocksDB next merges its run. A scan still steps over deleted keys until then, or until a third of their family is dead.
A folder of an earlier build starts with a count of nought.
