# `status` called a slow election a cold start

**How it showed.** A tester drained a node while most logs were slow. `status` said "A cold start is waiting for node 2, node 3, node 4. Start what is missing, with an empty folder if its disk is gone", though all three ran.

**The cause.** Two kinds of member send a cold start's probe although their group does not wait for it. One that is leaving asks whether it has been removed, and a new one asks to be confirmed. Both reported who had yet to answer.

**The fix.** A confirmed member that is not below its floor reports no wait. And `status` leaves out the wait of a member with no vote while a majority of confirmed voters answers. The probes themselves are unchanged.

**Test.** `SlowLogDrainTest.theStatusDoesNotCallASlowElectionAColdStart`, which fails without either part.

**Cost.** None. A node's own `waiting_for`, in JSON and in its metrics, still lists those for whom a new member is waiting.
