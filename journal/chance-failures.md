# Tests that failed by chance

**The problem.** Nearly every full run failed one to three of 7,200 tests, each time others, and nearly all on real processes.

**How we looked.** We read the system tests for races, and ran them four at a time on twelve cores of a busy host, which is about the load of a full run. We kept the nodes' logs of the runs that passed too.

## What we found

**A busy machine deposes leaders by itself.** A warm leader is given up after 250 ms of silence. Two clusters that no test had paused or cut each had such an election within five minutes, and a third shunned nodes four times. An election rightly loses the transactions that are being staged. A scene that waits a second for a hold, or that expects a first attempt's ID, is then spoiled.
Each test is exposed only briefly, but there are hundreds. That would explain why no test fails twice, though it is an inference: none of our own runs failed so.

| Option | Verdict |
| --- | --- |
| Retry every plain submit | Many scenes are about one attempt's ID, or count events. Done only in `Stranded` and `LiveHeapTest` |
| `--heartbeat 2500` in those scenes | Not run. It also makes every handover, split vote and catch-up ten times as slow |
| **A hidden `--steady-leaders`:** nobody is accused, and a leader is given up after 3 s | **Chosen** for the scripted scenes. A dead or stopping node is replaced as soon as ever. The tortures, the audit and the tests of crashes, disks, upgrades and the clients' failover run without it |

Under [random stops](#random-stops), `AtomicTransactionsTest` logged 12 leaders given up without the option, and none with it.

**`PreferredZonesTest` passed by a few seconds.** It wants three and then five nodes to lead, which a gathered cell never does. It got that only because two kills had spread the cell, which gathers again ten seconds or more after they are back. It now runs as it was in two rounds. With convoys it requires that only preferred nodes lead.

**The audit had the weight of one node.** Linux shares the CPU among sessions. A torture's nodes have one each, and the audit's share the test's. Beside three other clusters on twelve cores one audit took 8 min 21 s, of the 10 that a test was allowed. It now runs in a fourth phase, beside only `CoordinatorCrashTest`, whose 5 s are for [five seconds of CPU](slow-takeover.md). The limit that ends a hung test is now 20 minutes.

**Rivals met saturated keys.** A line that is forecast at over 2 s is refused, as documented. The rivals of `OutcomesTest`, of the Node.js tests and of the conformance drivers now have as much patience as deadline, as those of `ClientTest` have.

The system lane also runs six classes at once on 26 cores, and not eight.

## Random stops

`-Dstops.every=6` stops a node of each `TestCluster` for 2 s, with gaps of 6 s on average. Every other stop is of the node that leads most. It does not reach clusters that a test starts by itself or by a command, nor clients.

    ./landfall test -Dtest=PartialsTest -Dstops.every=6

## Left

- A scene without steady leaders can still lose a plain submit to an election. Those that remain are each exposed for a few milliseconds.
- A stop of over 3 s still deposes a steady leader.
- `FormerVotersTest` once errored, and its log is gone. Its only use of time is a limit of 30 s on a second's work, so we blame the machine, which was out of memory. The `undo --label` that got no answer did not recur.
