# `import` skipped a part of a new file

**How it showed.** A tester of connectors loaded a daily file into two collections. One went 10, 20, 10 and the other 5, 6, 7. The cluster ended with 20 and 7.

**Cause.** Batches were named after their own collection's rows alone, so the third file's 10 passed for the first's.

**Fix.** The names depend on the whole import. Those of an import into one collection are as before. One into several cannot be resumed across this upgrade.

**Test.** `ImportRowsTest.aNewFileIsLoadedWholeAlthoughOneCollectionsRowsAreAsInAnEarlierOne`.
