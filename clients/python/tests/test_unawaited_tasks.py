"""A function lands whole or not at all, also if it leaves a task behind."""

import asyncio
import unittest

from scripted import ScriptedNode

from landfall import AsyncLandfall


class UnawaitedTasksTest(unittest.IsolatedAsyncioTestCase):
    async def test_what_follows_gathered_reads_lands_too(self):
        tasks, has_read = [], asyncio.Event()

        async def free(tx):
            pallets = await tx.read_int("c", "lane")
            has_read.set()
            return pallets

        async def take(tx):
            [[pallets]] = await asyncio.gather(asyncio.gather(free(tx)))
            tx.put("c", "lane", pallets - 2)

        async def book(tx):
            tasks.append(asyncio.create_task(take(tx)))
            await has_read.wait()
            tx.put("c", "order", 1)

        node = ScriptedNode(self)
        async with AsyncLandfall(node.address) as landfall:
            await landfall.transact("b", book)
        actions = node.requests("submit")[0].parts[0].actions
        self.assertCountEqual([action.put.key for action in actions], ["order", "lane"])
