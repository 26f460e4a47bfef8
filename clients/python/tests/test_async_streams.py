"""An asyncio stream ends in silence only once it has given everything."""

import asyncio
import threading
import unittest

from scripted import PONG, ScriptedNode

from landfall import AsyncLandfall, Code, LandfallError


class AsyncStreamsTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.may_answer = threading.Event()
        self.addCleanup(self.may_answer.set)
        self.landfall = AsyncLandfall(ScriptedNode(self, self.answer).address)
        self.addCleanup(self.landfall.close)

    def answer(self, call):
        if not call.HasField("changes"):
            return PONG
        if call.changes.collection == "unknown":
            return {"failure": {"code": Code.NOT_FOUND}}
        self.may_answer.wait()
        return {"changes": {"revision": 3, "changes": [{"revision": call.changes.after + 1}]}}

    async def test_it_goes_on_after_a_wait_that_timed_out(self):
        stream = self.landfall.changes("c")
        for _ in range(2):
            with self.assertRaises(asyncio.TimeoutError):
                await asyncio.wait_for(anext(stream), 0.01)
        self.may_answer.set()
        self.assertEqual([change.revision async for change in stream], [1, 2, 3])

    async def test_one_that_has_failed_keeps_failing(self):
        stream = self.landfall.follow_changes("unknown")
        for _ in range(2):
            with self.assertRaises(LandfallError):
                await anext(stream)

    async def test_closing_it_ends_its_open_call(self):
        stream = self.landfall.follow_changes("c")
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(stream), 0.01)
        await stream.aclose()
        self.assertEqual([change async for change in stream], [])
        self.assertEqual(asyncio.all_tasks(), {asyncio.current_task()})

    async def test_it_goes_on_in_a_later_event_loop(self):
        self.may_answer.set()
        stream = self.landfall.changes("c")

        async def revision():
            return (await anext(stream, None) or self.fail("It ended early.")).revision

        self.assertEqual([await asyncio.to_thread(asyncio.run, revision()) for _ in range(3)], [1, 2, 3])

    async def test_it_says_so_if_a_loop_ended_while_a_page_was_coming(self):
        stream = self.landfall.changes("c")
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.to_thread(asyncio.run, asyncio.wait_for(anext(stream), 0.01))
        with self.assertRaisesRegex(RuntimeError, "Open it again"):
            await anext(stream)
