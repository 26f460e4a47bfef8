# The waiting room

## The problem, and how we knew

A booking held one key while it waited for another. A collection cannot tell such a holder from one that runs, so timers took its key away. It went stale, came back as the oldest, and displaced the next.
Thirty popular keys then served less than one key alone, and [no rule inside one collection](hot-key-attempts.md) had helped. A tester's model showed why: even perfect queues at each key leave it idle for a waiter that is stuck elsewhere.

Most numbers here are from `Leaders`, the real collections, coordinator and room in simulated time, with hops of 10 ms and rounds of 22. One key serves 23 a second there.
[`HotKeyTable`](experiments/contention/HotKeyTable.java) prints them, beside the tests' classes. Each is one seed, and they were taken as the design grew, so compare within a table.

| Commits a second | Queues at keys | The room |
| --- | --- | --- |
| One key, overloaded | 23.1 | 21.9 |
| Two keys read in opposite orders, overloaded | 6.3 | 19.1 |
| One of ten keys in each of three collections, offered 25 | 16.0, with a median of 5.4 s | 24.5, with 0.23 s |
| The same, offered 200 | 17.7 | 128 |
| The same, offered 1,500 | not run | 126 |
| Each booking rewrites, checks, adds to or puts its three, offered 60 | 21.9, in 11.6 attempts | 59, in 1.1 |

A tester's scripts ran on five real nodes with links delayed by 3 ms, on a very crowded machine. Each cell is one run, first with an early version and spread leaders, and then as built, with convoys allowed.

| | Early | As built |
| --- | --- | --- |
| One key, commits a second | 46, 60 | 33, 45 |
| Three of thirty keys, offered six times that | 6.1 times | 5.9 times |
| Opposite orders | 1.00 of one key | 1.08 |
| Three in four waits, before a pause of 2 s and ten seconds after | 40 and 38 ms | 72 and 67 ms |

**The headline has not been timed with the room, and no drawn workload has been judged.** One was begun at 3,000 a second, and the crowded machine shed over a third of it from a cold start. Its busiest key was used 63 times a second.

## Where a hot key's time goes

| For each booking of one key | Limit | Measured |
| --- | --- | --- |
| Spread leaders: its part is staged and then committed, which is a round and two hops | 42 ms | 46 ms. The room adds no wait while its four hops take no longer than that |
| Three of thirty keys: ten bookings fit side by side, and a tester's perfect scheduler reached 8.3 times one key | 8.3 times | 5.5 times, and 6.9 through whole simulated nodes |

