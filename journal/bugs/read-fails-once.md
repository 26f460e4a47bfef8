# A read of the store that failed once was taken for damage

**How it showed.** By reading, and then with reads of RocksDB's files that really failed for 300 ms. The first such error marked the state as damaged, so the node restarted and copied all of it, or waited for room to do so.
A salvage that met the error gave up the groups that it was reading. On shared storage that can happen to three replicas at once, and their groups then refuse work for good, with no byte damaged.

**The cause.** Only the log, the identity and the opening of the store tried again.

**The fix.** Lookups, scans, the scrubber and the salvage try again for 2.5 s. A scan goes on after its last row. RocksDB cannot repeat a compaction that failed, and takes no writes after it.
So the node reads that file itself, and if it can within 2.5 s, it restarts without marking the state. Wrong bytes are still damage at once.

**The test.** `FalteringDiskTest`. Each of its cases fails with the retries taken out.

**The cost.** A bad sector is acted on up to 5 s later, and its reader waits meanwhile. A salvage waits 2.5 s for each stretch of groups that it cannot read. An error that lasts longer is still damage.

**A bug that this brought.** The reproduction of an earlier bug, a sector that cannot be read, failed again: the node's own reading of the file did not meet the error, so it restarted until it gave up, and never healed.
It now reads by position, as RocksDB does, and a second error within the hour is damage.

`DamagedDisksTest.aSectorThatCannotBeReadIsHealedLikeAnyDamage` was said to have that scene, but passes without the fix: its sector is met while the store opens, which is another path.
In `aSectorThatFailsAgainAfterARestartIsDamage` the running node meets it, and only in RocksDB's reads. Without the limit of one restart, that node gives up after three. Reading by position only saves that one restart. `BadSectorTest` fails without it. Its injected fault spares sequential reads, which a real bad sector would not.
