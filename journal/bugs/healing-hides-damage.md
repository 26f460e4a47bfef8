# Healing hid damage from the tests

**Found by** testers of the store. A retention of changes corrupted it, and the tests failed only when a node happened to crash.

**Cause.** A node that finds damage restarts itself under the same pid, and copies what it lacks. No answer shows that, and the tests looked only for exits and exceptions.

**Fix.** `Mishaps` and `tools/mishaps` look in the nodes' logs for a crash, a restart or damage. That fails a system test, a torture, and the scripts that measure a cluster of their own. The audit looks by itself.
A test that spoils a disk says so with `expectDamage`, and copying a running node's folder counts as that. The node is then excused for the rest of the run.
`landfall bench` alone cannot tell, since it sees neither the logs nor the faults.

**Test.** `MishapsTest`. Without its `expectDamage`, `DamagedDisksTest` fails and prints the logs.
