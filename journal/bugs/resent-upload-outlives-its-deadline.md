# An upload that was sent again outlived its deadline

**Found by** `ImportDeadlineTest.answersToLaterUploadsDoNotKeepOneWaiting`, which failed once on a saturated machine. The test was right, and is unchanged.

**Cause.** In the Java client, an answer to an upload put off the deadline of each upload with a later tag. One that is sent again gets a new tag, so answers to later uploads kept it waiting.

**Fix.** Those answers only restart its try. Only the uploads that were submitted before it earn it time.

**Test.** `ImportDeadlineTest.norDoTheyOnceItHasBeenSentAgainBehindThem` forces that order, and fails without the fix.

**Cost.** Such an upload ends as pending at its deadline, though it might have been answered later.
