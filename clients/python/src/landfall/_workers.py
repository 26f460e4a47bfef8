"""The loops of `repairs` and `consume`."""

import asyncio
import logging
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from copy import deepcopy
from time import monotonic
from typing import Any, NamedTuple, Protocol

from landfall._errors import Code, LandfallError, failed_with, is_passing
from landfall._ledger import new_call_id, shortened
from landfall._nodes import Nodes
from landfall._outcomes import Committed, Lost, Outcome, Partial, Pending, Reason
from landfall._values import Change, change_of
from landfall._waiting import sleep
from landfall.v1 import landfall_pb2 as pb

_LOG = logging.getLogger("landfall")
_AT_ONCE = 8
_SLOW_SECONDS = 2
_LONGEST_PAUSE_SECONDS = 300
_STEP_SECONDS = 0.1


class Worker(Protocol):
    """A task, or a thread."""

    def done(self) -> bool: ...

    def cancel(self) -> object: ...


class Client(NamedTuple):
    """What a loop needs of its client."""

    nodes: Nodes
    call: Callable[[pb.Call], Awaitable[pb.Answer]]
    transact: Callable[[str, Callable[[Any], Awaitable[None]], float], Awaitable[Outcome]]
    """The last argument is added to the deadline."""
    run: Callable[..., Awaitable[None]]
    """Calls an application's function with these arguments."""
    spawn: Callable[[Coroutine[Any, Any, None]], Worker]


class _Try(NamedTuple):
    partial: Partial
    pause_seconds: float = 1
    due: float = 0


class _Place:
    """A worker's place in its pool. A slow repair gives it up, so those that hang cannot fill the pool."""

    def __init__(self) -> None:
        self.renew()

    def renew(self) -> None:
        self._until = monotonic() + _SLOW_SECONDS

    def is_held(self) -> bool:
        return monotonic() < self._until


class _Pool:
    """Threads share only the places and its queue, whose `append` and `popleft` are atomic."""

    def __init__(self, client: Client, repair: Callable[[_Try], Awaitable[None]]) -> None:
        self.waiting: deque[_Try] = deque()
        self._client = client
        self._repair = repair
        self._workers: dict[_Place, Worker] = {}

    def start_workers(self) -> None:
        self._workers = {place: worker for place, worker in self._workers.items() if not worker.done()}
        for _ in range(min(len(self.waiting), _AT_ONCE - sum(place.is_held() for place in self._workers))):
            place = _Place()
            self._workers[place] = self._client.spawn(self._work(place))

    def end(self) -> None:
        self.waiting.clear()
        for worker in self._workers.values():
            worker.cancel()

    async def _work(self, place: _Place) -> None:
        while True:
            place.renew()
            try:
                next_try = self.waiting.popleft()
            except IndexError:
                return
            await self._repair(next_try)
            if not place.is_held():
                return


class Repairs:
    """It keeps no place and takes no lock, since the ledger lets one repair land.

    Retries have a pool of their own, so partials that keep failing, however slowly, delay no new one.
    """

    def __init__(self, client: Client, by_label: Mapping[str, Callable[[Any, Partial], object]]) -> None:
        if not (isinstance(by_label, Mapping) and by_label and all(map(callable, by_label.values()))):
            raise TypeError("Give a dict with a function for each label, and at least one.")
        self._client = client
        self._by_label = dict(by_label)
        self._first_tries = _Pool(client, self._repair)
        self._retries = _Pool(client, self._repair)
        self._pausing: deque[_Try] = deque()
        self._has_ended = False
        self._call = pb.Call(partial_feed={"only_open": True, "wait": {"seconds": 1}})

    async def run(self) -> None:
        try:
            await _until_closed(self._client, self._follow)
        finally:
            self._has_ended = True
            self._first_tries.end()
            self._retries.end()

    async def _follow(self) -> None:
        try:
            page = (await self._client.call(self._call)).partial_feed
        except LandfallError as error:
            # A restored cluster takes no cursor of the old one, and may have reopened partials.
            if not (self._call.partial_feed.cursor and failed_with(error, Code.INVALID_ARGUMENT, Code.OUT_OF_RANGE)):
                raise
            page = pb.PartialFeedResponse()
        self._call.partial_feed.cursor = page.cursor
        partials = [Partial(event.partial) for event in page.events]
        self._first_tries.waiting.extend(_Try(partial) for partial in partials if partial.label in self._by_label)
        for _ in range(len(self._pausing)):
            paused = self._pausing.popleft()
            (self._retries.waiting if paused.due <= monotonic() else self._pausing).append(paused)
        self._first_tries.start_workers()
        self._retries.start_workers()

    async def _repair(self, this: _Try) -> None:
        partial = this.partial

        async def function(tx: Any) -> None:
            tx.atomic()
            # It may take its argument apart, and may run again.
            await self._client.run(self._by_label[partial.label], tx, Partial(deepcopy(partial.proto)))

        try:
            outcome = await self._client.transact(partial.repair_name, function, 0)
        except BaseException as error:
            # Only `run` cancels a worker, and an exit would end no more than a worker's own thread.
            is_exit = isinstance(error, SystemExit) and threading.current_thread().name == "landfall-repairs"
            if self._has_ended or not (is_exit or isinstance(error, (Exception, asyncio.CancelledError))):
                raise
            failure = _in_words(error)
        else:
            if _gave_up(outcome):
                _LOG.warning("The partial %r is left open: %r", partial.id, outcome.message)
                return
            is_open = isinstance(outcome, Lost) and outcome.reason is not Reason.PARTIAL_CLOSED
            if not is_open and not isinstance(outcome, Pending):
                return
            failure = outcome.message
        if not self._client.nodes.closed:
            _LOG.warning("The repair of %r will be tried again: %r", partial.id, failure)
            longer = min(2 * this.pause_seconds, _LONGEST_PAUSE_SECONDS)
            self._pausing.append(_Try(partial, longer, monotonic() + this.pause_seconds))


