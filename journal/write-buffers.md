# Write buffers of our own, in front of RocksDB

**The problem.** A booking cost about 106 µs in the five stores. Half of that was RocksDB inserting rows into its write buffer, a skip list: each save's keys
fell between those of the group's earlier saves, so every row was a search through cold memory.

**What was built.** A save is appended to its group's buffer, outside the heap. At a flush each buffer is sorted once, only the last change of each key is kept,
and RocksDB gets it as one batch. Nothing stored has changed.

**What it gives up.** A crash used to take all groups back to one moment. Each now goes back to its own, which is all that the applied index needs.
