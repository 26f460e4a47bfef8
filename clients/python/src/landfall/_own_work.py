"""What an asyncio function has set going, and has not awaited."""

import asyncio
import sys
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from time import monotonic

# Tasks and callbacks inherit it from whoever made them, however deeply they are nested.
_OWNER: ContextVar[object] = ContextVar("landfall_run", default=None)
# Running out of these fails the call, so no number here can commit half of a function.
_MOST_TURNS = 10_000


@contextmanager
def owning_work() -> Iterator[None]:
    outer = _OWNER.get()
    _OWNER.set(object())
    try:
        yield
    finally:
        _OWNER.set(outer)  # A reset would raise if the garbage collector closed the coroutine in another context.


def count_references(tx: object) -> int:
    return sys.getrefcount(tx) + weakref.getweakrefcount(tx)


async def let_own_work_run(deadline: float) -> None:
    """Returns once all that was begun within `owning_work` has ended, or waits for something outside the loop."""
    for _ in range(_MOST_TURNS):
        if not _is_own_work_ready():
            return
        if monotonic() >= deadline:
            break
        await asyncio.sleep(0)
    raise RuntimeError("The function returned while a task of its own kept running. Await every task.")


def _is_own_work_ready() -> bool:
    """asyncio has no public way to ask. A loop that hides its queue, as uvloop does, seems to have nothing ready."""
    owner = _OWNER.get()
    queue = getattr(asyncio.get_running_loop(), "_ready", ())
    try:
        ready = tuple(queue)
    except RuntimeError:  # Another thread or the garbage collector has added to it, so the next turn looks again.
        return True
    return any(handle._context.get(_OWNER) is owner for handle in ready)
