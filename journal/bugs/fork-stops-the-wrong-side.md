# After a fork, the side with the confirmed writes could be the one that stopped

**Who found it.** It was admitted in [the first fix](former-cluster.md), and a reviewer of the journal listed it as open.

**How it showed.** When two histories of the directory met, one side stopped and the other went on answering. Which one was guessed from the terms at the fork, and at worst from two clocks.
Even a right guess left a side serving that lacked whatever the other had confirmed.

**Cause.** No node can know which history the operator wants.

**Fix.** A node that finds a fork, or hears of one, refuses clients at once, saves that, tells every node that it knows of for two seconds, and stops. `--keep-history` chooses.
Its last line describes its history. The lineages that made the guess are gone, and with them a message of up to 13 MB.

**Cost.** One forked node stops a sound cluster, also one that was off while the operator chose.

**What is left.** Answers from before the two met stay wrong. Nodes that are off or cut off for those two seconds are not told, so the manual has the operator stop them.
We did not have a stopped node repeat the notice at each start, since its supervisor would then stop the side that had been chosen.

**Tests.** In `FormerClusterTest`: `whenTwoHistoriesMeetBothSidesStop…`, `aDirectoryThatHasLostEventsStops…` and `bothSidesStopWhicheverHasDoneMore`.
