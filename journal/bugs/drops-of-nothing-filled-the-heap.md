# Drops of a missing collection filled the heap

**How it showed.** A tester with `admin:acme.` asked again and again to drop a collection that did not exist. A node with a heap of 256 MiB exited after 770,000 calls.

**Cause.** Each request was recorded before any admission. The records waited in a queue without a bound, and each had a sync of its own.

**Fix.** A drop or an erasure is recorded when it has found its collection, just before it begins. That is decided on a fresh catalog, since an old one could hide a real drop. All records that wait share one sync.
At most 4,096 wait, and no token may have more than it leaves free. The others are counted as missing. A tester then hid a real drop behind 5,000 copies of another, so only repeats of a waiting call of the same token, method and collection are turned away (`repeatsOfOneDropDoNotHideAnotherOfTheSameToken`). A failure that quotes a long request is cut short.

**Tests.** `AuditTrailTest.whileTheDiskHangsAFloodIsCountedAndNotKeptAndOthersCallsStillAre` and `SmallRequestsTest.onlyADropOrAnErasureThatFindsItsCollectionIsRecorded`.
