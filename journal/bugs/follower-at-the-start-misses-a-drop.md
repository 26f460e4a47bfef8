# A follower at position 0 passed into a namesake

**Found by** a tester, in all three clients.

**How it showed.** A follower of an empty collection was paused while that was written, dropped and created again. It went on in the new one with no error. The manual's way to read what a part wrote gave another transaction's writes for revision 1.

**Cause.** An `after` of 0 means the first change of whichever collection has the name. The clients kept sending it until they had a change.

**Fix.** They go on from an empty page's cursor, and send revision 0 with a cluster's ID as a cursor. The node takes such a cursor for the start if no earlier collection had the name, so it still works in one that was created after a restore.
The node alone could not mend it: earlier clients send 0 with the cluster's ID on their second page, also in a namesake that they rightly follow.

**Cost.** A program that starts a namesake at revision 0 with a cluster's ID must give an empty cursor instead.

**Test.** `FollowerAtTheStartTest`, its twins in `scripted.test.ts` and `test_workers.py`, and `ConformanceTest.aFollowerResumesFromACursorOfThisCollectionAndClusterAndFromNoOther`.
