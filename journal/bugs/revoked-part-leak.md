# One revoked part kept every later one in memory

**How it showed.** A busy collection's leader ran out of heap under ordinary traffic, while one revoked part stayed open.

**Cause.** A released reservation kept its link to the one that was staged after it, which kept the next, and so on. Each kept its whole part, and nothing was charged.

Its link to the one before it did the same for the parts that were staged at the time, so many small revoked parts could keep many large ones.

**Fix.** `Slot.release` clears both links.

**Test.** `RevokedMemoryTest`.

**Cost.** None.

**A second reading.** By reading, both links of a released need are cleared, and the one loop that releases holders takes the next one first. Nothing was found.
