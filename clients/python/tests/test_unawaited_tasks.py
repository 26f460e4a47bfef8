"""A function lands whole or not at all, also if it leaves a task, a timer or a thread behind."""

import asyncio
import contextlib
import contextvars
import gc
import logging
import socket
import sys
import threading
import traceback
import unittest
import warnings
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from scripted import ScriptedNode, sound

from landfall import AsyncLandfall, AsyncTx, Code, Landfall, Tx
from landfall.v1 import landfall_pb2 as pb

LEFT_BEHIND = "Await every task"


def ledger_is_empty(call: pb.Call) -> object:
    return {"failure": {"code": Code.NOT_FOUND}} if call.HasField("lookup") else sound(call)


def keys_submitted(node: ScriptedNode) -> list[str]:
    return sorted(action.put.key for sent in node.requests("submit") for action in sent.parts[0].actions)


async def take(tx: AsyncTx, after: float | None = None) -> None:
    if after is not None:
        await asyncio.sleep(after)
    with contextlib.suppress(RuntimeError):  # The run must fail even if the task hides its error.
        tx.put("c", "lane", 2)


def log_an_error(mistake: Callable[[], object]) -> None:
    try:
        mistake()
    except TypeError:
        logging.getLogger(__name__).exception("going on without it")


class Orders:
    def __init__(self, tx: Tx) -> None:
        self.tx = tx

    def fail(self) -> None:
        self.tx.put("c", "order", None)


class TasksTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.node = ScriptedNode(self, ledger_is_empty)
        self.landfall = AsyncLandfall(self.node.address)
        self.addCleanup(self.landfall.close)

    async def assert_fails_beside(self, begin: Callable[[AsyncTx], object]) -> None:
        def book(tx: AsyncTx) -> None:
            begin(tx)
            tx.put("c", "order", 1)

        with self.assertRaisesRegex(RuntimeError, LEFT_BEHIND):
            await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), [])

    async def test_a_task_fails_the_run_whenever_it_would_write(self) -> None:
        for after in (None, 0, 0.001, 3600):
            with self.subTest(after=after):
                await self.assert_fails_beside(
                    lambda tx, after=after: self.addCleanup(asyncio.create_task(take(tx, after)).cancel)
                )

    async def test_so_does_a_coroutine_that_was_never_awaited_whatever_the_filters_of_warnings(self) -> None:
        class Lanes:
            def __init__(self, tx: AsyncTx) -> None:
                self.tx = tx

            async def take(self) -> None:
                await take(self.tx)

        def by_closure(tx: AsyncTx) -> object:
            async def later() -> None:
                await take(tx)

            return later()

        for begin in (take, lambda tx: Lanes(tx).take(), by_closure):
            with self.subTest(begin=begin), warnings.catch_warnings():
                warnings.simplefilter("ignore")
                await self.assert_fails_beside(begin)

    async def test_but_not_one_without_tx(self) -> None:
        def book(tx: AsyncTx) -> None:
            _ = asyncio.sleep(1).cr_code
            tx.put("c", "order", 1)

        with self.assertWarnsRegex(RuntimeWarning, "never awaited"):
            await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), ["order"])

    async def test_so_does_a_task_that_is_garbage_before_the_function_returns(self) -> None:
        async def wait_then_take(tx: AsyncTx) -> None:
            await asyncio.get_running_loop().create_future()
            await take(tx)

        async def book(tx: AsyncTx) -> None:
            asyncio.create_task(wait_then_take(tx))  # noqa: RUF006
            await asyncio.sleep(0)
            gc.collect()
            tx.put("c", "order", 1)

        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        with self.assertRaisesRegex(RuntimeError, LEFT_BEHIND):
            await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), [])

    async def test_so_does_a_task_that_failed_unseen_before_it_wrote(self) -> None:
        async def fail_to_take(tx: AsyncTx) -> None:
            tx.put("c", "lane", int("two"))

        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        for turns in (0, 3):

            async def book(tx: AsyncTx, turns: int = turns) -> None:
                asyncio.create_task(fail_to_take(tx))  # noqa: RUF006
                for _ in range(turns):
                    await asyncio.sleep(0)
                tx.put("c", "order", 1)

            with self.subTest(turns=turns), self.assertRaisesRegex(RuntimeError, LEFT_BEHIND):
                await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), [])

    async def test_so_does_a_coroutine_that_only_the_collector_frees(self) -> None:
        def begin(tx: AsyncTx) -> None:
            cycle: list[object] = [take(tx)]
            cycle.append(cycle)

        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            await self.assert_fails_beside(begin)

    async def test_but_that_fails_no_other_call(self) -> None:
        gate = asyncio.Event()

        async def wait_then_book(tx: AsyncTx) -> None:
            await gate.wait()
            tx.put("c", "order", 1)

        async def careless(_: object) -> None: ...

        call = asyncio.create_task(self.landfall.transact("b", wait_then_book))
        await asyncio.sleep(0)
        with self.assertWarnsRegex(RuntimeWarning, "never awaited"):
            _ = careless((self.landfall, call, gate)).cr_code
        gate.set()
        await call
        self.assertEqual(keys_submitted(self.node), ["order"])

    async def test_so_does_an_error_that_a_gather_or_an_executor_passed_to_nobody(self) -> None:
        loop = asyncio.get_running_loop()
        reported: list[object] = []
        loop.set_exception_handler(lambda _, context: reported.append(context["message"]))

        def fail(tx: AsyncTx) -> None:
            tx.put("c", "lane", int("two"))

        async def fail_soon(tx: AsyncTx) -> None:
            fail(tx)

        async def in_a_gather(tx: AsyncTx) -> None:
            asyncio.gather(fail_soon(tx))
            await tx.read("c", "other")
            tx.put("c", "order", 1)

        async def in_an_executor(tx: AsyncTx) -> None:
            with ThreadPoolExecutor(1) as pool:
                loop.run_in_executor(pool, fail, tx)
            await tx.read("c", "other")
            tx.put("c", "order", 1)

        for book in (in_a_gather, in_an_executor):
            with self.subTest(book=book), self.assertRaisesRegex(RuntimeError, LEFT_BEHIND):
                await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), [])
        self.assertEqual(len(reported), 2, "the application's own handler still hears of them")

    async def test_the_applications_own_task_factory_still_makes_each_task(self) -> None:
        factory = mock.Mock(side_effect=lambda loop, work, **options: asyncio.Task(work, loop=loop, **options))
        asyncio.get_running_loop().set_task_factory(factory)
        await self.landfall.transact("b", lambda tx: tx.put("c", "order", 1))

        work = asyncio.sleep(0)
        await asyncio.create_task(work)

        self.assertIs(factory.call_args.args[1], work)

    async def test_so_does_a_timer(self) -> None:
        loop = asyncio.get_running_loop()
        await self.assert_fails_beside(lambda tx: loop.call_later(3600, tx.put, "c", "lane", 2))

    async def test_so_does_work_that_waits_for_an_older_task(self) -> None:
        await self.assert_fails_beside(asyncio.Queue().put_nowait)

    async def test_so_does_a_task_that_writes_after_reads_at_any_depth(self) -> None:
        has_read = asyncio.Event()

        async def free(tx: AsyncTx) -> None:
            await tx.read_int("c", "lane")
            has_read.set()

        async def deep(tx: AsyncTx) -> None:
            reads = free(tx)
            for _ in range(500):
                reads = asyncio.gather(reads)
            await reads
            await take(tx)

        async def book(tx: AsyncTx) -> None:
            self.addCleanup(asyncio.create_task(deep(tx)).cancel)
            await has_read.wait()
            tx.put("c", "order", 1)

        with self.assertRaisesRegex(RuntimeError, LEFT_BEHIND):
            await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), [])

    async def test_so_does_a_task_that_only_a_socket_will_wake(self) -> None:
        """A stream's reader is kept only weakly, so the garbage collector can end such a task."""
        ours, theirs = socket.socketpair()
        self.addCleanup(ours.close)
        self.addCleanup(theirs.close)
        gc.disable()
        self.addCleanup(gc.enable)
        waits = asyncio.Event()

        async def ask_then_take(tx: AsyncTx) -> None:
            reader, writer = await asyncio.open_connection(sock=ours)
            with contextlib.closing(writer):
                waits.set()
                await reader.readline()
            await take(tx)

        async def book(tx: AsyncTx) -> None:
            asyncio.create_task(ask_then_take(tx))  # noqa: RUF006
            await waits.wait()
            tx.put("c", "order", 1)

        with self.assertRaisesRegex(RuntimeError, LEFT_BEHIND):
            await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), [])

    async def test_a_call_that_waits_for_a_holder_keeps_no_ended_task_of_another(self) -> None:
        """Its result may have the other call's `tx`, which would then wait too, or fail."""
        began, returned, free = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self.addCleanup(free.set)
        stored: list[AsyncTx] = []

        async def wait_until_free(*_: object) -> None:
            await (free.wait() if asyncio.current_task() is careless else asyncio.sleep(0))

        async def load(tx: AsyncTx) -> list[AsyncTx]:
            began.set()
            await returned.wait()
            return [tx]

        async def book(tx: AsyncTx) -> None:
            await asyncio.create_task(load(tx))
            tx.put("c", "order", 1)

        async def store(tx: AsyncTx) -> None:
            await began.wait()
            stored.append(tx)
            tx.put("c", "lane", 2)
            returned.set()

        with mock.patch("landfall._holders.sleep", wait_until_free):
            careless = asyncio.create_task(self.landfall.transact("careless", store))
            await self.landfall.transact("b", book)
            free.set()
            with self.assertRaisesRegex(RuntimeError, LEFT_BEHIND):
                await careless
        self.assertEqual(keys_submitted(self.node), ["order"])

    async def test_a_traceback_hides_no_task_that_shares_its_closure(self) -> None:
        async def book(tx: AsyncTx) -> None:
            async def later() -> None:
                await take(tx, 3600)

            self.addCleanup(asyncio.create_task(later()).cancel)
            log_an_error(lambda: tx.put("c", "order", None))
            tx.put("c", "order", 1)

        with self.assertLogs(), self.assertRaisesRegex(RuntimeError, LEFT_BEHIND):
            await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), [])

    async def test_a_context_variable_that_was_reset_is_no_holder(self) -> None:
        current: contextvars.ContextVar[AsyncTx] = contextvars.ContextVar("tx")

        async def book(tx: AsyncTx) -> None:
            token = current.set(tx)
            await current.get().read("c", "a")
            current.get().put("c", "order", 1)
            current.reset(token)

        await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), ["order"])

    async def test_nor_are_the_errors_of_tasks_that_are_kept(self) -> None:
        errors: list[object] = []

        async def book(tx: AsyncTx) -> None:
            async def fail() -> None:
                await tx.read("c", None)

            errors.extend(await asyncio.gather(fail(), fail(), return_exceptions=True))
            tx.put("c", "order", 1)

        await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), ["order"])

    async def test_awaited_tasks_and_a_task_without_tx_cost_no_wait(self) -> None:
        async def book(tx: AsyncTx) -> AsyncTx:
            self.addCleanup(asyncio.create_task(asyncio.Event().wait()).cancel)
            await asyncio.gather(tx.read("c", "a"), take(tx, 0.001))
            await asyncio.wait_for(tx.read("c", "b"), 60)
            tx.put("c", "order", 1)
            return tx

        with mock.patch("landfall._holders.sleep", side_effect=AssertionError):
            await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), ["lane", "order"])

    async def test_tasks_that_failed_or_were_cancelled_have_let_go(self) -> None:
        async def fail(_tx: AsyncTx) -> None:
            raise ValueError

        async def book(tx: AsyncTx) -> None:
            await asyncio.gather(fail(tx), return_exceptions=True)
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(take(tx, 3600), 0.001)
            tx.put("c", "order", 1)

        await self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), ["order"])


class ThreadsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.node = ScriptedNode(self, ledger_is_empty)
        self.landfall = Landfall(self.node.address)
        self.addCleanup(self.landfall.close)
        self.pool = ThreadPoolExecutor(1)
        self.addCleanup(self.pool.shutdown)

    def test_work_that_waits_in_a_pool_fails_the_run(self) -> None:
        free = threading.Event()
        self.addCleanup(free.set)
        self.pool.submit(free.wait)

        def book(tx: Tx) -> None:
            self.pool.submit(tx.put, "c", "lane", 2)
            tx.put("c", "order", 1)

        self.assertRaisesRegex(RuntimeError, LEFT_BEHIND, self.landfall.transact, "b", book)
        self.assertEqual(keys_submitted(self.node), [])

    @unittest.expectedFailure
    def test_known_issue_work_that_failed_unseen_in_a_pool_fails_the_run(self) -> None:
        def book(tx: Tx) -> None:
            self.pool.submit(lambda: tx.put("c", "lane", int("two")))
            self.pool.submit(int).result()
            tx.put("c", "order", 1)

        self.assertRaisesRegex(RuntimeError, LEFT_BEHIND, self.landfall.transact, "b", book)

    def test_work_whose_result_was_taken_lands(self) -> None:
        for _ in range(200):
            self.landfall.transact("b", lambda tx: self.pool.submit(tx.put, "c", "lane", 2).result())
        self.assertEqual(keys_submitted(self.node), ["lane"] * 200)

    def test_garbage_is_no_holder_however_old(self) -> None:
        def book(tx: Tx) -> None:
            cycle: list[object] = [tx]
            cycle.append(cycle)
            gc.collect()
            tx.put("c", "order", 1)

        self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), ["order"])

    def test_nor_is_the_traceback_of_a_log_record_that_is_kept(self) -> None:
        def book(tx: Tx) -> None:
            log_an_error(Orders(tx).fail)
            tx.put("c", "order", 1)

        with self.assertLogs():
            self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), ["order"])

    def test_a_traceback_hides_no_thread_that_shares_its_helper(self) -> None:
        free = threading.Event()
        self.addCleanup(free.set)

        def wait_with(_orders: Orders) -> None:
            free.wait()

        def begin(orders: Orders) -> None:
            waiting = [orders]
            threading.Thread(target=lambda: wait_with(waiting.pop())).start()

        def book(tx: Tx) -> None:
            orders = Orders(tx)
            begin(orders)
            log_an_error(orders.fail)
            tx.put("c", "order", 1)

        with self.assertLogs():
            self.assertRaisesRegex(RuntimeError, LEFT_BEHIND, self.landfall.transact, "b", book)
        self.assertEqual(keys_submitted(self.node), [])

    def test_a_tool_may_read_the_variables_of_the_whole_stack(self) -> None:
        def book(tx: Tx) -> None:
            traceback.StackSummary.extract(traceback.walk_stack(sys._getframe()), capture_locals=True)
            tx.put("c", "order", 1)

        self.landfall.transact("b", book)
        self.assertEqual(keys_submitted(self.node), ["order"])
