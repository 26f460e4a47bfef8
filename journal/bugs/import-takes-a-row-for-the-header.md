# `import` took a data row for the header

**How it showed.** A tester of connectors had the cell `lane|id|price` in a file with commas. Five rows became two wrong keys, and it exited with 0.

**Cause.** Of the headers that each separator gave, the widest won, whatever its line.

**Fix.** The earliest wins. That alone would take the title `Shipper` for a header of one column, under which any line is a valid row. So such a file is refused if a wider header follows.
The first version forgot a header if a stray quote came after it, and so no longer named that quote's line. A tester of the fix found that.

**Test.** `RowFilesTest.aDataRowIsNeverTakenForTheHeader` and `aTitleThatCouldBeTheHeaderIsRefused`.
