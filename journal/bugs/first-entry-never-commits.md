# A new leader never committed its first entry

**How it showed.** `DamagedDisksTest.aTornLogTailIsRepairedWithoutHelp` failed once in four runs of the suite, at `16ff8593`. Node 2 had just restarted, and nodes 0 and 4 were then killed.
36 of 37 groups went on. In the other, node 3 won term 10, and for 90 s committed nothing. Nodes 1 and 2 followed it and answered it, all three had applied the same index, and no log had a warning. No answer was wrong.

**The cause.** A leader counts its own log towards a majority in a callback, which runs when the block that holds its latest entry is durable. A checkpoint writes a group's uncommitted entries again if the oldest of them
would pin the log, and from then on the index counts them as durable only with the new block. If that happened between a new leader's first entry and its callback, the callback found nothing durable, and none followed.
With three members the entry needs the leader's log, and a leader appends nothing more until it has committed it.

It takes an uncommitted entry that is older than the previous checkpoint. That test runs with `--tiny-log`, where checkpoints are a tenth of a second apart. At the usual sizes it takes a group that has long had no majority.

**The fix.** `Member.rewriteUncommitted` has the leader count its log again when the new block is durable. That was the only write of entries that the leader did not wait for.

**Test.** `BareMajorityTest` plays the same scene in simulated time. Without the fix 20 of 200 seeds stop, and the first, which was examined, shows just what was seen then. With it none does. The suite runs 50, of which 8 fail without it.
The logs of the first failure are gone, so that it had this cause is inferred. About 30 rounds of killing two real nodes did not bring it about again on the old build.

**Cost.** None.

**An attempt that failed.** A first reading ruled the checkpoint out, since a first entry is too new to be moved. But it is moved with the older entries before it.
For one commit, `5badfceb`, such a leader stepped down after 30 s. That hid the fault, and is taken out again.
