# asyncio's `transact` raised "deque mutated" at random

**Found by** the tester of [the fix that caused it](asyncio-deep-work-is-left-out.md).

**How it showed.** With 200 callers on Python 3.11, 11 of 14,879 calls raised `RuntimeError`, though their functions started no task. Nothing of them was submitted.

**The cause.** Copying the loop's queue is not atomic. It can run the garbage collector, which adds to the queue when it collects an unfinished async generator.

**The fix.** A queue that changes under the copy counts as having work, so the next turn looks again.

**Cost.** One more turn of the loop in that case.

**Test.** `test_a_queue_that_changes_while_it_is_copied_is_looked_at_again` in `test_unawaited_tasks.py`.

**Since then,** [one rule about who holds `tx`](unawaited-task-commits-half.md) has replaced this fix and its tests.
