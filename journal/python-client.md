# The Python client

**Problem.** A new user's booking service needed its own Python client. `transact` has 67 cases to get right, and Python needs it twice: blocking, and for asyncio.

## Writing the logic once

| Option | Cost |
| --- | --- |
| Two copies, or one generated from the other | Two things to read, and to get wrong |
| All on `grpc.aio`, with an event loop in a thread for blocking callers | The function belongs on its caller's thread, so every read crosses to the loop and back. A channel is tied to one loop |
| **Coroutines that wait only on a mailbox** | A blocking mailbox never suspends, so the blocking client runs a coroutine to its end with one `send`. `_waiting.py` is all that differs |

Both use grpcio's threaded API, with one `Session` stream to one node. A message takes all the calls that have queued since the last.

## Forking

A client that had been used before a fork, as under `gunicorn --preload`, hung in every child, and the children took the parent's answers: its next call waited 2.3 s.

- Closing every connection before the fork, and waiting for the client's own threads, still left about one child in three hanging. gRPC stops its threads in the background.
- Sleeping 0.3 s more cured it, by luck. It now waits until those threads have left `/proc/self/task`, which takes about 10 ms. Where there is no such list it waits a second.

Every call is safe to repeat, so the parent's open calls only reconnect.

With `GRPC_ENABLE_FORK_SUPPORT` set, the parent then hung. The first guess was that gRPC does not resume if it had stopped at the fork, and an idle channel to keep it running changed nothing.
Leaving the fork to gRPC stalled the parent's stream. The cause was the order of hooks: gRPC adds its own at the first channel, so that ran first, and paused the threads that ours waited for. Ours is now added again after it.

## Speed

`tests/benchmark.py`, against five local nodes, on Python 3.11 and grpcio 1.71. A booking reads one key and writes three collections, on uneven lanes, and every answer is checked.
The host was busy with other work, so CPU times are high and waits are long. Compare within a table only.

**One call at a time** is near what grpcio allows. CPU for a read, in two runs:

| grpcio's unary call | A bare stream | A bare `grpc.aio` stream | `Landfall` | `AsyncLandfall` |
| --- | --- | --- | --- | --- |
| 427, 476 µs | 376, 414 | 318, 333 | 490, 578 | 611, 671 |

So a unary call for each would gain nothing, and `grpc.aio` would save a lone asyncio call about 0.15 ms, for a second transport.

**Many at once.** A message costs as much as a booking, so what counts is how many calls share one. Bookings a second, in three alternating runs of 1.2 s:

| | 64 threads | 12 tasks | 64 tasks | 1,000 tasks |
| --- | --- | --- | --- | --- |
| At first | 1,109 to 1,481 | 511 to 903 | 1,833 to 2,405 | 2,312 to 2,581 |
| Call numbers without a system call | 1,253 to 1,402 | 596 to 946 | 2,077 to 2,465 | 2,132 to 2,590 |
| And 25 µs between messages for each open call, 2 ms at most, both ways | 1,567 to 1,669 | 849 to 988 | 2,407 to 2,743 | 2,584 to 2,830 |
| And one timer for all waits that end in the same 2 ms | 1,616 to 1,834 | 771 to 1,186 | 2,324 to 2,842 | 2,791 to 3,008 |

The first change was a wrong guess, and was taken back. The profile gave `urandom` a sixth of the time, but that was other threads running while it had let go of the interpreter.
The linger gains 10 to 20%, and costs a session with 8 or more open calls up to 2 ms each way. The timer gains about 6% under asyncio, and makes a pause up to 2 ms longer.
What is left, 330 µs a booking, is the interpreter, spread over 500 function calls with no peak.

**Large calls.** 10,000 puts in one transaction take 70 ms, a put of 900 kB 21 ms, and its read 5 ms. The worst gap was the scan, which spent two thirds of its time waiting for pages of 1,000.
After the first page it now asks for 10,000:

| | 10,000 keys | 100,000 keys |
| --- | --- | --- |
| Before | 63, 96, 99 ms | 553, 779, 879 ms |
| After | 44, 47, 48 ms | 426, 432, 462 ms |

**A hot key** served 287 increments a second to 16 tasks, with no retry. With 1,000 tasks that retried each refusal at once, it served 34: the refusals filled the interpreter, and each turn's holder waited
behind them. Every count was right. A smaller window would cure that, but would also shut out calls that only wait, so it is left. Pause after a `saturated_key`, or use `add`.

## Leaving a node

It follows the Java client's rules with no timer. A call that has waited 0.2 s has its node pinged, and moves on if the answer says `unfit` or does not come. Its first copy stays open, and whichever
answers first counts. The Node.js client does the same.

The longest wait of a booking with no rival, in seconds. Six clients of each kind booked ten times a second on five local nodes, all in one run, and every booking committed:

| | Two nodes cut off from the others, three times | One node frozen, twice |
| --- | --- | --- |
| Node.js before | 6.1, 6.0, 6.1 | 2.3, 0.4 |
| Node.js | 1.3, 1.0, 1.1 | 0.6, 0.4 |
| Python | 1.1, 1.0, 1.0 | 0.6, 0.6 |

## Versions

Its own tests, but for those of the `.proto` files, also passed on Python 3.10 and 3.14, on grpcio 1.51 and 1.83, and on protobuf 4.21 and 7.35. Those were conda-forge's and Debian's builds. PyPI's wheels have not been tried.
