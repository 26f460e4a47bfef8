# A partial's missing put was shown without its expiry

**How it showed.** A reader of the code found that `outcome` and the console left out the `ttl` and the adds. An operator who repaired a reservation as shown would take its amount for good.

**Cause.** `Words.of` and `transaction.js` were not changed when puts got expiries.

**Fix.** Both show them. It costs nothing.

**Test.** `WordsTest` and `ConsolePartialTest.aMissingPutIsShownWithItsExpiry`.

## A put that had landed was still shown as permanent

That fix covered only the actions that a partial gives back. What had landed came from the collection's changes, which left the timer out, and so did every read.
They [now give it](../expiry.md#showing-a-keys-expiry), and the page and the command show it. `ExpiryShownTest` and `ConsoleWordsTest` test that.
