# A token that ended failed calls that its session had already taken

**Found** with the Node.js client, whose calls share a session.

**How it showed.** A call that came after the token's end closed the session. Earlier calls then failed as `UNAUTHENTICATED`, though they could still commit, and their caller could no longer ask.

**The cause.** `ServerSession` ended at the first refusal, with its answers unsent.

**The fix.** It refuses each later call, answers those that it took, and then ends. It waits 6 s at most.

**Test.** `ServerSessionTest.callsThatWereTakenBeforeTheTokenEndedAreAnsweredBeforeTheSessionEnds`.
