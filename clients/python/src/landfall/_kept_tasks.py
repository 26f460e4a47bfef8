"""Keeps a loop's pending tasks from the garbage collector.

A loop keeps its tasks only weakly, so a collection could end one that waits for a socket, before it has written.
A task is let go as soon as it ends, since its result or its context may have the `tx` of any call.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import Context
from typing import Any


class _Keeper:
    """Its users share it, so that a task has one callback however many of them there are."""

    def __init__(self) -> None:
        self.users = 0
        self._tasks: set[asyncio.Task[Any]] = set()

    def keep_all(self) -> None:
        for task in asyncio.all_tasks() - self._tasks:
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard, context=Context())

    def let_go(self) -> None:
        while self._tasks:
            self._tasks.pop().remove_done_callback(self._tasks.discard)


_keepers: dict[asyncio.AbstractEventLoop, _Keeper] = {}


@contextmanager
def pending_tasks_kept() -> Iterator[None]:
    loop = _running_loop()
    if loop is None:
        yield
        return
    keeper = _keepers.setdefault(loop, _Keeper())
    keeper.users += 1
    try:
        keeper.keep_all()
        yield
    finally:
        keeper.users -= 1
        if keeper.users == 0:
            _keepers.pop(loop).let_go()


def _running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None
