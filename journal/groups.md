# Hosting the Raft groups

MicroRaft is only the algorithm. It keeps its whole log on the heap, counts in entries rather than bytes, has timers
in whole seconds, and abandons a snapshot transfer whenever it takes a newer snapshot. The
[experiments](raft-library.md) showed the cost: 252 snapshots installed in two minutes with no faults, a 15 s copy that
never finished, and up to 7 s to elect 300 leaders.

## Catching up

| Option | Verdict |
| --- | --- |
| A long log on the heap | 20 s at 50 MB/s is 1 GB on every node. Not built. |
| Apply old entries straight to the state, then install a snapshot handle | The plan. It needs a flush of the state at the end of each catch-up, and leaves a hole in the follower's log. Not built. |
| **Read old entries back from the shared log, and send them as ordinary Raft messages** | Chosen. The follower needs no code for it. It costs 12 bytes of index for each entry on disk. |

So MicroRaft's snapshots never travel and are never stored. When the entries are trimmed, the follower pulls a copy of
the state, page by page, while the source pins the entries after it. MicroRaft is then started again from the copy's
point. The heap keeps about two seconds of entries, and less if that would exceed its bytes.

Reading one entry reads its whole block, so a busy turn is split into blocks of about 128 KiB. That size is a guess.

## Elections

We replaced MicroRaft's election, heartbeat and transfer timers. Members stand in turn, the home member first. Time is
counted in ticks of the loop, so a stalled process does not blame its leader when it wakes.

## What we saw

Five JVMs on loopback, 320 groups, real logs and sockets, a state machine that does nothing. The machine was
overloaded by other work (load average 42 to 59 on 32 cores), so these show behaviour, not speed.

| Run | Result |
| --- | --- |
| 50,000 entries/s of 600 bytes | 1.0 to 1.6 cores on the node we watched; a commit took 2 to 3 ms on average |
| All five on 2 cores, saturated, 30 s | the node we watched won its own 64 elections, and no other |
| `kill -9` of one node, down for 20 s, at up to 20,000 entries/s | leaders again by the next one-second sample; no copy; led its groups again 10 s after it started |

In simulated time, 300 new groups are led from home within 2 s by exactly 300 elections. A killed leader is replaced
within 0.5 s, and a silent one within 2 s (`GroupsTest`).

## The fault simulation

`GroupFaultsTest` runs four groups through 40 faults a seed: crashes, power cuts on one node and on all, pauses,
partitions, lost, repeated and late messages, slow and failing disks, up to two old, empty or damaged disks, and moves.

None of 20,000 seeds failed. They included 436,164 elections, 1,173,127 catch-ups from the log, 56,440 copies, 175,602
rejoins, 81,917 membership changes and 744,138 checkpoints. Some paths are rare: 186 copies were abandoned, 174 floors
were lowered, and 4 blocks could not be read. The seeds are not everything: review found three bugs that they missed
(see [the bugs](bugs/README.md)).

To see that it can fail, we planted mistakes and ran 300 seeds on each:

| Mistake | Seeds that failed |
| --- | --- |
| Messages do not wait for the fsync | 2 |
| The leader counts its unsynced log | 1 |
| A read is confirmed without a majority | 2 |
| An old disk is trusted | 35 |
| No floor | 101 |
| A checkpoint does not flush the state | 160 |

The first three are rarely hit, so each also has a scripted test. The last showed a gap of its own: with the state
older than the log on every node, all five discarded their logs and started again from nothing. A discarded log now
counts as lost, so such a group waits for the operator.

## Limits

- A corrupt state costs its node the whole disk, which it then [copies again by itself](api.md).
- If an operator goes on without a node and entries were really lost, that node's history has forked. It stops when it
  sees the fork, but it must be emptied before it returns.
- A follower that keeps losing ground stops pinning the log, and so gets one copy after another.
