# A new leader never committed its first entry

**How it showed.** `DamagedDisksTest.aTornLogTailIsRepairedWithoutHelp` failed once in three runs of the suite, at `16ff8593`. Node 2 had just restarted, and nodes 0 and 4 were then killed.
36 of 37 groups went on. In the other, node 3 won term 10, and for 90 s committed nothing. Nodes 1 and 2 followed it and answered it, all three had applied the same index, and no log had a warning. No answer was wrong.

**The cause is not known.** With three members, the first entry needs the leader's own log and both followers, and such a leader appends nothing more. So one lost acknowledgement or callback that is never repeated would do it.
By reading, it is not a checkpoint moving the entry, nor a lack of slots for catching up. No seed has shown it. Whether it is new is not known either.

**What was done.** A leader that has not committed its first entry for 30 s steps down, unless a voter is catching up or a disk is slow. It logs its own durable index, and each voter's match and next index.
That ends the wait if the fault is in the leader's state, and should show where it is.

**Test.** None. The state could not be brought about again, so the new rule has never been seen to act.
