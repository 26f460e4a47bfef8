# Every reading of a wall clock

Three bugs came of wall clocks: [a leap expired outcomes](bugs/leap-of-all-clocks.md), [a wrong clock starved a key](bugs/wrong-clock-starves.md), and [a step back stalled a store](bugs/clock-set-back.md).
This is one pass over the other readings.

## What was found

| Where | What a wrong clock did | Fix | Test |
| --- | --- | --- | --- |
| A reader's age, in `Turns` | It was the leader's own clock less a time that the cluster's gave. With the leader's clock ahead, a new reader that had gone kept its key for 209 ms, and not 20. With it behind, a retry's age counted for nothing | Groups read the `ClusterClock` | `WrongClockTest.aLeaderWhoseClockIsAhead…`, which failed before |
| A try's deadline in Node.js | gRPC takes it as a time on the wall clock, and reads that clock again a moment later. A step in between cut the try short, or left it at a silent node for as long as the step | The client's own timer | "a call is not cut short when the wall clock leaps", which fails with gRPC's deadline |
| The waits of the demo and of the example's outage | A step ahead ended them with an error | The monotonic clock | none |

**Cost.** An outcome's `time` is now corrected too, if its leader's clock is wrong. A clock that is right is never changed.

## What was left

| Reading | Why |
| --- | --- |
| Retention | It takes a majority's time, and is limited by a monotonic clock |
| The time of the directory's last answer | It must outlive a reboot, and [only adds a wait](bugs/former-cluster.md) |
| The expiry of tokens and certificates | It goes by each machine's clock, as the manual says. A node whose clock is ahead refuses, and both clients go on at another. One whose clock is behind accepts an expired token, but no revoked one |
| The time in a UUIDv7 name | It is the application's. The manual says to choose a retention far longer than its clock's error |
| MicroRaft | It is given `RaftClock`, which is monotonic |
| The JVM's waits, Netty, Armeria, gRPC in Java, and timers in Node.js | Monotonic. The torture below steps the Java ones |
| gRPC in Node.js | It closes an idle connection early after a step ahead. Its pauses before reconnecting read the clock only on a path that this client never takes |
| RocksDB | Its rate limiter is woken by `LimiterWaker`. That misses a step ahead that is taken back within a quarter of a second, and the node is then found [stalled](bugs/stalled-store.md) if no other write wakes it. Its timer only flushes its own log. Its ages of files only start compactions |

The libraries' rows come from their documented behaviour and from the torture. Only gRPC for Node.js was read.

## The check that stays

`./landfall torture --scenario wrong-clocks`, which `WrongClocksTest` runs for one round. A preloaded library gives each node, and each of two applications that use the Java client, a wall clock of its own.
Under the usual load, two nodes and the applications are stepped three days ahead and behind, while a third node is killed and started. Then all nodes leap a year.
Beside the usual promises, the applications must share a hot key (`nobody-starves`), and no fresh name may expire (`nothing-expires`).

With the limit on the horizon's speed taken out, `nothing-expires` was broken. With the Java client dating calls by its own clock, the shares were 434 to 51 and 51 to 786,
against 71 to 55 and 56 to 62. That is within this check's margin for a busy machine, so only `WrongClockTest` and the clients' own tests guard that fix.

It is unlikely to catch the rate limiter's bug, which needs a step in the middle of a large flush. `WallClockTest` makes that happen.
