# Python committed half of a function whose other work had been dropped

**Found by** a review of [what was left](unawaited-task-commits-half.md) of an earlier bug.

**How it showed.** A forgotten `await` gave `Committed` with the order and without the lane. So did a waiting task that was collected, and a task that raised before it wrote.

**Cause.** The client waits only for what still refers to `tx`, and such work has let go.

**Fix.** `_dropped_work.py` knows the run from a context variable.

| Work | How it is noticed |
| --- | --- |
| A task | A task factory, which wraps the application's, keeps each one that the function begins. It then still holds `tx` |
| A task that failed | Its error was never taken, and its traceback leads to this `tx` |
| A coroutine that was never awaited | CPython reports each to a function of `warnings`, which the client wraps. Its variables lead to this `tx` |

Keeping all tasks at the start of each garbage collection was rejected, since it walks every task many times a second. A filter of warnings sees only text, and the application may turn it off.
The last two rows use private names of CPython. If one goes, that case is missed again, and its test fails.

**Cost.** Each task of a loop that has run a `transact` is made through a factory in Python. It was not timed.

**A second round.** A tester found two more. A coroutine in a reference cycle is freed by the collector, outside the run's context, and often by the client's own collection. So dropped work now also counts against the nearest `tx` that it leads to without passing a future. Marking every `tx` that it leads to was rejected, since one careless call would then fail its neighbours.
A `gather` takes its tasks' errors, and keeps the first in a future of its own. The loop's exception handler hears when that future is freed, so the client wraps the handler. That also covers `run_in_executor`.

**What is left.** Work on another thread that has already failed or been collected. A pool's future does not record whether its error was taken, and the client does not know another thread's loop. A `gather` that is still alive, or that returns its errors, reports nothing.

**Test.** `test_unawaited_tasks.py`, with an expected failure for the pool.