async def consume(client: Client, request: pb.ConsumeRequest, handler: Callable[[Any, Change], object]) -> None:
    """Runs the handler on the changes that a node gives it. The node decides all else."""
    if not callable(handler):
        raise TypeError("The handler must be a function.")
    call = pb.Call(consume=request)
    request = call.consume
    request.copy, request.wait.seconds = new_call_id(), 1
    # The next batch has so much longer than the deadline, or a slow handler could never commit.
    last_batch_seconds = 0.0

    async def handle(batch: pb.ConsumeResponse) -> None:
        async def function(tx: Any) -> None:
            if await tx._read(batch.place_collection, (batch.place_key,), lambda values: values == [batch.before]):
                tx.atomic()
                tx.put(batch.place_collection, batch.place_key, batch.after)
                for change in batch.changes:
                    await client.run(handler, tx, change_of(change, change.cursor))

        try:
            outcome = await client.transact(batch.transaction, function, last_batch_seconds)
            if isinstance(outcome, Committed):
                return
            request.failure, request.gave_up = outcome.message, _gave_up(outcome)
        except (Exception, asyncio.CancelledError) as error:
            if isinstance(error, asyncio.CancelledError) and _may_be_cancelled():
                raise
            request.failure = shortened(_in_words(error).encode(errors="replace").decode())
        if not client.nodes.closed:
            _LOG.warning("A batch of the consumer %r did not commit: %r", request.name, request.failure)

    async def step() -> None:
        nonlocal last_batch_seconds
        batch = (await client.call(call)).consume
        request.state, request.failure, request.gave_up = batch.state, "", False
        if batch.changes:
            began = monotonic()
            await handle(batch)
            last_batch_seconds = monotonic() - began
        await _pause(client, batch.pause_micros / 1e6)

    await _until_closed(client, step)


def _may_be_cancelled() -> bool:
    """False if only something that it awaited was. Python 3.10 cannot tell."""
    task = asyncio._get_running_loop() and asyncio.current_task()
    return task is not None and getattr(task, "cancelling", lambda: 1)() > 0


def _in_words(error: BaseException) -> str:
    """Not its `repr`, which for a refused call has the node's whole answer."""
    return f"{type(error).__name__}: {error}"


def _gave_up(outcome: Outcome) -> bool:
    return isinstance(outcome, Lost) and outcome.reason is Reason.DECLINED


async def _until_closed(client: Client, step: Callable[[], Awaitable[None]]) -> None:
    """Repeats the step through any silence or overload."""
    while not client.nodes.closed:
        try:
            await step()
        except LandfallError as error:
            if not is_passing(error):
                raise
            await _pause(client, _STEP_SECONDS)


async def _pause(client: Client, seconds: float) -> None:
    end = monotonic() + seconds
    while not client.nodes.closed and (left := end - monotonic()) > 0:
        await sleep(client.nodes.mailboxes, min(left, _STEP_SECONDS))
