"""The only thing in which the two clients differ: how a call waits.

All logic is written once, as coroutines that wait on nothing but a `Mailbox`. Under asyncio that suspends the task.
In the blocking client it blocks the thread instead, so such a coroutine never suspends, and `finish` runs it to its
end with no event loop.
"""

import asyncio
import contextlib
import math
import random
import sys
from collections import deque
from collections.abc import AsyncGenerator, Coroutine
from contextvars import Context
from queue import Empty, Queue
from typing import Any, Generic, Protocol, TypeVar, cast

T = TypeVar("T")

_TICK_SECONDS = 0.002


class Mailbox(Protocol[T]):
    def put(self, item: T) -> None:
        """Any thread may call."""

    async def get(self, seconds: float) -> T | None:
        """The oldest item, or None if none comes in time. Only one caller may wait."""


class Mailboxes(Protocol):
    def __call__(self) -> Mailbox[Any]:
        """Makes a mailbox for the calling thread or task."""


async def sleep(mailboxes: Mailboxes, seconds: float) -> None:
    await mailboxes().get(seconds)


async def back_off(mailboxes: Mailboxes, setbacks: int, most_seconds: float) -> None:
    """Waits for a random time that doubles with each setback."""
    await sleep(mailboxes, random.random() * min(most_seconds, 2 ** min(setbacks, 20) / 1000))


class BlockingMailbox(Generic[T]):
    __slots__ = ("_items",)

    def __init__(self) -> None:
        # A SimpleQueue waits for ever if its timeout runs out just as the wait begins.
        self._items: Queue[T] = Queue()

    def put(self, item: T) -> None:
        self._items.put(item)

    async def get(self, seconds: float) -> T | None:
        try:
            return self._items.get(timeout=max(0, seconds))
        except Empty:
            return None


def finish(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that waits only on blocking mailboxes."""
    try:
        coroutine.send(None)
    except StopIteration as done:
        return cast("T", done.value)
    raise AssertionError("a blocking call was suspended")


def next_step(pages: AsyncGenerator[T, None]) -> Coroutine[Any, Any, T]:
    """An event loop on this thread would adopt the generator at its first step, and close it when the loop ends."""
    hooks = sys.get_asyncgen_hooks()
    sys.set_asyncgen_hooks(None, None)
    try:
        return pages.asend(None)
    finally:
        sys.set_asyncgen_hooks(*hooks)


class AsyncioMailboxes:
    """A client may outlive its event loop, as under one `asyncio.run` after another."""

    def __init__(self) -> None:
        self._waker: _Waker | None = None

    def __call__(self) -> Mailbox[Any]:
        loop = asyncio.get_running_loop()
        waker = self._waker
        if waker is None or waker.loop is not loop:
            waker = self._waker = _Waker(loop)
        return _AsyncioMailbox(waker)


class _Waker:
    """Wakes a loop once for all the answers of a message, since each waking is a system call."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self._due: deque[_AsyncioMailbox[Any]] = deque()
        self._scheduled = False
        self._sleepers: dict[int, set[_AsyncioMailbox[Any]]] = {}

    def sleepers_for(self, seconds: float) -> "set[_AsyncioMailbox[Any]]":
        """Those in the set are woken after that time, or a tick more. A timer for each wait costs a tenth of a call."""
        tick = math.ceil((self.loop.time() + seconds) / _TICK_SECONDS)
        sleepers = self._sleepers.get(tick)
        if sleepers is None:
            sleepers = self._sleepers[tick] = set()
            # The timer outlives the wait, so it must not keep the caller's context variables, which may hold a `tx`.
            self.loop.call_at(tick * _TICK_SECONDS, self._wake_sleepers, tick, context=Context())
        return sleepers

    def _wake_sleepers(self, tick: int) -> None:
        for mailbox in self._sleepers.pop(tick):
            mailbox.wake()

    def wake_soon(self, mailbox: "_AsyncioMailbox[Any]") -> None:
        self._due.append(mailbox)
        if not self._scheduled:
            self._scheduled = True
            with contextlib.suppress(RuntimeError):  # The loop is closed, so nobody waits.
                self.loop.call_soon_threadsafe(self._wake_all)

    def _wake_all(self) -> None:
        self._scheduled = False  # Before the queue is emptied, or a late mailbox would be left in it.
        while self._due:
            mailbox = self._due.popleft()
            if mailbox.items:
                mailbox.wake()


class _AsyncioMailbox(Generic[T]):
    __slots__ = ("_waiting", "_waker", "items")

    def __init__(self, waker: _Waker) -> None:
        self._waker = waker
        self._waiting: asyncio.Future[None] | None = None
        self.items: list[T] = []

    def put(self, item: T) -> None:
        self.items.append(item)
        self._waker.wake_soon(self)

    async def get(self, seconds: float) -> T | None:
        if not self.items:
            self._waiting = self._waker.loop.create_future()
            sleepers = self._waker.sleepers_for(seconds)
            sleepers.add(self)
            try:
                await self._waiting
            finally:
                sleepers.discard(self)
        return self.items.pop(0) if self.items else None

    def wake(self) -> None:
        if self._waiting is not None and not self._waiting.done():
            self._waiting.set_result(None)
