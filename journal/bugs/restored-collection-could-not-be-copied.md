# A restored collection could not be copied

**Found by** a tester.

**How it showed.** After a restore to before a drop, `restore --collection` refused that collection for ever, with "the backup lacks its changes after revision 0".

**Cause.** `LaterErasures` took every higher number with the same name for a successor. One was the restore's placeholder, which has no changes.

**Fix.** It asks `Namesakes`, as [the export does](export-called-a-restored-collection-dropped.md).

**Test.** `UndoTest.aCollectionThatARestoreBroughtBackCanBeCopied`.
