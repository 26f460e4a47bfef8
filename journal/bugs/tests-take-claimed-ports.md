# Tests took ports that others had claimed

**Found by** a tester who read the tests, after a node of `FormatsTest` had once found its port taken. Who held it is not known.

**Cause.** `NettyNetworkTest` and the API's `ScriptedNode` drew ports from 20000 to 31999, among the ranges that `FreePorts` gives out.

**Fix.** Both take theirs from the system, as all other tests do, and `FreePorts` keeps below those. A peer that restarts keeps its port by a socket that never listens.

`FreePorts` also has only 88 ranges, which a process keeps until it ends, and the system tests start about as many clusters. So each class now has a process of its own.

**Cost.** A JVM's start for each class. No test shows the clash, which took chance.
