# Half of a function committed if it left work behind

**Found by** a tester, who widened the known issue about uvloop: on asyncio's own loop, a task that slept for 1 ms before it took the lane was left out, and the order committed.

**The cause.** Four [earlier fixes](asyncio-waits-for-an-unrelated-task.md) tried to let such work finish, by giving the loop turns and looking into its private queue. That covers only work that is ready to run.
We had written that no client can know of work that waits for something else. In Python that was wrong.

## Python

Only what refers to `tx` can write. So a run is closed when its function returns, and submitted only once `tx` has just the references that it had before. If it is used meanwhile, or is still held after a second, the call raises with nothing submitted.
The rule knows nothing of loops, so it covers uvloop, timers, threads, a pool's queue and a task that is older than the function. The counting of turns is deleted.

| Considered | Why not |
| --- | --- |
| Fail at once if the count differs | Work that has ended lets go late. A pool's thread sets its result before it drops its arguments, and an exception can keep frames in a cycle. So the client waits, and collects garbage, but only if the count differs |
| Wait for the holders, and include their writes | Whether a program works would depend on its timing, and a task that fails would still leave half |
| Fail only if a task that the function began is alive too | It would spare a function that merely stores `tx`. But it misses `pool.submit(take, tx)` and a queue to an older worker, and Python before 3.12 does not show a task's context |
| Find out who the holders are | `gc.get_referrers` walks the whole heap for each link, and an object that has `tx` may be used by any thread |

**Cost.** Two counts for each run. A function that stores `tx` where it outlives the call, as a mock does with its arguments, now fails. One that leaves `tx` in an old cycle costs a full collection.

### What a tester found

Of 20 small programs, one committed half and nine correct ones failed.

| Program | Cause | Fix |
| --- | --- | --- |
| A task that was left waiting on `asyncio.open_connection`. **The rest committed** | A loop keeps its tasks weakly, and a stream its reader. The client's own collection ended the task, so nothing held `tx` | The loop's tasks are kept while the client waits |
| `log.exception` with a handler that keeps records, as pytest's does. The errors of a `gather` that are kept. A failed future in a cache | A traceback keeps the variables of calls that have ended | `_tracebacks.py` walks back from `tx` as far as such calls. It passes only if links explain every reference on the way, so a running thread still shows |
| `tx` in a context variable that is reset | The client's own timer copied the context, and lives until the read's deadline | That timer has an empty context. The application's timers still copy it |
| A tool that reads the whole stack's variables, as error reporters do | Before Python 3.13 that leaves a copy in each frame, also in the client's | No frame of the client has `tx` as a variable |
| A mock, and `pdb` | They do hold it | None. The manual lists them |

Clearing the ended frames was tried first. A cleared frame still keeps its function, and so the closure that has `tx`, and it loses what a post-mortem would show.

With 100 tasks, a heap of a million lists and a very busy machine, one run of 2 s each gave this CPU time for a call:

| Function | 0.2.0 | With the rule | With these fixes |
| --- | --- | --- | --- |
| Plain | 356 µs | 486 µs | 474 µs |
| Awaits a thread | 445 µs | 584 µs | 512 µs |
| Has a `wait_for` time out | 501 µs | 540 µs | 531 µs |
| Keeps a caught exception in a variable, every time | 541 µs | 2,092 µs | 2,974 µs |
| Logs one to a handler that keeps it, once in 100 | 364 µs | 4,008 µs, and those calls fail | 1,766 µs |

The first three rows are within that machine's noise. The last two are full collections: one call's young collection ages the cycles of all that run beside it.

A second tester found that the waiting call kept the loop's tasks even after they had ended. A task's result may have another call's `tx`, so that call waited too, and kept more tasks in turn.
With 20 correct workers whose awaited tasks return such a helper, one careless function made 20 of their calls fail, and halved the rate over 6 s. `_kept_tasks.py` now lets each task go as it ends, and none failed.

**What is left.** A task that the collector ends before the function returns, or on another thread's loop, is missed. Python reports that it was destroyed. Work that never runs, or has already failed, holds nothing. That is a coroutine which was neither awaited nor made a task, or a task that raised before it wrote. Python itself reports both. Most of this was [mended later](python-commits-dropped-work.md).

## Node.js and Java

Neither counts references, and "will this callback use `tx`?" has no other answer.

| Tried or considered | Result |
| --- | --- |
| Node.js: `async_hooks`, to fail if a timer or request that the function began is pending | In a small model, a function of 20 awaits went from 3.6 to 28 µs, and the hooks apply to the whole process. It also flagged an honest `Promise.race` with a timeout, since it cannot see who holds `tx` |
| A weak reference and a forced collection | It answers the right question, but took 53 ms for each run with a Node.js heap of 37 MB. Java's `System.gc()` also stops the whole process, and may be turned off |
| Node.js: both, with the hooks as a filter, so that only a function with a pending resource pays for a collection | [A model](../experiments/left-work/filter-then-collect.mjs) caught two of three careless programs, and **failed two of six correct ones**. V8's closures share one context, so an honest timeout keeps `tx` alive if any other closure of the function uses it. An older worker's queue begins no resource, and committed. In two runs on a busy machine, a function of 20 awaits went from 3 to 36 and 38 µs, and one that opens a pooled connection stopped the process for 67 and 75 ms |
| Java: allow only the function's thread | The error would land in the same future that nobody watches, after the rest had been sent |
| Java: an inheritable thread-local, to see new threads | It misses a pool's existing threads, and flags a pool that grows |

So there the rest still commits, and the late use must be loud. It was not always:

| Use after the end | Before | Now |
| --- | --- | --- |
| Java: a read, a scan, `giveUp`, `expect`, `expectCollection`, `atomic`, `traceparent` | Accepted. A read could take a turn | Throws |
| Java: a write in a future that nobody watches | Threw, unseen | Is also logged, if the rest was submitted |
| Node.js and Python: `traceparent`. Python: `atomic` | Accepted | Throws |

Java's scans had also missed [the fix for reads](java-commits-half-a-function.md): a function that ended on another thread could cut the code after a scan in two.

**Test.** `test_unawaited_tasks.py`, `UnawaitedReadTest` and `scripted.test.ts`. The last two each show what is left, as an expected failure.
