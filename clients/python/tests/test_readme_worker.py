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
        self.assertEqual(self.adds_to_repair("invoices"), {950})

    def test_an_invoice_is_credited_once_its_pallets_are_sold_out(self):
        self.assertEqual(self.adds_to_repair("capacity"), {-2, -950})

    def adds_to_repair(self, missing):
        parts = [{"collection": name, "state": "LANDED"} for name in BOOKING if name != missing]
        add = {"add": {"key": "k", "delta": BOOKING[missing]}}
        parts.append({"collection": missing, "state": "NOT_LANDED", "reason": "OVERTAKEN", "actions": [add]})
        partial = {"id": "b", "outcome": "PARTIAL", "repairName": "b~repair", "parts": parts}

        def answer(call):
            if call.HasField("partial_feed"):
                return {"partialFeed": {"events": [{"partial": partial, "cursor": "1"}]}}
            if any(part.collection == "capacity" for part in call.submit.parts):
                return {"outcome": {"id": call.submit.id, "outcome": "LOST", "reason": "OUT_OF_BOUNDS"}}
            return {"failure": {"code": landfall.Code.NOT_FOUND}} if call.HasField("lookup") else sound(call)

        def save(_):
            raise StopIteration

        node = ScriptedNode(self, answer)
        with landfall.Landfall(node.address) as client, self.assertRaises(StopIteration):
            exec(WORKER, {**vars(landfall), "landfall": client, "saved_cursor": "", "save": save})
        return {submit.parts[0].actions[0].add.delta for submit in node.requests("submit")}
