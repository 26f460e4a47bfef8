# asyncio's `transact` waited for an unrelated task, past its deadline

**Found by** the tester of [the fix that caused it](asyncio-deep-work-is-left-out.md).

**How it showed.** A function asked a cache that starts its loader on first use. With a deadline of 3 s, the call was pending after up to 17 s, or raised "Await every task". It used to commit at once.

**The cause.** The run waited for every busy task that descended from the function, and never looked at the time.

**The fix.** Only what refers to `tx` can write. So the run waits only if the count of references to `tx`, weak ones included, differs from that before the function. The wait ends at the runs' deadline, with the same error.

| Considered | Why not |
| --- | --- |
| Wait only for tasks that have used `tx` | One that has yet to start, or that awaits another's read, would be left out |
| Commit when the wait runs out | That can be half of a function |

**What is left.** The count does not say who holds `tx`. If anything does, even garbage, a busy task still fails the call. That is a known issue.

**Cost.** It relies on CPython's `sys.getrefcount`.

**Test.** `test_unawaited_tasks.py`. Three cases failed before, and one more shows what is left.

**Since then,** [one rule about who holds `tx`](unawaited-task-commits-half.md) has replaced this fix and its tests.
