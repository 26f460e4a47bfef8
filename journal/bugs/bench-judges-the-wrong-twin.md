# `bench` could call a resent booking's right refusal wrong

**How it showed.** A tester found it by reading; two runs did not show it. A trace may send a booking twice at once. If one copy gave up and the other heard of that first, the other had no reading to explain the refusal.

**The cause.** The first answer for a name was judged, whichever copy got it.

**The fix.** A copy that gets a replay leaves the judging to its twin, which made the decision. If the twin is never judged, this copy is, at the end.
At first it was not, so two replays passed unjudged: a second reader found that (`ifBothAreToldThatTheOtherDid…`).

**Test.** `AuditTest.ofTwoCopiesOfABookingTheOneThatDeclinedItMustExplainWhy`, which fails without the fix.

**Cost.** None.
