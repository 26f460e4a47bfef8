# Simulating whole nodes

Real processes give a few faults a minute, and no failure can be replayed. `./landfall simulate` runs production nodes,
with the production log, on one thread and a simulated clock, network, disk and store. A seed takes about 0.08 s of CPU.

A seed picks 5 or 7 nodes, 2 to 4 collections, 1 to 3 ledger shards, a log of a few kilobytes, and its own subset of
the faults in `Fault`. Clients book in bursts for 5 to 20 simulated seconds, and each fault lands inside a burst. Then
it heals. Everything must finish with no client's help, every collection must take a whole-collection write, and the
independent checker judges the history. At most two disks are old, empty or damaged at a time. While a dead node is
being replaced at most one other is unconfirmed, since a cold start would rightly wait for an operator.

A seed means something only at one commit: any change to the messages changes all that follows.

This entry describes the first simulator. [A later one](simulator-gap.md) draws larger clusters, older ones and harsher faults.

## The long run

Seeds 0 to 100,299 at commit `cb97dbc`: 39 minutes on 12 threads of a busy machine. The checker judged 44.7 million
calls, with 4,411,482 transactions committed, 5,630,805 lost and 51,753 partial. **Eight seeds failed. None lost data or
gave a wrong answer.**

| Seeds | Cause (see [bugs](bugs/README.md)) |
| --- | --- |
| 26477, 39639, 51123, 97012 | a replacement was reported done too early, so a cold start waited for the dead node |
| 9306, 60199 | a resend was blocked by its own orphan |
| 83293 | a founder that started late was taken for one that had forgotten |
| 90318 | a false alarm of the checker |

Each of the eight passes at that commit with the fixes applied. The 100,000 were not run again; seeds 200,000 to
207,999 passed at `061ecbe`, which has the fixes and two more faults. Shorter runs before this one found four more bugs.

Each kind of fault was injected between 21,951 times (replacement) and 104,103 times (slow links).

| Path | Times | In seeds |
| --- | --- | --- |
| `partial` | 50,772 | 26,433 |
| `revoked` | 452,977 | 54,875 |
| `restaged` | 51,879 | 23,903 |
| `committed_after_revocation` | 136,300 | 39,574 |
| `dropped_after_revocation` | 101,254 | 37,471 |
| `renewed` | 378,008 | 59,860 |
| `taken_over` | 383,341 | 65,823 |
| `cancelled_by_successor` | 5,075 | 4,208 |
| `orphan_lost` | 11,518 | 6,889 |
| `pend_shut_out` | 314,924 | 58,753 |
| `ignored_below_watermark` | 25,146 | 7,535 |
| `hidden_pend` | 16,093 | 10,650 |
| `hidden_commit` | 28,938 | 18,970 |
| `hidden_begin` | 141,755 | 42,769 |
| `hidden_outcome` | 109,940 | 42,030 |
| `joined` | 1,037,929 | 93,951 |
| `id_reused` | 371,186 | 86,264 |
| `other_attempt` | 208,382 | 74,894 |
| `resolved` | 292,463 | 57,693 |
| `wounded` | 171,793 | 48,600 |
| `waited_for_turn` | 803,529 | 80,606 |
| `catch_ups_by_log` | 1,708,108 | 90,255 |
| `catch_ups_by_copy` | 235,699 | 28,862 |
| `catch_ups_by_own_state` | 37,953 | 7,363 |
| `copies_abandoned` | 1,110 | 821 |
| `unreadable_blocks` | 8,061 | 4,865 |
| `logs_discarded` | 7,033 | 1,933 |
| `rejoins` | 738,593 | 73,195 |
| `votes_barred_by_floor` | 243,133 | 22,306 |
| `floors_lowered` | 296 | 126 |
| `quorums_lost` | 18,419 | 7,526 |
| `membership_changes` | 351,700 | 17,416 |
| `members_retired` | 39,604 | 7,243 |

Never reached: `overloaded`, `disks_stalled` and `malformed_messages`. The fuzzers cover the last.

## After the work on speed

Seeds 9,000,000 to 9,041,999 at `d776beb`, in about 8 minutes on 6 threads: **none failed.** They injected 969,083
faults. `overloaded` was still never reached.

The simulator's values are all short. So seeds 9,100,000 to 9,102,999 were run with two texts in three padded by 60 or
120 bytes, which puts them only in the history. None failed. That change is not committed.

## Can it fail?

Yes: see [planted bugs](planted-bugs.md), which also says which of them the seeds miss.

## What it does not cover

Real threads, sockets and RocksDB; the hello that gives an empty node its identity; `proceed-without`; overload.
Healing does not speed up a disk operation that has already begun,
so a stall can last up to 20 s into the quiet phase.

## Fuzzing

`FuzzTest` runs Jazzer on the log reader, an incoming peer connection, and the Raft and application message decoders.
One run at twenty times the length of CI's (200,000, 400,000, and 2 million inputs for each decoder) found nothing.
A well-formed message from a node that has passed the hello is trusted.
