# Tests that failed by chance

**The problem.** Nearly every full run failed one to three of 7,200 tests, each time others, and nearly all on real processes.

**How we looked.** We read the system tests for races, and ran them four at a time on twelve cores of a busy host, which is about the load of a full run. We kept the nodes' logs of the runs that passed too.

## What we found

**A busy machine deposes leaders by itself.** A warm leader is given up after 250 ms of silence. Two clusters that no test had paused or cut each had such an election within five minutes, and a third shunned nodes four times. An election rightly loses the transactions that are being staged. A scene that waits a second for a hold, or that expects a first attempt's ID, is then spoiled.
Each test is exposed only briefly, but there are hundreds. That would explain why no test fails twice, though it is an inference: none of our own runs failed by such an election alone.

| Option | Verdict |
| --- | --- |
| Retry every plain submit | Many scenes are about one attempt's ID, or count events. Done only in `Stranded` and `LiveHeapTest` |
| `--heartbeat 2500` in those scenes | Not run. It also makes every handover, split vote and catch-up ten times as slow |
| **A hidden `--steady-leaders`:** nobody is accused, and a leader is given up after 3 s | **Chosen** for the scripted scenes. A dead or stopping node is replaced as soon as ever. The tortures of mixed faults, the audit and the tests of crashes, disks, upgrades and the clients' failover run without it |

Under [random stops](#random-stops), `AtomicTransactionsTest` logged 12 leaders given up without the option, and none with it.

**`PreferredZonesTest` passed by a few seconds.** It wants three and then five nodes to lead, which a gathered cell never does. It got that only because two kills had spread the cell, which gathers again ten seconds or more after they are back. It now runs as it was in two rounds. With convoys it requires that only preferred nodes lead.

**The audit had the weight of one node.** Linux shares the CPU among sessions. A torture's nodes have one each, and the audit's share the test's. Beside three other clusters on twelve cores one audit took 8 min 21 s, of the 10 that a test was allowed. It now runs alone, in a phase of its own, and so does `CoordinatorCrashTest`. The limit that ends a hung test is now 20 minutes.

**`CoordinatorCrashTest` lost its scene in two of three runs** beside two other clusters on twelve cores. Its busy coordinator was shunned for lost packets, on loopback, and a successor finished the stranded work before the kill. The scene is now set again, up to three times, if the shard's term has changed. Every answer of a spoiled try is still checked.
The two kills also run with steady leaders. The pause does not, since finding it is part of its 5 s. It then passed twice: once with a forced change of leader, and once after two real ones.

Its bound of 5 s is unchanged, and is for [five seconds of CPU](slow-takeover.md). The scene whose successor dies took 2.8 and 3.6 s alone on twelve cores of a busy host, and 4.9 and 6.3 s with neighbours on them. **That is the thinnest margin that we know of.** It would not bear a stop of 2 s at the wrong moment. Two of its three scenes also failed, at 6.1 and 6.3 s, when we ran it on twelve cores beside the whole system lane. Its phase therefore comes before any test that could leave a node running.

**`landfall consumers remove` said that there was no such consumer,** under a stop. It looks the name up in a list, which leaves out any collection that has not answered in half of a try's time. It now asks again until its deadline, and says so if the list is never whole. `ConsumersCommandTest` has that.

**Rivals met saturated keys.** A line that is forecast at over 2 s is refused, as documented. The rivals of `OutcomesTest`, of the Node.js tests and of the conformance drivers now have as much patience as deadline, as those of `ClientTest` have.

The system lane also runs six classes at once on 26 cores, and not eight.

## Random stops

`-Dstops.every=6` stops a node of each `TestCluster` for 2 s, with gaps of 6 s on average. Every other stop is of the node that leads most. It does not reach clusters that a test starts by itself or by a command, nor clients.

    ./landfall test -Dtest=PartialsTest -Dstops.every=6

These passed under it, once each, with gaps of 4 or 6 s:

- **With steady leaders:** `AtomicTransactions`, `Backup`, `Bench`, `Conformance`, `Console`, `Erase`, `FrozenParts`, `Guide`, `Http`, `Incidents`, `LateCommit`, `Metrics`, `Names`, `NoDirectory`, `NoMajority`, `NodeClient`, `Outcomes`, `Overload`, `Partials`, `Repair`, `Retention`, `RollingRestartInTwoRounds`, `SmallHeap`, `Streams`, `WhoWaits` and `WorkersConformance`.
- **Without:** `CatchUp`, `ColdStart`, `DamagedDisks`, `DeadMachine`, `FaultsConformance`, `FullDisks`, `Growing`, `InterruptedLocalCommands`, `JoinedByHand`, `LateMajority`, `LiveHeap`, `ManyCollections`, both `PreferredZones` and `Replace`.

`WorkersConformanceTest` had first found the bug above. `RollingRestartTest` failed for one line of a log, which it now allows. One run has only some ten stops, so a pass shows little.

## The tests that changed

Nobody else has read these changes.

| Change | As strict? |
| --- | --- |
| The classes above, `SetAsideEntriesTest`, `GiveUpTest`, `SecureClusterTest` and `RollingRestartTest` have steady leaders | No assertion changed. They no longer meet elections by accident. A few scenes cut off or pause a leader, and now wait 3 s for its successor. `RollingRestartTest` and `SmallHeapTest` would no longer notice a node that causes its own pause of under 3 s |
| The three fault scenes of `ConformanceTest` moved to `FaultsConformanceTest` | Yes. They keep the usual settings |
| `PreferredZonesTest`, and its twin in two rounds | The twin is the former test. With convoys it no longer wants every preferred node to lead, which was never promised |
| `Stranded` and `LiveHeapTest` repeat an attempt that was `INTERRUPTED` | Yes. Any other loss still fails them |
| `RollingRestartTest` allows the line that says that calls wait to start | Looser by that line. `DoorTest` judges it |
| `WorkersConformanceTest` waits for a whole list, and takes the documented refusal of a resent order | It still checks each order's effect. It no longer takes an unknown lag for none |
| `FormerVotersTest` counts CPU time | The same 30 s |
| `CoordinatorCrashTest` sets its scene again | Its counts and its 5 s stand |

## Left

- A scene without steady leaders can still lose a plain submit to an election. Those that remain are each exposed for a few milliseconds.
- A client resends a call to a node that is silent for 300 ms. A resent drop may then say that the collection did not exist, and a resent erasure may count fewer keys. A few tests assert those answers.
- A stop of over 3 s still deposes a steady leader.
- `FormerVotersTest` once errored, and its log is gone. One of its cases had 30 s for what took 5 s on busy cores, so we blame that. The `undo --label` that got no answer did not recur.
