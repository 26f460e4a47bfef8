"""Lets a process fork while it has a client, as servers with worker processes do.

gRPC's threads do not survive a fork, and a child that inherits its connections hangs and takes the parent's answers.
So every connection is closed first. Calls are safe to repeat, so those that were open in the parent only reconnect.
"""

import contextlib
import functools
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Protocol

_JOIN_SECONDS = 5
# gRPC stops in the background once its last object is gone, and offers no way to wait for that. It never stops if the
# application has channels of its own.
_STOP_SECONDS = 1
_TASKS = Path("/proc/self/task")
_GRPC_THREADS = ("grpc", "event_engine", "lifeguard", "timer_manager", "default-exec", "resolver-exec")


class Inherited(Protocol):
    def start_afresh(self) -> None:
        """Called in a child, where the threads that held its locks or waited in it are gone."""


inherited: weakref.WeakSet[Inherited] = weakref.WeakSet()
_forking = threading.Lock()
_has_connected = threading.Event()
_forker = threading.local()
_connected: dict[threading.Thread, Callable[[], None]] = {}


@contextlib.contextmanager
def connecting(hang_up: Callable[[], None]) -> Iterator[None]:
    """This thread may use gRPC inside. A fork calls `hang_up`, and waits for the thread to end."""
    thread = threading.current_thread()
    with _forking:
        _connected[thread] = hang_up
        _has_connected.set()
    try:
        yield
    finally:
        del _connected[thread]


@functools.cache
def precede_grpc() -> None:
    """Call once gRPC has made a channel.

    With GRPC_ENABLE_FORK_SUPPORT it has then added a hook, which pauses the threads that ours waits for. The newest
    hook runs first.
    """
    if hasattr(os, "register_at_fork"):
        os.register_at_fork(before=_before)


def _before() -> None:
    if getattr(_forker, "is_ready", False):
        return
    _forking.acquire()
    _forker.is_ready = True
    connected = _connected.copy()
    for hang_up in connected.values():
        hang_up()
    for thread in connected:
        thread.join(_JOIN_SECONDS)
    if _has_connected.is_set():
        _has_connected.clear()
        limit = time.monotonic() + _STOP_SECONDS
        while _grpc_may_run() and time.monotonic() < limit:
            time.sleep(0.002)


def _grpc_may_run() -> bool:
    try:
        return any((task / "comm").read_text().startswith(_GRPC_THREADS) for task in _TASKS.iterdir())
    except OSError:  # A thread has just ended, or this system does not list them.
        return True


def _after() -> None:
    _forker.is_ready = False
    _forking.release()


def _in_child() -> None:
    _after()
    for each in inherited:
        each.start_afresh()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before, after_in_parent=_after, after_in_child=_in_child)
