# The scripts of old bugs, after convoys

Testers have left 220 scripts, each of which shows one past bug on real processes or checks a recorded history. None had run since convoys became the default.
A tester started 100 of them at `f33dd39f`, three at a time, on five cores of an overloaded machine. The latest finds went first, and then those about losses, power cuts and commits that are held up.

**None showed a new loss or wrong answer.** The other 120 were not run. Among them are all those on overloads, on the heap and on damaged files, and many on backups and on the clients.

| Result | Scripts |
| --- | --- |
| Passed as written | 70 |
| Passed once a copy was brought up to date | 17 |
| Showed a known issue: [a machine whose memory is restored](bugs/memory-snapshot.md), and [fsyncs of 1.3 s](bugs/slow-logs-time-out.md) | 2 |
| Expects one `proceed-without` to outlast a second power cut, which is no longer promised | 1 |
| Gave no verdict | 10 |

The passes include every script of the wrong answers that 0.2.0 had in restores, imports, followers, tokens and Python's tasks, and the three on Helm's upgrade, a healed node's priority and a decimal comma.
Two checkers ran too. One recorded about 1,200 landings under two faults, and the other carried 4,498 outcomes through four faults, a restore and an import. Neither found a broken promise, but that is few faults: a restarted node took up to a minute to serve on those cores.

## What had gone out of date

| The script assumed | The copy |
| --- | --- |
| A bare revision is a position in the changes | Names the cluster |
| Nodes serve by themselves after a power cut | Runs `resume` |
| Leaders are spread over the nodes | Three copies give `--no-convoys`, so they say nothing about convoys. The one with a hung fsync hangs the convoys' leader instead, and the other nodes served |
| An answer has no `deadline`, `cursor` or `reversible`, and an import keeps a key's `ttl` | Leaves those out of its comparison |
| A reservation can be extended without its add, and a default token may use any ID | Repeats the add, and asks for `--any-ids` |

**A wrong guess.** Odd keys and values came through an import unchanged in one run and differed in the next, which looked like a race. In a run that printed it, the only difference was the `ttl` of 15 keys, which after an import is the time that they had left.

## What is left open

- A reader beside 30 blind writers was once refused, because its key was saturated. A second run committed all 169 calls, the slowest in 1 s. The crowded cores are the likely cause, and we did not prove that.
- Six scripts reached their limit of 200 s: a late majority after `proceed-without`, two on a kill during a flush, two on the cluster's stream, and two nodes that are cut off under load. They were not run again, so a hang is not ruled out.
- Two lacked the cores to set their scene: a wiped node that votes, and a hung flush under a long log.
- Two were out of date, and no copy was run: an abandoned change of members, and one slow link.
