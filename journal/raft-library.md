# The Raft library

## The problem

Consensus is not our idea, so it should come from a library. But every node hosts members of 300 groups, and
[the target](job-and-target.md) needs 300,000 fsynced operations a second, with two rounds in sequence inside 100 ms.

## The options

Each ran 300 groups x 5 replicas at that rate, as five JVMs on one 32-core machine with one disk.

| Library | p99 of one round | Cores | Threads a node | Runs under a simulated clock |
| --- | --- | --- | --- | --- |
| Apache Ratis 3.3.0 | 465-754 ms | 24-25 | 1,756 | no |
| SOFAJRaft 1.4.1 | 238-278 ms | 15-17 | 2,284 | no |
| SOFAJRaft with a shared log of ours | 42-50 ms (35 paced) | 25 (15 paced) | 2,320 | no |
| **MicroRaft 0.9 with a shared log of ours** | **3-6 ms** (7.5 paced) | **7** (3.5 paced) | 48 | yes |

"Paced" means a least gap between a group's entries. On five 4-core machines in three zones 2 ms apart, MicroRaft's
round took 6 ms at the median and 11-25 ms at p99. Details: [Ratis and SOFAJRaft](experiments/raft-libraries/results-ratis-jraft.md),
[MicroRaft](experiments/raft-libraries/results-microraft.md).

The cost is per log entry, not per operation, and a log for each group is what made the stock libraries slow here:
changing only SOFAJRaft's log store took it from at most 4,207 entries a second to 22,000-32,000.

## The choice, and its price

We chose MicroRaft, by far the fastest and cheapest, and the only one that can be simulated. It is also the
least proven. Reading it and then simulating it found 14 defects, of which 1 and 7 lose acknowledged writes.
The other two libraries were not audited. If a defect that loses data cannot be guarded, SOFAJRaft is the way out.

| Defect | Seen without the guard | Guard |
| --- | --- | --- |
| **1. An even number of voters commits on half** | Two histories | `Patch.FULL_MAJORITY` |
| 2. A refused pre-vote never teaches the newer term | No leader in 120 s | `TransportGuards.deliver` |
| 3. A state machine's exceptions are swallowed | A replica diverges | `Patch.REPORT_FAILURES`, and the host halts the node |
| 4. Learners count towards the leader's lease | Stale reads 60 s later | Rule: no lease reads |
| 5. A follower with less log than it acknowledged is stuck | Holds 0 of 200 writes | `Patch.SEND_HINT`, `FOLLOW_HINT`, `ANSWER_OLD_SNAPSHOT` |
| 6. A new leader steps back one entry a round trip | 10,012 ms to catch up, against 14 | The same hints |
| **7. A leader that removed itself counts its own vote** | Two leaders in one term | `Patch.NO_OUTSIDER_VOTE` |
| 8. A transfer's target can be removed | Writes refused 60 s later | `Patch.NO_CHANGE_DURING_TRANSFER` |
| 9. A full log has no slot for a new leader's entry | Writes refused 60 s later | `Patch.LOG_HEADROOM` |
| 10. A manual snapshot moves the log's start back | The leader is deposed | `Patch.COMPACT_FORWARD_ONLY` |
| 11. A torn write sets the voting flag against the snapshot | The restart throws | `RestoreGuard` |
| 12. A deposed leader's snapshot chunk has nobody to answer | A null dereference | `TransportGuards.deliver` |
| 13. A learner with the newest log blocks the voters | No leader in 120 s | `TransportGuards.outbound` |
| 14. A failed candidate skips the pre-vote | Its term rises 56 in 60 s | `Patch.PRE_VOTE_AGAIN` |

With all the guards, 0 of 300,000 fault seeds failed: 61 million writes, 15 million crashes and 2.9 million membership
changes ([details](experiments/raft-libraries/results-microraft-guards.md)). Defect 14 showed in one seed of 100,000,
so rarer ones are likely. That simulation has no real disk, socket or serialization, and only one group.

## How the guards ship

We found no clean public hook for defects 1, 5 and 6. A fork would mean owning 17,000 lines to change ten methods.
Instead the build of [`guarded-raft`](../server/guarded-raft) checks the released jar's SHA-256, inlines our changes with
Byte Buddy and puts the result in its own jar. `Guarded.require()` checks the classes that are really loaded.

- Each guard has a scripted test that runs twice: without that one guard, where the defect must show, and as shipped.
- The fault simulation runs 2,000 fixed seeds in every build. It was restructured on its way from the experiment; the
  two versions agree on every count over those seeds (410,012 writes, 102,772 crashes, 39,826 elections).
- Other tests check that it can fail: when messages do not wait for fsync, when the leader counts its unsynced log,
  with lease reads, with replicas that restart empty, and without guard 7.

## What we guessed wrong

- After the first reading, 500 seeded runs showed nothing, and we knew six defects. Those runs had no restarts, disks
  or membership changes. We found eight more while building the fuller simulation.
- Holding back messages until fsync is not enough. The leader also must not count its own unsynced log: without that
  rule, 63 of 2,000 seeds were unsafe.
- Guard 5 restores progress, not safety. Replicas that restarted empty under their old identity broke safety in 217 of
  2,000 seeds, so a lost disk means a new identity.
- `ANSWER_OLD_SNAPSHOT` began as a precaution, since 60,000 seeds passed without it. A script then showed that guard 5
  needs it: after one late hint, the follower got no new entries for 60 s.
- Guard 11 assumed that a removed replica never returns. In Landfall a founder can come back as a learner, and its
  restart then tripped one of MicroRaft's assertions. Reading the host against the library found it; `RestoreGuard` now
  covers it.
