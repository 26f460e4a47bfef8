# `bench` failed a sound run under a retention of changes

- **Found by:** the developer who ran the benchmark under a short retention, after a retention had been found to corrupt the store.
- **Symptom:** `wrong` was 0, `unchecked` was large, and the exit code was 1. Replicas were compared by their keys alone, though the corruption had shown in their changes.
- **Cause:** the check read the changes after the run, when they were gone.
- **Fix:** if changes have a retention at the start, `FollowedChanges` reads them during the run. The leaders' go to temporary files, which the unchanged judge reads afterwards. Each voter's go into its digest.
  Without a retention nothing is read during the run.
- **What would not do:** keys and outcomes do not show the place of a counter's change, on which bounds and reads depend. And a change cannot be judged as it comes, since its answer may come later, or to another generator.
- **Cost:** under a retention the cluster serves every change six times during the measurement, so figures from before and after this fix do not compare. The files take about 0.7 KB for each Tidewell booking.
- **Tests:** `BenchTest.aRunUnderARetentionIsCheckedWholeThoughItsChangesAreGone` and `FollowedChangesTest`.
