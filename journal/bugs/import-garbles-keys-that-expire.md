# `import` stored a scanned key's whole line as its value, if the key expires

- **Found by** a tester, who loaded the output of `scan --json` as the manual says.
- **Cause.** Scans had gained the field `expiry`, which made the line "any other row". The lines of `export --json`, with `ttl`, went the same way.
- **Fix.** Such a row is refused by its line, and nothing is loaded, unless the value's column is named.
- **Why not load it.** Without its expiry a reservation would stay for ever. With it, the copy and the original would both give the stock back.
- **Test:** `RowFilesTest.aScannedKeyThatExpiresIsRefusedUnlessItsValueIsNamed`.
