# Seconds of 403 or 404 from the store ended a following backup

- **Found by** a tester, with a proxy that had no store behind it for 4 s.
- **Cause.** Both answers were final, also after the store had worked.
- **Fix.** Once a write has succeeded, every failure is repeated for as long as the command's patience lasts. Before that, wrong credentials are still named at once.
- **The same mistake.** After each write a backup asked with a HEAD whether its chain's first object still exists. A HEAD's 404 has no code, so a proxy's 404 passed for a deleted chain, and the backup deleted the object that it had just written. It now reads the first byte, and heeds only `NoSuchKey`.
- **Cost.** Credentials that may write and not delete make `--keep` wait and warn, where it used to exit.
- **Test:** `S3BucketTest.aStoreThatHasTakenAWriteIsAskedAgainWhateverItSays`.
