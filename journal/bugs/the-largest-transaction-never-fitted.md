# The largest transaction never fitted its own leader

**How it showed.** A tester sent 5,000 expiring puts with eight adds each to an idle node with a heap of 256 MiB. The node that led their groups answered 429 at every try, and the others took it.

**Cause.** The request was charged 23 MB for its decoded form until it was answered, though that is garbage once the call has been planned. The leader on the same node then found the tenant's share used up.

**Fix.** Through its `Holding`, a large submit or finish shrinks its charge to what it still keeps, before its transaction is sent on. A usual finish that has lost decodes its request again, so it first takes the whole charge back. If there is no room for that, it gets 503 and is sent again.

**Tests.** `BulkHoldingTest.theLargestLeavesRoomForItsOwnLeaderOnceItIsSubmitted`, and `SmallRequestsTest.aSubmitGivesBackItsDecodedFormOnceItIsPlannedAndAReadWithATurnItsPlace`.
