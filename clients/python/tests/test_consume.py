"""What `consume` tells the node of a handler that failed."""

import unittest
from typing import Any

from scripted import ScriptedNode, sound

import landfall
from landfall.v1 import landfall_pb2 as pb

BATCH = {
    "changes": [{"revision": 1, "writes": [{"key": "k", "int": 1}]}],
    "transaction": "batch",
    "placeCollection": "landfall-consumers",
    "placeKey": "place/refunds",
    "before": "AQ==",
    "after": "Ag==",
}


class ConsumeTest(unittest.TestCase):
    def test_an_operator_is_shown_an_error_in_words_and_not_its_whole_answer(self) -> None:
        failures: list[str] = []

        def answer(call: pb.Call) -> Any:
            if call.HasField("consume"):
                if call.consume.failure:
                    failures.append(call.consume.failure)
                    client.close()
                return {"consume": BATCH}
            if call.HasField("read") and call.read.collection == "landfall-consumers":
                return {"read": {"entries": [{"key": "place/refunds", "revision": 1, "bytes": "AQ=="}]}}
            if call.HasField("read") or call.HasField("lookup"):
                return {"failure": {"code": landfall.Code.NOT_FOUND, "message": "there is no collection 'gone'"}}
            return sound(call)

        def handler(tx: landfall.Tx, _: landfall.Change) -> None:
            client.get("gone", "k")

        node = ScriptedNode(self, answer)
        with landfall.Landfall(node.address) as client, self.assertLogs("landfall"):
            client.consume("refunds", "invoices", "", handler)
        self.assertEqual(failures, ["LandfallError: NOT_FOUND: there is no collection 'gone'"])
