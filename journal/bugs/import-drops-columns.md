# `import` dropped columns named `revision` and `transaction`

**How it showed.** A tester of imports loaded `key,transaction,revision,value`, and only the value was stored.

**Cause.** Any row with those names passed for the output of `scan --json`.

**Fix.** Only a JSON row does whose `revision` is a string of digits, beside `text`, `int` or `bytes`. A user's row of exactly that shape cannot be told from a scan's.

**Test.** `RowFilesTest.onlyAScansRevisionAndTransactionAreLeftOut`.
