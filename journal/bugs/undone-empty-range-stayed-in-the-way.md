# An empty range stayed in an undo's way once it had been undone

**Found by** a tester, who followed the manual after [ranges had begun to leave marks](undo-passed-a-range-delete.md).

**How it showed.** A job deleted a customer's only card. A later transaction deleted that range, which was empty by then, and the customer. `undo` of both reversed the later one, and refused the job for good. If the range was all that the later one had, it was refused too, as having written no key.

**Cause.** An undo learns from a collection's changes which writers have been taken back. The undo of an empty range had no part in that collection.

**Fix.** It now has one, which deletes a range that can hold no key, and so leaves a change. An undo of that undo gets one by the same rule. To look the undo up in the ledger instead would have put it outside the check of the collection, so a redo could have slipped in between.

**Test.** `UndoTest.norIsOneThatWasEmpty`.
