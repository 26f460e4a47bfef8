# Concurrent JUnit tests shared one node

**Found by** a tester of the clients and connectors.

**How it showed.** Parallel classes that inherit a static `LandfallDev` saw each other's data, and the first to end stopped the node. Concurrent methods of a class with one instance had the same fault.

**The cause.** The extension had room for one node.

**The fix.** It keeps a node for each class or test that starts one, and knows which of them each thread is running.

**What was tried or rejected.** Making the second class wait can deadlock, since JUnit may run it on a thread of the first. An inherited thread-local would give a pooled thread the wrong node.

**Cost.** While several run, a thread that JUnit did not start cannot be matched to one, and gets an error that says so.

**Test.** `JunitExtensionTest.concurrentUsersOfOneFieldHaveANodeEach`. It failed before.
