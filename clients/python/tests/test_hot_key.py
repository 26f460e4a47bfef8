"""The known issue "A thousand Python tasks on one hot key"."""

import asyncio
import unittest

from scripted import ScriptedNode, sound

from landfall import AsyncLandfall, AsyncTx, Code, LandfallError
from landfall.v1 import landfall_pb2 as pb

TASKS = 50
CALLS_EACH = 5


def saturated(call: pb.Call) -> object:
    if call.HasField("read") and not call.read.turn.release:
        return {"failure": {"code": Code.RESOURCE_EXHAUSTED, "saturatedKey": {"collection": "c", "key": "k"}}}
    return {"failure": {"code": Code.NOT_FOUND}} if call.HasField("lookup") else sound(call)


async def increment(tx: AsyncTx) -> None:
    tx.put("c", "k", await tx.read_int("c", "k") + 1)


class HotKeyTest(unittest.IsolatedAsyncioTestCase):
    async def test_known_issue_a_refusal_costs_as_many_calls_as_a_commit(self) -> None:
        """So tasks that retry at once take the interpreter from the turn's holder. A commit is a read and a submit."""
        node = ScriptedNode(self, saturated)

        async def retry_at_once(landfall: AsyncLandfall, task: int) -> None:
            for number in range(CALLS_EACH):
                with self.assertRaises(LandfallError) as refusal:
                    await landfall.transact(f"b-{task}-{number}", increment)
                self.assertEqual(refusal.exception.saturated_key, ("c", "k"))

        async with AsyncLandfall(node.address, deadline=300) as landfall:
            await asyncio.gather(*(retry_at_once(landfall, task) for task in range(TASKS)))

        sent = len(node.requests("read")) + len(node.requests("lookup"))
        with self.assertRaises(AssertionError):
            self.assertLess(sent, 2 * TASKS * CALLS_EACH)
