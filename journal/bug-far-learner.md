# A distant new member never got its vote

**How it showed.** `replace` never ended while groups were busy, if the new node was 220 ms or more away.

**The cause.** A learner had to hold, twice in a row, what was committed one heartbeat earlier. A far one never does.

**The fix.** It is also promoted once it has stayed within four heartbeats, which is a second, for three seconds.

**Test.** `FarMemberTest`.

**Cost.** A new voter may be a second behind, so a group that needs it at once waits that long. A learner that is always more than a second behind still gets no vote.
