"""Notices work with `tx` that a function began, and that ends unfinished with nobody to hear of it.

Such work no longer refers to `tx`, so `_holders` cannot see it. It is a coroutine that was never awaited, a task that
the garbage collector would end, or work whose error nobody took. See journal/bugs/python-commits-dropped-work.md.
"""

import asyncio
import gc
import types
import warnings
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextvars import ContextVar
from typing import Any

from landfall._run import BaseTx, Run

_MOST_OBJECTS = 10_000
_SHARED = (type, types.ModuleType, types.CodeType, asyncio.AbstractEventLoop)


class BegunWork:
    """What one run has begun. Tasks and timers copy it with their context, so it must not refer to `tx`."""

    __slots__ = ("_tasks", "run")

    def __init__(self, run: Run) -> None:
        self.run: Run | None = run
        self._tasks: list[asyncio.Future[Any]] = []

    def keep(self, task: "asyncio.Future[Any]") -> None:
        if self.run is not None:
            self._tasks.append(task)

    def look_at_ended_tasks(self) -> None:
        """Lets go of them, since a task's result or error may refer to `tx`."""
        ended = [task for task in self._tasks if task.done()]
        if ended:
            self._tasks = [task for task in self._tasks if not task.done()]
        for task in ended:
            if getattr(task, "_log_traceback", False):  # It has an error that nobody has taken.
                self.note_dropped(getattr(task, "_exception", None))

    def note_dropped(self, work: object) -> None:
        if self.run is not None and self.run in _runs_reached(work, _SHARED):
            self.run.dropped_work = True

    def end(self) -> None:
        self.run = None
        self._tasks = []


_current: ContextVar[BegunWork | None] = ContextVar("landfall.begun_work", default=None)


class _KeepingFactory:
    """A loop keeps its tasks only weakly. This passes for the factory that it wraps, which some libraries inspect."""

    def __init__(self, inner: Callable[..., "asyncio.Future[Any]"] | None) -> None:
        self._inner = inner

    def __call__(self, loop: asyncio.AbstractEventLoop, coroutine: Any, **options: Any) -> Any:
        inner = self._inner
        task = inner(loop, coroutine, **options) if inner else asyncio.Task(coroutine, loop=loop, **options)
        if (begun := _current.get()) is not None:
            begun.keep(task)
        return task

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)


class _NotingHandler:
    """A loop tells its handler of a future that is freed with an error that nobody took, as that of a `gather`."""

    def __init__(self, inner: Callable[[asyncio.AbstractEventLoop, dict[str, Any]], object] | None) -> None:
        self._inner = inner

    def __call__(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        # A `gather` that was cancelled is reported too, though its caller knows.
        if "future" in context and isinstance(context.get("exception"), Exception):
            _note_dropped(context["exception"])
        if self._inner is None:
            loop.default_exception_handler(context)
        else:
            self._inner(loop, context)


def _note_dropped(work: object) -> None:
    """The collector frees a cycle in any context, so the work also counts against the run whose `tx` is nearest.
    That search stops at futures, through which the client leads to all its calls."""
    if (begun := _current.get()) is not None:
        begun.note_dropped(work)
    if (nearest := next(_runs_reached(work, (*_SHARED, asyncio.Future)), None)) is not None:
        nearest.dropped_work = True


async def watched(begun: BegunWork, function: Awaitable[None]) -> None:
    _watch_tasks()
    outer = _current.get()
    _current.set(begun)
    try:
        await function
    finally:
        _current.set(outer)  # A reset would raise if this coroutine were closed from another context.


def _watch_tasks() -> None:
    """Of the running loop, if there is one."""
    loop = asyncio._get_running_loop()
    if loop is None:
        return
    if not isinstance(factory := loop.get_task_factory(), _KeepingFactory):
        loop.set_task_factory(_KeepingFactory(factory))
    if not isinstance(handler := loop.get_exception_handler(), _NotingHandler):
        loop.set_exception_handler(_NotingHandler(handler))


def _watch_coroutines() -> None:
    """CPython calls this function of `warnings` for each coroutine that was never awaited, whatever the filters say."""
    warn = getattr(warnings, "_warn_unawaited_coroutine", None)

    def note_and_warn(coroutine: object) -> None:
        _note_dropped(coroutine)
        if warn is not None:
            warn(coroutine)

    setattr(warnings, "_warn_unawaited_coroutine", note_and_warn)  # noqa: B010


def _runs_reached(start: object, left_out: tuple[type, ...]) -> Iterator[Run]:
    """Nearest first. What the whole program shares is left out, since that leads to everything."""
    work = [start]
    seen = {id(start)}
    for each in work:
        if isinstance(each, BaseTx):
            yield each._run
        elif len(work) < _MOST_OBJECTS:
            for part in _parts_of(each):
                if id(part) not in seen and gc.is_tracked(part) and not isinstance(part, left_out):
                    seen.add(id(part))
                    work.append(part)


def _parts_of(holder: object) -> Iterable[object]:
    if isinstance(holder, types.FunctionType):
        return holder.__closure__ or ()
    parts = gc.get_referents(holder)
    frame = holder.cr_frame if isinstance(holder, types.CoroutineType) else holder
    if isinstance(frame, types.FrameType):
        return [
            part for part in parts if not any(part is it for it in (frame.f_globals, frame.f_builtins, frame.f_back))
        ]
    return parts


_watch_coroutines()
