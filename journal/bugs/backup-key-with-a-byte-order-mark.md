# A backup's key with a byte order mark or a space "held no key"

- **Found by** a tester, who saved the key as an editor does.
- **Cause.** Only line ends were taken out before the Base64 was decoded.
- **Fix.** The mark and all white space are. No key that was read before is read differently.
- **Test:** `BucketInputTest.aKeyIsTheSameHoweverItsFileWasSaved`.
