# Healing hid damage from the tests

**Found by** testers of the store. A retention of changes corrupted it, and the tests failed only when a node happened to crash.

**Cause.** A node that finds damage restarts itself under the same pid, and copies what it lacks. No answer shows that, and the tests looked only for exits and exceptions.

**Fix.** `Mishaps` and `tools/mishaps` look in the nodes' logs for a crash, a restart or damage. That fails a system test, a torture, and the scripts that measure a cluster of their own. The audit looks by itself.
A test that spoils a disk says so with `expectDamage`, and copying a running node's folder counts as that. That excuses the node's damage and restarts for the rest of the run, but no crash or bug.
`landfall bench` sees no logs, so each node counts its `mishaps`, also over its own restarts, and a run fails if that rises. `demo` looks in its nodes' logs, and the system tests in the output of each `landfall dev`.

**Test.** `MishapsTest` and `OwnStatusTest.aBenchmarkFailsIfANodeHealsMeanwhile`. Without its `expectDamage`, `DamagedDisksTest` fails and prints the logs.
