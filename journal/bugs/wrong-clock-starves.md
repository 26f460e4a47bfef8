# One wrong clock starved a hot key's other callers

**How it showed.** Two applications read and wrote one key, and the clock of one was a minute behind. The other committed 10 calls in 40 s where the first committed 10,692. A clock that was ahead
starved its own application. A node's wrong clock did the same to the HTTP callers that it dated.

**Cause.** The oldest transaction goes first, and each client or gateway took the age from its own wall clock.

**Fix.** Each second a node asks the members of one group for their time, and holds its own clock within the bounds that a majority gives (`ClusterClock`, `ClockBounds`). That time dates calls that give no age, and is in the answer to a ping.
Both clients hold their clocks within the bounds that pings give. A client's first `transact` waits for a ping, or a short-lived process would never be corrected. A clock that is right is never changed.

**Tests.** `WrongClockTest` in the simulator, `LandfallTest.evenTheFirstCallIsDatedByTheClustersClock`, and its twin in `retry-cases.test.ts`.

**Cost.** Five small questions a second for each node. A ping every 2 s for a client that runs `transact`, and one more round trip for its first call, or its first after a minute's rest. `Route` has a new field, `wall_micros`.

**An age that is set by hand.** A review found that a node still believed any `since_micros`, since it cannot tell a wrong clock from a long retry. It now believes one only with the new field `dated_by_ping`,
which both clients set once a ping has told them the time. It dates every other call itself. The ledger gives a retry its first attempt's age, and a collection's leader gives the retry's reads the same (`EarlierTurns`).
`WrongClockTest.callersThatGiveTheirAgeByAWrongClockShareAHotKey` was expected to fail, and now passes. A caller that sets the field falsely is still believed.
The cost is that a hand-set age, or one from a client of an earlier build, is ignored: its first attempt is dated anew at each call. Its part can then be older than a write that it was shown and that still waits,
and is found stale at once (`TentativeReadsTest.aPartDoesNotWaitForAWriteThatItsOwnClaimKeepsWaiting`).

**What failed.** Letting no newcomer pass a reader that had waited for 2 s: calls still took 22 s, and the key's rate collapsed.

**A second reading.** A node that has only just started tells a ping no time, and both clients took that for an answer, so they went by their own clocks for 2 s more, and for one call after that. The next call now asks again
(`aNodeThatDidNotKnowTheTimeIsAskedAgainByTheNextCall` and its twin, which failed before). Only a call whose own ping meets such a node is dated by the node. By reading, the wait for a ping ends at the call's deadline, or when the client is closed.
