# With a store that does not list in order, a restore took an old cut

- **Found by** two testers, with a proxy that lists in the order of a hash, as S3's directory buckets may. `restore` and `verify` exited with 0 and lacked a confirmed write.
- **Cause.** The newest object was taken to be the first of a listing of one. Downloads and deletions trusted the order too.
- **Fix.** A whole listing is sorted. The first hundred names count as the newest only if they are consecutive and in order. Otherwise all are listed.
- **Weighed.** Asking whether the next number is free would miss later objects behind a gap, and some stores answer 403 for a missing object. Always listing all takes 87 requests for each day of a follower.
- **Test:** `BucketBackupTest.theNewestCutIsFoundInWhateverOrderTheStoreLists`.
