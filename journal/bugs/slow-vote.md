# Fast members spoiled the elections that needed a slow vote

**How it showed.** A tester gave two of five logs fsyncs of 4 s, and killed a third node. No group had a leader for 39 s, and five of nine had none after 60 s. Nothing was lost.

**The causes.** The first is the tester's. The simulator showed the others.

| What happened | Now |
| --- | --- |
| A member waited longer for votes only if its own log was slow. A fast candidate gave up after 6 s at most, and a slow vote takes 4 to 8 s | A voter whose vote has waited a heartbeat for its log tells its candidate so, for up to 15 s, and the candidate waits |
| The slow voter answered the other fast member's pre-votes together with its vote, so a new term began as the last was won | It drops pre-votes until two heartbeats after its vote has gone out |
| The leaders that survived stepped down after 15 s without a commit, while the slow voters were still catching up | That time starts again whenever such a voter takes entries |
| A slow log that was idle for a moment passed for fast, so groups went home to it and left again | A log also counts as slow while its last write took 750 ms or more |
| A leader went home although that election needed a slow vote | It stays until a majority is prompt |

An election that needs no slow vote is repeated as soon as before, since the fast members' pre-votes are enough.

**The tests.** `SlowLogDrainTest.fastMembersDoNotSpoilTheElectionsThatNeedASlowVote` and `aLeaderDoesNotGoHomeWhileThatWouldNeedASlowVote` fail without the fix. In the tester's scene the dead node's groups now
have a leader that has committed after 15 to 36 s, and the others keep theirs. That is a pre-vote, a vote and two rounds of entries, each of one or two fsyncs.

**The cost.** No message changed: the voter sends the note that it would send a leader. If two hung voters each hold a different candidate, and no third member can stand, the group waits up to 15 s longer.
A leader that is cut off from a sound voter now stays for as long as a stalled one is catching up.

**Failed attempts.** Doubling each election's patience up to 15 s needed five terms of a slow sync each, which took about a minute, and would have slowed recovery with fast disks too.
A candidate that gave up once anyone had refused it lost elections that the slow votes would have decided. And a voter that fell silent after 7.5 s without a sync brought the livelock back just above that mark.

**Mended later.** A member that is being drained asks its peers whether it has been removed once it has had no leader for a while. If their logs are slow, `status` [called that a cold start](slow-election-called-a-cold-start.md).
