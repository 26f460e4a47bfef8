"""Repairs that hang hold up no other."""

import threading
import time
import unittest
from typing import Any

from scripted import ScriptedNode, eventually, sound

import landfall
from landfall.v1 import landfall_pb2 as pb

EVENTS = [{"partial": {"outcome": "PARTIAL", "id": f"p{n}", "repairName": f"p{n}~repair"}} for n in range(9)]


def answer(call: pb.Call) -> Any:
    if call.HasField("partial_feed"):
        time.sleep(0.02)
        return {"partialFeed": {"cursor": "end", "events": [] if call.partial_feed.cursor else EVENTS}}
    return {"again": {"attempt": 1}} if call.HasField("transact") else sound(call)


class RepairsTest(unittest.TestCase):
    def test_an_unknown_part_is_not_missing_and_cannot_be_redone(self) -> None:
        partial = landfall.Partial(pb.Outcome(outcome="PARTIAL", parts=[{"collection": "dead", "state": "UNKNOWN"}]))

        self.assertEqual([part.collection for part in partial.unknown], ["dead"])
        self.assertEqual(partial.missing, [])
        self.assertFalse(partial.can_be_redone)

    def test_eight_that_hang_do_not_keep_a_ninth_from_starting(self) -> None:
        started: set[str] = set()
        ended = threading.Event()
        self.addCleanup(ended.set)

        def hang(_: landfall.Tx, partial: landfall.Partial) -> None:
            started.add(partial.id)
            ended.wait()

        node = ScriptedNode(self, answer)
        node.walks = False
        with landfall.Landfall(node.address, deadline=600) as client:
            threading.Thread(target=client.repairs, args=({"": hang},), daemon=True).start()
            eventually(lambda: len(started) >= len(EVENTS))
        self.assertEqual(started, {f"p{n}" for n in range(9)})
