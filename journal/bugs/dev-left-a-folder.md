# `landfall dev` could leave a temporary folder

- **Found by:** reading.
- **Symptom:** a `dev` that cannot bind its port ends, and a folder stays.
- **Cause:** the API and the node start at once. The exit deleted the data while the other thread was still unpacking RocksDB, or had yet to make `log/`.
- **Fix:** the exit waits until the store and the log are open.
- **Cost:** such an exit takes that much longer.
- **Test:** `DevTest.aStartThatCannotBindLeavesNothingBehind`. It depends on the race, so the old code can pass it.
