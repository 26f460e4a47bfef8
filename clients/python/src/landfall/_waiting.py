"""The only thing in which the two clients differ: how a call waits.

All logic is written once, as coroutines that wait on nothing but a `Mailbox`. Under asyncio that suspends the task.
In the blocking client it blocks the thread instead, so such a coroutine never suspends, and `finish` runs it to its
end with no event loop.
"""

import asyncio
import contextlib
import random
from collections import deque
from collections.abc import Coroutine
from queue import Empty, SimpleQueue
from typing import Any, Generic, Protocol, TypeVar, cast

T = TypeVar("T")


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
        self._items: SimpleQueue[T] = SimpleQueue()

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
            loop = self._waker.loop
            self._waiting = loop.create_future()
            timer = loop.call_later(seconds, self.wake)
            try:
                await self._waiting
            finally:
                timer.cancel()
        return self.items.pop(0) if self.items else None

    def wake(self) -> None:
        if self._waiting is not None and not self._waiting.done():
            self._waiting.set_result(None)
