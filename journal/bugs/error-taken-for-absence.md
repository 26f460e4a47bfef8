# A failed look for a file was taken for its absence

- **Found by:** reading, after [read errors had cost a log](read-errors-cost-the-log.md).
- **Symptom:** a node whose disk failed the `stat` of `identity` started empty, and set all its data aside.
- **Cause:** `Files.exists`, `Files.isDirectory` and `File.list` give the same answer for any error as for a file that is not there.
- **The same mistake elsewhere:**
  - A failed listing of `set-aside/` made a member discard the log that follows a state in there, and made `export` pass over that state.
  - A failed look could drop a loss warning, write over a set-aside copy, or let `export` read the folder that a log had left.
  - `certs` could replace an authority's keys, and `cluster` could start a node without security or write over its own record.
- **Fix:** only "no such file" means absence. A start stops in words, and its supervisor tries again. A running node takes the file to be there.
- **Cost:** a node whose `identity` has a ruined inode must be emptied by hand.
- **Test:** `ReadErrorsTest.anIdentityThatCannotBeLookedForIsNotTakenToBeAbsent`.
