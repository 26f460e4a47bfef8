# A file that could not be opened stopped its node at every start

**How it showed.** Opening one table failed with `EIO`. The node exited with 70 each time, where the manual promises that it heals.

**The cause.** Only a failed *read* was taken for damage.

**The fix.** `EIO`, `EUCLEAN` and `EBADMSG` are damage too when a file is opened for reading, or asked for its size or existence. So they are when a segment of the log is opened.
Neither RocksDB nor the JDK gives an error's number, and its text follows the locale. So a store sets the process's `LC_MESSAGES` to `C` when it opens. That
also mends the older checks for a full disk and a missing file.

**The tests.** `StoreFailureTest`, and `FileSharedLogTest.aSegmentWhoseInodeCannotBeReadIsDamage`. Each fails without its fix. The errors are injected: no bad device, and no translated C library, was at hand.

**A file that cannot be renamed.** A damaged state is set aside as a whole folder, but a segment was renamed, and a ruined inode fails that too. So did deleting a ruined spare. The node stopped at every start.
A start now renames each such file to its own name. If that goes on failing, `LogFolder` moves the others into `log/moved/`, where the log then stays, and an empty file stands for the ruined one, so the scan finds ordinary damage.
A crash during the move is harmless. Setting the whole log aside would have lost its intact part, and cannot be done to a mount point. Three tests of `LogFolderTest` fail without the move.
It costs up to 5 s for each ruined file, once. An earlier build does not look in `log/moved/`.
A move that was cut short leaves a sound log that ends early, so `export` takes it for damaged. `LogFolderTest.aLogThatIsHalfMovedIsReadAsDamaged` fails without that.

**The cost.** The system's errors are always in English.

**A second reading.** The fix brought a new fault: one passing `EIO` when a file was opened now set the log or the state aside, where it used to stop the node harmlessly. On shared storage that could spoil three replicas at once.
A start now tries again for 2.5 s, as it does for a sector of the log. `aSegmentThatCannotBeOpenedForAMomentIsNoDamage` failed without that, and `StoreFailureTest` covers the store's retries with injected errors
(`aTableThatCannotBeOpenedForAMomentIsNoDamage` was seen to fail with them taken out). A running store [tries again too](read-fails-once.md).

**A third reading.** By reading, only errors of the disk are tried again, and a failed try closes the store. Each segment that stays unreadable adds 2.5 s to the start.
