# An asyncio function committed without work behind many gathers

**Found by** the developer of [the first fix](asyncio-commits-half-a-function.md), who left it as a known issue.

**How it showed.** A task that nobody awaited wrote after a read behind 20 nested `gather`s, and the rest committed without it. So it did without a task that had yet to start.

**The cause.** The client gave the loop 16 turns, and each level takes two.

**The fix.** A context variable marks every task and callback that descends from the function. The run ends only once none of those is in the loop's queue, so depth does not matter. A read that is open then is an error, as before.
So is a task that is still running after 10,000 turns. Node.js has the same rule, since it drains the queue of promises, and Java waits for each delivery. Neither counts, as reading them showed.

| Considered | Why not |
| --- | --- |
| Refuse, or wait, while any task that the function began is alive | A library that starts its pool's task on first use would fail or hang an honest function. Python 3.10 also needs the loop's task factory replaced for it |
| Wait until the whole loop is idle | A busy loop never is |

**What is left.** The queue is private to asyncio, and uvloop hides its own. There, and for a task that is older than the function, only the 16 turns apply. No client can know of work that waits for something other than its reads.

**Cost.** Each run looks through the loop's queue at least once.

**Test.** `test_unawaited_tasks.py`. Three cases failed before.

**Since then,** [one rule about who holds `tx`](unawaited-task-commits-half.md) has replaced this fix and its tests.
