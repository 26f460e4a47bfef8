"""A function lands whole or not at all, also if it leaves a task behind."""

import asyncio
import itertools
import math
import unittest
from collections import deque
from types import SimpleNamespace
from unittest import mock

from scripted import ScriptedNode

from landfall import AsyncLandfall, Committed


async def spin(_held):
    for _ in itertools.count():
        await asyncio.sleep(0)


def write_after(turns):
    async def take(tx):
        for _ in range(turns):
            await asyncio.sleep(0)
        tx.put("c", "lane", 2)

    return take


class UnawaitedTasksTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)  # Or each turn records a stack trace.

    async def test_what_follows_gathered_reads_lands_too(self):
        self.assertCountEqual(await self.keys_written_behind(gathers=2), ["order", "lane"])

    async def test_that_holds_at_any_depth(self):
        self.assertCountEqual(await self.keys_written_behind(gathers=500), ["order", "lane"])

    async def test_a_task_that_has_yet_to_start_lands_too(self):
        async def take(tx):
            tx.put("c", "lane", 2)

        self.assertCountEqual(await self.keys_written_beside(take), ["order", "lane"])

    async def test_a_task_that_waits_for_something_else_is_not_waited_for(self):
        self.assertEqual(await self.keys_written_beside(lambda _: asyncio.Event().wait()), ["order"])

    async def test_a_task_that_never_rests_is_an_error_only_if_the_function_started_it(self):
        with self.assertRaisesRegex(RuntimeError, "Await every task"):
            await self.keys_written_beside(spin)
        self.assertCountEqual(await self.keys_written_behind(gathers=2), ["order", "lane"])

    async def test_a_queue_that_changes_while_it_is_copied_is_looked_at_again(self):
        def changing():
            queue = deque([None, None])
            for handle in queue:
                queue.append(handle)
                yield handle

        loop = SimpleNamespace(_ready=changing())
        with mock.patch("landfall._own_work.asyncio", get_running_loop=lambda: loop, sleep=asyncio.sleep):
            self.assertCountEqual(await self.keys_written_beside(write_after(turns=0)), ["order", "lane"])

    async def test_a_busy_task_that_cannot_write_is_not_waited_for(self):
        self.assertEqual(await self.keys_written_beside(lambda _: spin(None)), ["order"])

    async def test_nor_is_it_after_gathered_reads(self):
        async def book(tx):
            self.addCleanup(asyncio.create_task(spin(None)).cancel)
            await asyncio.gather(tx.read_int("c", "lane"))
            tx.put("c", "order", 1)

        async with AsyncLandfall(ScriptedNode(self).address) as landfall:
            self.assertIsInstance(await landfall.transact("b", book), Committed)

    async def test_a_busy_task_that_can_write_is_waited_for(self):
        self.assertCountEqual(await self.keys_written_beside(write_after(turns=500)), ["order", "lane"])

    async def test_the_wait_ends_at_the_deadline(self):
        with (
            mock.patch("landfall._own_work.monotonic", return_value=math.inf),
            self.assertRaisesRegex(RuntimeError, "Await every task"),
        ):
            await self.keys_written_beside(write_after(turns=500))

    async def test_known_issue_a_busy_task_that_only_holds_tx_fails_the_call(self):
        """The known issue "An asyncio function that leaves a busy task behind can fail"."""
        with self.assertRaisesRegex(RuntimeError, "Await every task"):
            self.assertEqual(await self.keys_written_beside(spin), ["order"])

    async def test_known_issue_a_loop_that_hides_its_queue_leaves_deep_work_out(self):
        """The known issue "On uvloop, Python can leave out work"."""
        with mock.patch("landfall._own_work.asyncio", get_running_loop=object):
            keys = await self.keys_written_behind(gathers=20)
        self.assertIn("order", keys)
        with self.assertRaises(AssertionError):
            self.assertIn("lane", keys)

    async def keys_written_beside(self, work):
        def book(tx):
            self.addCleanup(asyncio.create_task(work(tx)).cancel)
            tx.put("c", "order", 1)

        node = ScriptedNode(self)
        async with AsyncLandfall(node.address) as landfall:
            await landfall.transact("b", book)
        return [action.put.key for action in node.requests("submit")[0].parts[0].actions]

    async def keys_written_behind(self, gathers):
        tasks, has_read = [], asyncio.Event()

        async def free(tx):
            pallets = await tx.read_int("c", "lane")
            has_read.set()
            return pallets

        async def take(tx):
            reads = free(tx)
            for _ in range(gathers):
                reads = asyncio.gather(reads)
            await reads
            tx.put("c", "lane", 2)

        async def book(tx):
            tasks.append(asyncio.create_task(take(tx)))
            await has_read.wait()
            tx.put("c", "order", 1)

        node = ScriptedNode(self)
        async with AsyncLandfall(node.address) as landfall:
            await landfall.transact("b", book)
        await asyncio.gather(*tasks, return_exceptions=True)
        actions = node.requests("submit")[0].parts[0].actions
        return [action.put.key for action in actions]
