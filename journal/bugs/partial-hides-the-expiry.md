# A partial's missing put was shown without its expiry

**How it showed.** A reader of the code found that `outcome` and the console left out the `ttl` and the adds. An operator who repaired a reservation as shown would take its amount for good.

**Cause.** `Words.of` and `transaction.js` were not changed when puts got expiries.

**Fix.** Both show them. It costs nothing.

**Test.** `WordsTest` and `ConsolePartialTest.aMissingPutIsShownWithItsExpiry`.
