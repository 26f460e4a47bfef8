# A node that healed itself ran at nice 19

**How it showed.** A reader of the code suspected it, and then damaged a table file under one of five real nodes. A merge met the damage, the node restarted itself, and all its threads had nice 19.

**The cause.** Merges lower their own thread's priority. Linux keeps the calling thread's value across an exec, and a process without privileges cannot go back.

**The fix.** `Restart` makes a thread when the node starts, and every restart runs there. Making it when it is needed would not do, since a new thread takes its maker's value.

**The same elsewhere.** By reading, only merges and RocksDB's pool for compactions are lowered. The threads of merges are made by the `Merger`'s own, which is not. What runs on them starts no other thread or process.

**Test.** `RestartTest.aRestartFromAThreadThatGivesWayKeepsTheNodesPriority`, which failed before.
