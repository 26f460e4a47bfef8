# Drains that outlast a minute

**Open.** Of the seeds 700,000 to 704,999, four failed at `2f6570cc`'s server code. Each waited in vain for a change of members to end. In a scratch build with ten or fifteen times the simulator's patience of 60 s, all four kept every promise.
The patience is unchanged.

| Seed | Waited for | What the replay shows |
| --- | --- | --- |
| 701796 | a founder's removal | Five nodes drain at once. Groups are still moving at 70 s, and the next removal comes at 75 |
| 703494 | everything to finish | Two groups keep a draining voter on account of node 0, which was removed at 18 s. The drain ends at 82 s |
| 702602 | groups to stop moving | Still moving 80 s after the last fault. Not examined further |
| 703458 | kept voters to leave | Still kept 665 s after the last removal. Not examined further |

The likely cause of the first two is the fix for a retired node's former cluster: each departure now keeps its witnesses for 33 s, so two in a row pass a minute. That was not confirmed by taking the fix out.
The last waits for a whole lease, and may be another bug. The seeds 500,000 to 501,199 passed at `24ab46bd`.

Either the waits must overlap, or the promise must name them. The simulator's limit should move only with such a promise.
