# Expiries whose adds cannot apply delayed the others

**Found by** a tester of the core. Beside 500 keys that each add to a counter which holds text, sound keys expired 185 s late at round trips of 70 ms. Nothing was lost.

**Cause.** A refusal names one counter. The batch went again without that counter's keys, so it took up to 256 transactions in a row.

**Fix.** The rest goes again in 16 shares, side by side, so a sound key is in at most three transactions. With two halves it was in nine, and still 5 s late.

**Cost.** Up to 15 more transactions for a batch that has one such counter.

**Test.** `ExpiryTest.manyCountersThatTakeNoAddDoNotDelayOtherKeysByARoundEach`.
