# `audit` and `undo --label` passed over transactions in silence

**Found by** a tester, with a token for one collection.

**How it showed.** A job's transaction also wrote another collection. `audit --label`, `audit --token` and `undo --label` left it out, and exited with 0. The table of `audit` also lacked transactions that wrote no key.

**Cause.** The stream blanks the label and the token of a transaction with withheld parts, and the filters compared the blanks. The table had one row for each change.

**Fix.** Both commands name each such transaction, and exit with 1. So a narrow token's search fails beside any other application's wider transaction. A transaction without changes gets one row.

**Test.** `UndoCommandsTest.aTokenThatCannotSeeALabelIsToldSoAndATransactionWithoutKeysIsListed`.
