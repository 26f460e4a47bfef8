# `import` changed keys and numbers

**How it showed.** Testers of backups and of connectors each loaded the key `"Ann "`, and `--overwrite` replaced `Ann`. The JSON number `1e3` became the key `1E+3`.

**Cause.** `Template.fill` stripped every cell, although `CsvRows` had already trimmed those without quotes. Numbers went through `BigDecimal`.

**Fix.** Cells are used as they were read, and `JsonRows` keeps a number's text.

**Test.** `RowFilesTest.numbersKeepTheirSpelling`, and the seeded round trips `whateverAScanPrintsIsLoadedUnchanged` and `anyTableThatACsvWriterQuotesIsLoadedUnchanged`.
