# Fast members spoil the elections that need a slow vote

**How it showed.** A tester gave two of five logs fsyncs of 4 s, and killed a third node. No group had a leader for 39 s, and five of nine had none after 60 s. Nothing was lost.

**Cause.** A member waits longer for votes only if its own log is slow. The two fast members need one slow vote, which takes 4 to 8 s, and stand again after 3 to 6 s.

**This is open.** No fix has been tried. The one to try is to let an election's patience go on doubling past `MAX_ELECTION_TICKS`.

**Test.** `SlowLogDrainTest.knownIssueFastMembersSpoilTheElectionsThatNeedASlowVote`, which is expected to fail.
