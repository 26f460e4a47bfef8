# An asyncio function committed without what followed its gathered reads

**Found by** a tester of the clients and connectors, by reading the code.

**How it showed.** A task that nobody awaited gathered its reads. The function returned just after they were answered, and its order committed without the task's write.

**The cause.** A read stops being open when its own task ends. Its answer takes two more turns of the loop to pass each `gather`.

**The fix.** If a read ran in another task, the loop gets 16 turns before the run ends. What follows the read then lands too, or its next read is an error. Work behind more than about seven nested
`gather`s is not covered, nor is work that waits for anything but its reads.

**What was tried or rejected.** Failing whenever a task that has read is still alive would break a function that reads through a long-lived worker.

**Cost.** 16 turns of the loop for a function that reads in other tasks, as `gather` does. On an idle loop that is about 41 µs.

**Test.** `test_unawaited_tasks.py`. It failed before.

**Since then,** [one rule about who holds `tx`](unawaited-task-commits-half.md) has replaced this fix and its tests.
