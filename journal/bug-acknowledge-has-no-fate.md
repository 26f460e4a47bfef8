# The 404 of an acknowledgement did not give the name's fate

**How it showed.** A review found it by reading, and a test then showed it. To acknowledge an unknown attempt of a name that had landed gave a 404 with no fate, and the advice to send that ID again or resolve it.
Nothing could have landed twice.

**The cause.** `Partials` built that refusal apart from the lookup's, without the fate.

**The fix.** It gives the fate as a lookup does, so the advice is that of the name.

**Test.** `NameFateTest.soDoesTheRefusalToAcknowledgeAnUnknownAttempt`, which fails without the fix.

**Cost.** None. The message already had the field.
