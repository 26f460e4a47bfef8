# One wrong clock starved a hot key's other callers

**How it showed.** Two applications read and wrote one key, and the clock of one was a minute behind. The other committed 10 calls in 40 s where the first committed 10,692. A clock that was ahead
starved its own application. A node's wrong clock did the same to the HTTP callers that it dated.

**Cause.** The oldest transaction goes first, and each client or gateway took the age from its own wall clock.

**Fix.** Each second a node asks the members of one group for their time, and holds its own clock within the bounds that a majority gives (`ClusterClock`, `ClockBounds`). That time dates calls that give no age, and is in the answer to a ping.
Both clients hold their clocks within the bounds that pings give. A client's first `transact` waits for a ping, or a short-lived process would never be corrected. A clock that is right is never changed.

**Tests.** `WrongClockTest` in the simulator, `LandfallTest.evenTheFirstCallIsDatedByTheClustersClock`, and its twin in `retry-cases.test.ts`.

**Cost.** Five small questions a second for each node. A ping every 2 s for a client that runs `transact`, and one more round trip for its first call, or its first after a minute's rest. `Route` has a new field, `wall_micros`.

**What is left.** A caller that sets `since_micros` by hand is believed, because a node cannot tell a wrong clock from a long retry. That is among the README's known issues, and no fix was tried.
One to try: take the newest age that each connection gives for its clock's error.

**What failed.** Letting no newcomer pass a reader that had waited for 2 s: calls still took 22 s, and the key's rate collapsed.

**A second reading.** A node that has only just started tells a ping no time, and both clients took that for an answer, so they went by their own clocks for 2 s more, and for one call after that. The next call now asks again
(`aNodeThatDidNotKnowTheTimeIsAskedAgainByTheNextCall` and its twin, which failed before). Only a call whose own ping meets such a node is still dated by its caller. By reading, the wait for a ping ends at the call's deadline, or when the client is closed.
