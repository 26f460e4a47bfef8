# The console misled operators who closed a partial

**How it showed.** A tester of the console had a second operator's note vanish without a word. After a lost repair the page still advised its ID, which gets 409. A failed acknowledgement showed late, and a note of one space was taken.

**Cause.** The page ignored the answer's closure, never looked the repair up, and drew a refusal only after its next lookup had succeeded.

**Fix.** It compares the closure with the note, advises the repair's next ID, draws at once, and wants a note that is not blank. An open partial's page makes one more lookup every two seconds.

**Test.** The last four of `ConsolePartialTest`.

## An acknowledgement that timed out, and had landed

The page kept the failure's words, "send the same call again", under "Closed". It now keeps the note, and judges it by the closure each time that it draws. `ConsolePartialTest.anAcknowledgementThatTimedOutIsJudgedByTheClosureThatFollows` tests that.
