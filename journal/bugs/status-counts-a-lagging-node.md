# `status` counted a node that lacked most of the log

**How it showed.** A tester of the operator's tools restarted a node that had missed 100 MB. `status` said "2 more failures" while it held 438 of 1,436 entries. After two more were killed, commits waited for it.

**Cause.** Only a member that was unconfirmed, or was being sent a copy, was reported as catching up.

**Fix.** A member is `lagging` if it lacks entries that its leader calls committed, and has not been level for 1.25 s or since it started. It shows under CATCHING UP and is not counted.

The follower says so, and not the leader. It learns who leads and what is committed from one message, so there is no moment at which it looks sound. Lagging does not make the node `UNCONFIRMED`: its vote is good, and a load balancer should not drop it.

**Test.** `FailuresToleratedTest.aNodeThatLacksMostOfTheLogIsNotCounted`.
