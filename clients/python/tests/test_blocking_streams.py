"""A blocking stream ends once it has given everything, and no sooner."""

import asyncio
import unittest

from scripted import PONG, ScriptedNode

from landfall import Code, Landfall


class BlockingStreamsTest(unittest.TestCase):
    def test_an_empty_collection_that_was_made_after_a_restore_has_no_changes(self):
        pages = iter([{"changes": {"revision": 1000}}] * 20)
        no_more = {"failure": {"code": Code.NOT_FOUND}}
        node = ScriptedNode(self, lambda call: next(pages, no_more) if call.HasField("changes") else PONG)
        with Landfall(node.address) as landfall:
            self.assertEqual(list(landfall.changes("c")), [])

    def test_it_outlives_the_event_loop_in_which_it_began(self):
        def answer(call):
            page = {"revision": 3, "changes": [{"revision": call.changes.after + 1}]}
            return {"changes": page} if call.HasField("changes") else PONG

        async def first():
            return next(stream)

        with Landfall(ScriptedNode(self, answer).address) as landfall:
            stream = landfall.changes("c")
            self.assertEqual([change.revision for change in [asyncio.run(first()), *stream]], [1, 2, 3])
