# A token that could only read a collection blocked an undo there

**Found by** a tester, with the example token of the manual.

**How it showed.** The tenant read a job's UUID from a key, and declined `ID~undo`. Or it committed `ID~undo~undo` in its own collection, and `undo` reversed that and exited with 0.

**Cause.** A random UUID needs no owner because nobody can guess it, and that was extended to its endings. `Undo.lastRedo` believed any name of that form.

**Fix.** A token that may not write everywhere gets an undo's name only if the transaction has landed, and it may write all that this wrote. That costs one lookup for each call with such a name. `lastRedo` follows a name only if the undo before it has committed in the same collections.

**Test.** `UndoCommandsTest.aTokenThatMayNotWriteWhatAJobWroteCannotTakeTheNamesOfItsUndos`, `UndoTest.aNameThatOnlyLooksLikeThatOfARedoIsNotTakenForTheJob`.
