# `drain` said to start nodes that were running

**How it showed.** With slow logs, `drain` briefly said "Start nodes […]" of nodes that ran.

**The cause.** A leader names the members that lack its latest change of members, and `Health.keptVoters` took them all to be down.

**The fix.** Only those that did not answer are to be started. If all answered, it says that they are running.

**Test.** `HealthTest.nobodyIsToldToStartARunningNode`, which fails without the fix.

**Cost.** None.
