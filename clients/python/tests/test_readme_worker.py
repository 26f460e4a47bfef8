"""Runs the README's worker as it is printed."""

import re
import unittest
from pathlib import Path

from scripted import ScriptedNode, sound

import landfall

README = (Path(__file__).parents[1] / "README.md").read_text("utf-8")
WORKER = re.search(r"## The worker that closes partials\s+```python\n(.*?)```", README, re.DOTALL)[1]
BOOKING = {"invoices": 950, "capacity": -2}


class ReadmeWorkerTest(unittest.TestCase):
    def test_a_missing_invoice_is_written_and_not_credited(self):
        self.assertEqual(self.adds_to_repair("invoices", free=0), {950})

    def test_an_invoice_is_credited_once_its_pallets_are_sold_out(self):
        self.assertEqual(self.adds_to_repair("capacity", free=2), {-2})
        self.assertEqual(self.adds_to_repair("capacity", free=1), {-950})

    def adds_to_repair(self, missing, free):
        parts = [{"collection": name, "state": "LANDED"} for name in BOOKING if name != missing]
        add = {"add": {"key": "k", "delta": BOOKING[missing]}}
        parts.append({"collection": missing, "state": "NOT_LANDED", "reason": "OVERTAKEN", "actions": [add]})
        partial = {"id": "b", "outcome": "PARTIAL", "repairName": "b~repair", "label": "book", "context": "owed/17"}

        def answer(call):
            if call.HasField("partial_feed"):
                if node.requests("submit"):
                    client.close()
                events = [] if call.partial_feed.cursor else [{"partial": {**partial, "parts": parts}}]
                return {"partialFeed": {"events": events, "cursor": "1"}}
            if call.HasField("read"):
                return {"read": {"entries": [{"key": call.read.keys[0], "revision": 1, "int": free}]}}
            return {"failure": {"code": landfall.Code.NOT_FOUND}} if call.HasField("lookup") else sound(call)

        node = ScriptedNode(self, answer)
        with landfall.Landfall(node.address) as client:
            exec(WORKER, {**vars(landfall), "landfall": client})
        [submit] = {each.id: each for each in node.requests("submit")}.values()
        self.assertTrue(submit.atomic)
        return {action.add.delta for part in submit.parts for action in part.actions}
