# One 503 made a backup accept a store that ignores conditions

- **Found by** a tester.
- **Cause.** The check writes the first object again, and wants a refusal. After any failure, the repeat found that the object exists and sent nothing, which passed for a 412.
- **Fix.** [The write is repeated](repeated-write-meets-a-403.md).
- **Left.** If that object has over 64 KiB and the connection breaks during just this write, the check still passes. The next start makes it again.
- **Test:** `S3BucketTest.oneFailureDoesNotHideThatTheStoreIgnoresConditions`.
