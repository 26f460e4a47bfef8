# `import` refused some output of `scan --json`

**How it showed.** A tester of imports scanned a value of 800 kB and the key `1.5E+10`. Neither could be loaded.

**Cause.** The limit was held against the base64, and the guard against a spreadsheet's rounding was applied to JSON too.

**Fix.** The decoded bytes are measured, and the guard belongs to CSV. It costs nothing.

**Test.** `RowFilesTest.whateverAScanPrintsIsLoadedUnchanged`.