What stands in the way is the news. A key is offered again only when the room has heard of a submit, and a chain grows only when it has heard of a commit. [Longer chains](#how-far-a-pass-may-follow-others) hide that, and then collapse.

## What was built

1. A function's read takes a free key's turn, as before. A run's first read may also be a key's one waiter. Any other is answered without a turn, and marked `contended`.
2. Such a run is not submitted. The gateway releases its turns, and asks the room for all its keys. So does a run that has lost to a rival.
3. The room gives a pass to the earliest waiter whose keys are all free. The gateway takes the turns, and sends the values with `again`.
4. The gateway tells the room when that run is submitted, and how it ended. Neither message is answered, since a pass also runs out.

No client changed. A run that meets nobody sends what it did before, and its finish costs one more look at an empty table.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where the room is | On the first shard's leader. In a convoy that is the same node | One for each cell would not see a booking that spans two |
| How `transact` reaches it | Beside the API, with the token's right to write | A public call, which every client would have had to learn |
| Who is first | The order of first visits, which the room remembers | The call's age, which anybody can claim |
| Blind writers | A gateway remembers the lines that its own visits met, and sends such runs to the room unsubmitted | Letting each lose once first. Through whole nodes, mixed uses then sank to 37 a second where one key served 92 |
| A wait that outlasts a request | A quick function runs again. A slow one's finish is sent again | Running all again. A function of 3 s was then away whenever its key came free, and starved |
| A give-up | Wakes all who wait for its keys, but each only twice | Always, which is quadratic if functions give up for reasons of their own |

A gateway that has not heard of a line may submit a copy of a finish that another has sent to the room. So such a run is [submitted as it is](#a-testers-reading) after its wait, and is refused only once that attempt is shut out, as [after a give-up](transact-on-the-gateway.md).

### How far a pass may follow others

The next holder may read what the last has staged, so a key is free once that one has submitted. These are three of thirty keys.

| Undecided passes ahead, at most | Rewrites, offered 200 and 500 | Mixed uses |
| --- | --- | --- |
| 1 | 71, 72 | 92 of 200 |
| 2 | 105, 103 | 127 of 200 |
| 3 | 122, **66** | 124 of 200 |
| 2, and the first waiter is passed 4 times in place of for 50 ms | 115, 115 | 147 of 300 |
| 3, passed 8 times, and a part with a pass waits three times as long before it gives way | 131, 132 | **103** of 300 |
| 4, and four times as long | 134, 132 | **32** of 300 |
| **3 for a rewrite behind a rewrite, and otherwise 2;** passed 4 times, and three times as long | 132, 128 | 133 of 300 |

With no limit on passing, two ahead gave 118 and 121, but the longest wait was 7.7 s in place of 2.7.

## What failed

- **Losses bred losses.** A pass that has read a lost write is doomed, and has staged writes on two other keys, which others follow. One scene through whole nodes stayed at 143 a second, with more stale parts than commits, and no timer firing.
  Three others had given 337, so this was nearly missed. The room now marks all who follow a loss, and lets nobody follow them. That scene gives 344.
- **One mixed run sank to 59 of 300.** We blamed retries, which the ledger gives their first attempt's age, so that they push aside those that they follow. A retry now follows nobody. It may have been the first cause instead, which was found later.
- **Callers that cannot use the room.** Beside readers that queue by hand, a pass held one key while it waited behind them at another: 2.6 a second. Beside a flood of plain submits, calls went between room and key until their deadlines.
  So a key with such a line of its own turns nobody away, a pass goes ahead of that line every other time, and a call that the room has failed queues at its keys from then on.
- **Counting no turn as older than 5 s** would have ended false ages for all readers. But the retries of an honest burst then lost their order. It holds only for passes.
- **Forecasts alone did not bound waits.** Adds pass in batches, so their line looks fast, and one booking waited for 28 s. A waiter that is a quarter past its patience is now refused unless it is next.

## What was not deleted

The design had the room replace the queues at keys, their timers, and the notes on slow functions: about 900 lines. None of that went.
At cluster version 15 no node may send the room a message, so every `transact` queues at its keys until an upgrade is finalized. A read with a `turn` by hand always does. It is also what carries on while the room's shard has no leader.

We tried the largest piece, the timers that take a key from a reader. At a light load the room did not miss them: 24.7 a second against 24.5. But queued readers in opposite orders fell from 6.3 a second to 2.7.
They can go, with `ReaderQueue`, `EarlierTurns` and late attempts, once version 15 and the API's `Turn` are no longer served.

## Left

- There is one room. A contended booking in a distant region or cell crosses to it and back, and nobody has measured how many visits a second it carries.
- A contended function runs twice, and three times if it waits for over 1.5 s.
- Functions that cross with readers that queue and give their age do worse than when all queued: 2.6 a second, where those had 5.2.
- Ranges are not in the room, nor a run's keys beyond the first 128.

## A tester's reading

**The wrong run was reported as committed.** A blind writer that met a line was run again under the same ID, while a copy of its first finish landed through a node that knew no line. No name landed twice.
But the caller got a commit that was no replay, and whatever its last run had computed was not what had landed. On real nodes, with three finishes in ten sent twice, that was 8 calls of 607. The simulator's checks do not ask which run landed.
Now only a finish that says `contended` is run again unsubmitted, so all copies agree. Before version 16 that word is ignored, as the earlier build does.

| Commits a second through whole nodes, mixed uses, in three overloads | | | |
| --- | --- | --- | --- |
| As it was | 281 | 370 | 282 |
| Submit the same run after its wait. Its checks are then stale | not run | not run | 196 |
| And mark `contended` a read without a turn, if the gateway knows of its key's line | 269 | 282 | 258 |
| **And so for any read without a pass** | 254 | 326 | 271 |

A lookup before the second run would have been cheaper, but misses a copy that arrives later.

**Passes that nobody used kept a key shut.** One HTTP caller said that each run had taken 13 s, and never came back. For 40 s no other `transact` got that key.
The penalty for a wasted pass went by connection, the room had none, and the next pass could begin before the last was found to have run out. It now goes by tenant, in both places.
A writer that does submit something every 15 s can still keep a key nearly all the time. A forged lease gains no more than that, and needs the right to write.

**What held.** Five real nodes were killed one by one and restarted with this build, from version 15. The upgrade was finalized, and the room's node was killed and then paused for 6 s.
All the while 36 callers used nine hot keys, and sent three finishes in ten twice. All 7,772 calls committed, each with its last run, and every counter was right. The median wait was back at 0.4 s within 5 s of the pause.

`OverloadTest`'s one failure had a single spell of refusals and then three minutes of silence in its logs, so one `status` took that long, most likely to rebuild changed sources. A node forgets a refusal after 10 s.

**Not tried:** a secured cluster, whose rights were only read; several regions.

**A node that had not yet heard of version 16 submitted a run that the others repeated.** A later tester showed that in the simulator (`CopiesOfAFinishTest`). The node now goes by its pin, and not by its catalog.
This build marks a read only once version 16 is in force, and every node has pinned it by then. So all copies of such a finish agree.

One case is left, since the earlier build's mark looks the same. That build answers a call's read, and one copy of the finish is submitted. The caller hears nothing while that node restarts with this build and the upgrade is finalized, and only then sends its next copy.
All that must fit in the call's deadline, which is 30 s by default. The name still lands once, and its outcome's `result` is true. Closing it takes a second mark in the API and in every client.
