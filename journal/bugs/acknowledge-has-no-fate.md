# The 404 of an acknowledgement did not give the name's fate

**How it showed.** A review found it by reading, and a test then showed it. To acknowledge an unknown attempt of a name that had landed gave a 404 with no fate, and the advice to send that ID again or resolve it.
Nothing could have landed twice.

**The cause.** `Partials` built that refusal apart from the lookup's, without the fate.

**The fix.** It gives the fate as a lookup does, so the advice is that of the name. So does its sibling, the 409 while a repair is open, whose advice stays the same.

**Test.** `NameFateTest.soDoesTheRefusalToAcknowledgeAnUnknownAttempt` and `CoordinatorTest.thatRefusalGivesTheNamesFate`, which fail without the fix.

**Cost.** Those refusals are larger. The message already had the field.

**A failed attempt.** At first that 409 also named the partial as its own `other_attempt`. The simulator's `true-refusals` caught that in 82 of 300 seeds.
