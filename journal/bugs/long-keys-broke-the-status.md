# A writer's long keys broke the administrator's status

**How it showed.** A tester had the waiting room call keys of 1 MB saturated. The node's status then got 503, its metrics had 2 MB, and a line of its log had four million characters.

**Cause.** A finish's keys reached the room before any submit had checked them. The record of saturated keys and that of known lines are bounded only by their number of keys.

**Fix.** A finish that claims to have read such a key gets 400. A key that the function only drafted is kept out of the room, and is refused with its submit. To refuse that one at once would be wrong, since it may come of reads that never held together, and the function must then run again.

**Tests.** `SmallRequestsTest.aDraftedKeyThatIsTooLongGetsNoLineInTheRoom` and `aRunsNameAndTheKeysThatItHasReadAreCheckedWhereTheyEnter`.
