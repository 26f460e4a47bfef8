# One 503 ended a backup, if the store answers 403 for a missing object

- **Found by** a tester, with a store that imitates credentials for one path.
- **Cause.** Each repeat of a write first asked whether the object exists, and that 403 was final.
- **Fix.** It asks only after the connection has broken during a large write, which is the case that the question was for. If the question fails, the write is repeated.
- **Test:** `S3BucketTest.aWriteIsRepeatedThoughTheStoreWillNotSayWhatIsMissing`.
