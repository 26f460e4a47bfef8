"""Whatever a function of `repairs` or `consume` does, its work is not passed over in silence."""

import asyncio
import sys
import time
import unittest

from scripted import ScriptedNode

import landfall


def answer(call):
    if call.HasField("partial_feed"):
        time.sleep(0.02)
        partial = {"outcome": "PARTIAL", "id": "p", "repairName": "p~repair", "parts": [{"collection": "c"}]}
        return {"partialFeed": {"cursor": "end", "events": [] if call.partial_feed.cursor else [{"partial": partial}]}}
    if call.HasField("consume"):
        if call.consume.failure:
            return {"failure": {"code": landfall.Code.FAILED_PRECONDITION, "message": call.consume.failure}}
        return {"consume": {"transaction": "t", "placeKey": "k", "before": "AQ==", "changes": [{}]}}
    if call.HasField("changes"):
        if call.changes.cursor:
            return {"failure": {"code": landfall.Code.OUT_OF_RANGE}}
        namesakes = [{"revision": 6}] if call.changes.cluster else []
        return {"changes": {"cluster": "a#1", "cursor": "c:0@a.1", "changes": namesakes}}
    if call.HasField("read"):
        return {"read": {"entries": [{"key": "k", "revision": 1, "bytes": "AQ=="}]}}
    return {"again": {"attempt": 1}} if call.transact.ending == call.transact.NOT_RUN else {"rethrow": True}


async def await_what_was_cancelled():
    cancelled = asyncio.get_running_loop().create_future()
    cancelled.cancel()
    await cancelled


class WorkersTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        node = ScriptedNode(self, answer)
        node.walks = False
        self.client = landfall.AsyncLandfall(node.address)
        self.addCleanup(self.client.close)

    async def test_a_repair_that_meets_a_cancelled_task_is_tried_again_with_a_whole_partial(self):
        runs = asyncio.Queue()

        async def repair(_, partial):
            runs.put_nowait(len(partial.proto.parts))
            partial.proto.ClearField("parts")
            await await_what_was_cancelled()

        with self.assertLogs("landfall") as logs:
            worker = asyncio.create_task(self.client.repairs({"": repair}))
            self.assertEqual([await asyncio.wait_for(runs.get(), 90) for _ in range(2)], [1, 1])
        self.assertIn("CancelledError", logs.output[0])
        worker.cancel()
        await asyncio.wait([worker])

    async def test_a_handler_that_meets_one_has_failed(self):
        ending = landfall.LandfallError if sys.version_info >= (3, 11) else asyncio.CancelledError
        with self.assertRaises(ending):
            await self.client.consume("n", "c", "", lambda *_: await_what_was_cancelled())

    async def test_a_consumer_that_is_cancelled_in_its_handler_ends(self):
        async def handle(*_):
            consumer.cancel()
            await asyncio.sleep(3600)

        consumer = asyncio.create_task(self.client.consume("n", "c", "", handle))
        await asyncio.wait([consumer])
        self.assertTrue(consumer.cancelled())

    async def test_a_handler_that_is_a_generator_has_failed(self):
        def handle(*_):
            yield

        with self.assertLogs("landfall"), self.assertRaisesRegex(landfall.LandfallError, "generator"):
            await self.client.consume("n", "c", "", handle)

    async def test_a_follower_goes_on_from_an_empty_pages_cursor_and_so_is_told_of_a_drop(self):
        with self.assertRaisesRegex(landfall.LandfallError, "OUT_OF_RANGE"):
            await anext(self.client.follow_changes("c", ""))
