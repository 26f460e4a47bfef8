# `status` counted followers that could elect nobody

**How it showed.** A tester of the operator's tools preferred one of three zones for the leaders, and cut the link between the other two. `status` and the console said "2 more failures". The two preferred nodes were killed, and nothing committed.

**Cause.** Both counted every voter that was in touch with the leader. Nobody looked at the links between followers.

**Fix.** Nodes already probe every peer that shares a group with them. Each now reports those that have been silent for 2.5 s beyond what makes a peer silent, so that a pause does not change the count. `VotersInTouch` drops the voter with the most broken links until the rest all hear each other, for both the command and the console.

A star of three would be enough to elect its centre, but only if the centre has the best log. So the count asks for a clique, and may be too low.

**Cost.** None on the path of a booking. An idle cluster probes every 2 s, so there a broken link takes 12 s or more to show.

**Test.** `FailuresToleratedTest.followersThatCouldElectNobodyAreNotAllCounted`.
