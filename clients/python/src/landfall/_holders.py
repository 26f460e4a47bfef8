"""Makes sure that nothing which a function has left behind can still use its `tx`.

Only what refers to `tx` can write through it, be that a task, a timer, a thread or an item in a queue. So a run is
submitted only once `tx` has the references that it had before the function, and no others. The pauses below decide
only how soon a run fails, and never what it commits. See journal/bugs/unawaited-task-commits-half.md.
"""

import gc
import sys
import weakref
from time import monotonic
from typing import Generic, TypeVar

from landfall._dropped_work import BegunWork
from landfall._kept_tasks import pending_tasks_kept
from landfall._run import BaseTx
from landfall._tracebacks import only_tracebacks_share
from landfall._waiting import Mailboxes, sleep

TxT = TypeVar("TxT", bound=BaseTx)

_OLDEST = 2
# Work that has ended lets go a moment later: a pool's thread once it runs again, and a cycle once it is collected.
# Each step is a pause in seconds, and the oldest generation to collect after it. The oldest is dear, so it comes late.
_STEPS = ((0, 1), (0.002, None), (0.01, 2), (0.05, None), (0.2, None), (0.25, None), (0.25, None), (0.25, 2))


class Holders(Generic[TxT]):
    __slots__ = ("_before", "begun", "tx")

    def __init__(self, tx: TxT) -> None:
        self.tx = tx
        self.begun = BegunWork(tx._run)
        self._before = 0

    def count(self) -> None:
        """Call just before the function. The constructor cannot, since its own argument would be counted."""
        self._before = self._count()

    async def require_none(self, mailboxes: Mailboxes, deadline: float) -> None:
        if not self._remain():
            return
        with pending_tasks_kept():
            for seconds, generation in _STEPS:
                if not self._remain():
                    break
                await sleep(mailboxes, max(0, min(seconds, deadline - monotonic())))
                if generation is not None and self._remain():
                    gc.collect(generation)
                if generation == _OLDEST and self._remain() and only_tracebacks_share(self):
                    self._before = self._count()
        if self._remain():
            raise RuntimeError(
                "The function returned while something still held its tx, so nothing was submitted."
                " Await every task, join every thread, and store tx nowhere that outlives the function."
            )

    def _remain(self) -> bool:
        self.begun.look_at_ended_tasks()
        held = self._count() > self._before
        # In this order, or a thread could use it and let go in between.
        if self.tx._run.used_late:
            raise RuntimeError(
                "The function's tx was used after it had returned, so nothing was submitted."
                " Await every task, and join every thread."
            )
        if self.tx._run.dropped_work:
            raise RuntimeError(
                "The function began work with its tx that never ran or that failed unseen, so nothing was submitted."
                " Await every task and every coroutine."
            )
        return held

    def _count(self) -> int:
        return sys.getrefcount(self.tx) + weakref.getweakrefcount(self.tx)
