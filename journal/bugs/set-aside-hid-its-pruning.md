# `set-aside` said nothing of pruned changes

- **Found by:** a tester of the operator's tools.
- **Symptom:** for a copy with 30 keys whose changes were past their retention, it printed nothing and exited with 0, as for an empty one.
- **Cause:** it began after the last pruned revision, and did not say so.
- **Fix:** it names that revision, and says that the file holds the keys. It names any hole too, and then exits with 1.
- **Cost:** none.
- **Test:** `SetAsideCopyTest`.
