# `export` gave a short copy with no warning, once the damaged node had been started

**How it showed.** A tester changed one byte of a node's log and emptied three disks. `export` gave 50 of 100 keys, and warned. After the node had been started and stopped, it gave the same 50 and did not warn.

**Cause.** A start cuts the log back to an intact one, and records the loss in each member's hard state. `export` looked only at the log.

**Fix.** It also warns if the hard state says that entries were lost and the log has yet to reach its floor. By the tester's reading, it warns of an [unfinished move of the log](unreadable-inode.md) too.

**Test.** `StoppedNodeTest.anExportWarnsOfDamageThatAStartHasFound`.
