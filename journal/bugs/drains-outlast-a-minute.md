# Drains that outlasted a minute

**How it showed.** Of the seeds 700,000 to 704,999, four failed at `90057463`. Each waited in vain for a change of members to end. Nothing was lost.

**A wrong guess.** We had blamed two waits of 33 s in a row. A trace of the catalog's events and the nodes' reports showed only one such wait in each. The directory's leader forgot what it had known.

| Seed | What the trace shows | Cause |
| --- | --- | --- |
| 701796 | The last record is made at 13.5 s. A drain moves the directory's leader at 30 s, and the witnesses go at 66 | The short wait started again in each term |
| 703494 | Three records end at 41 s, which lets the directory's leader leave. Two that are a second younger wait another 33 | The same |
| 703458 | Node 9 reports at 77.7 s that it has caught up, and is removed at 82.6. The next leader waits eleven minutes for it | That report was kept only in memory |
| 702602 | Node 4 reports that at 13.1 s, and is removed at 16.7. A record about other nodes copies its name at 17.0, and wants a new report | The same |

Drains that follow each other are just what moves the directory's leader, so none of this was rare for them.

**Fix.** No witness goes sooner than it would have under a steady leader.

- Each node reports the version of the catalog that it already had 33 s ago (`VersionAges`). A record is old enough once two nodes say so.
- The directory logs at once that a node has caught up and left. It used to do so only when a leader was already waiting, and only for the present move.
  Such a record now keeps the version and the move of the one before it, so it restarts no wait. A node repeats its report at each new version while a record names it.

| Other option | Why not |
| --- | --- |
| A new leader counts from when its own replica applied the record | The new leader is often the node that has just joined: in 701796 it would have gained 9 s of the 19 |
| A time in the record | Wall clocks may be wrong, and it changes the stored format |
| Also take a node off the record while it still votes | If its leader cannot hear it, the two would record and clear it in turns |
| More patience in the simulator | The waits were needless |

**Checks.** Both scenes of `SuccessiveDrainsTest` failed at all three seeds before. `witnesses.pml` takes the wider step, and holds in 3.7 million states. The simulator's patience is unchanged.

**Cost.** A report is a byte or two longer. The wait of a whole lease, for nodes that really are dead, still starts again in each term.
