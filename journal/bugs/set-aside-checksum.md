# A damaged copy in `set-aside/` was listed as sound

**How it showed.** With one bit of a `.rows` file changed, `landfall set-aside` showed a wrong value. With a length of zero it showed nothing. Both exited with 0.

**The cause.** The file had no checksum.

**The fix.** It ends with a magic number, its format and a CRC32C. The whole file is checked before any of it is parsed.

**An attempt that failed.** The first fix checked at the end, and took a file that ended before its checksum for an older one. So a file that had lost four bytes
was not checked at all, and a damaged length was believed first.

**The test.** `SalvageTest.aCopyThatWasSetAsideShowsNoRowOnceAnyByteHasChangedOrIsMissing`, which fails without the check.

**The cost.** The format changed, so a file of an earlier build needs that build. The command reads the file twice, and lists nothing of a damaged one.

**A second reading.** By reading: an empty file, one shorter than its trailer, a wrong length and another format are all refused before any row is shown. Nothing was found.
