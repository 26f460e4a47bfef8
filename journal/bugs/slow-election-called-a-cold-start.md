# `status` called a slow election a cold start

**How it showed.** A tester drained a node while most logs were slow. `status` said "A cold start is waiting for node 2, node 3, node 4. Start what is missing, with an empty folder if its disk is gone", though all three ran.

**The cause.** Two kinds of member send a cold start's probe although their group does not wait for it. One that is leaving asks whether it has been removed, and a new one asks to be confirmed. Both reported who had yet to answer.

**The fix.** `Health` leaves out the wait of a member that is confirmed and has caught up, and that of a member with no vote while a majority of confirmed voters answers. The nodes are unchanged.

**Test.** `SlowLogDrainTest.theStatusDoesNotCallASlowElectionAColdStart`, which fails without the fix.

**Cost.** None. `waiting_for`, in JSON and in the metrics, still lists every node whose answer some member awaits.

**A failed attempt.** At first a confirmed member reported no wait at all. `GroupsTest.goingOnWithoutANodeExcusesItOnlyOnce` relies on that report.
