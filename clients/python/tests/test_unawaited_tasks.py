"""A function lands whole or not at all, also if it leaves a task behind."""

import asyncio
import unittest

from scripted import ScriptedNode

from landfall import AsyncLandfall


class UnawaitedTasksTest(unittest.IsolatedAsyncioTestCase):
    async def test_what_follows_gathered_reads_lands_too(self):
        self.assertCountEqual(await self.keys_written_behind(gathers=2), ["order", "lane"])

    async def test_known_issue_work_behind_many_gathers_is_left_out(self):
        """The known issue "Python can leave out work that a function did not await"."""
        keys = await self.keys_written_behind(gathers=20)
        self.assertIn("order", keys)
        with self.assertRaises(AssertionError):
            self.assertIn("lane", keys)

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
