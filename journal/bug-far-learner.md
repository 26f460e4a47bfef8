# A distant new member never got its vote

**How it showed.** `replace` never ended while groups were busy, if the new node was 220 ms or more away.

**The cause.** A learner had to hold, twice in a row, what was committed one heartbeat earlier. A far one never does.

**The fix.** It is also promoted once it has stayed within four heartbeats, which is a second, for three seconds.

**Test.** `FarMemberTest`.

**Cost.** A new voter may be a second behind, so a group that needs it at once waits that long. A learner that is always more than a second behind still gets no vote.

**A second reading.** In the simulator a member gets its vote at round trips of up to 450 ms, and never from 500 ms on, which is two heartbeats.
A wider allowance would only move that limit, and give votes to members that lag by seconds. So it is among the README's known issues, and `FarMemberTest` shows it and that a longer heartbeat cures it.
