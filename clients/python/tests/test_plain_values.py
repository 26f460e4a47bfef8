"""A subclass of str or int, such as an enum, is sent as the plain value that it holds."""

import unittest
from enum import Enum

from scripted import ScriptedNode, sound

from landfall import Draft, Landfall


def member(value):
    return Enum("Given", {"MEMBER": value}, type=type(value)).MEMBER


def opaque(value):
    """It shows, compares and hashes as something other than its value."""
    overrides = dict.fromkeys(("__str__", "__repr__", "__format__"), lambda *_: "other")
    overrides |= {"__int__": lambda _: 99, "__hash__": object.__hash__, "__eq__": lambda one, other: one is other}
    return type("Opaque", (type(value),), overrides)(value)


def first_attempt_loses(call):
    if call.submit.id == "b":
        return {"outcome": {"id": "b", "outcome": "LOST", "reason": "BUSY", "retryable": True}}
    if call.HasField("read"):
        return {"read": {"entries": [{"key": key, "revision": 1, "text": "reserved 3 of n"} for key in call.read.keys]}}
    return sound(call)


class PlainValuesTest(unittest.TestCase):
    def test_a_subclass_is_sent_as_its_plain_value_wherever_it_is_given(self):
        plain = self.sent(lambda value: value)
        self.assertEqual([id for id, _, _ in plain], ["b", "b~2", "by-hand"])
        for given in (member, opaque):
            with self.subTest(given.__name__):
                self.assertEqual(self.sent(given), plain)

    def sent(self, given):
        def write(tx):
            tx.put(given("c"), given("text"), given("words"), ttl=5, on_expiry=[(given("d"), given("n"), given(4))])
            tx.insert(given("c"), given("int"), given(7))
            tx.delete(given("c"), given("old"))
            tx.add(given("c"), given("sum"), given(1), min=given(0), max=given(9))
            tx.reserve(given("c"), given("hold"), given("lane"), given(2), given(60))

        def function(tx):
            write(tx)
            tx.release(given("c"), given("released"))
            tx.confirm(given("c"), given("confirmed"))
            tx.put("c", "copy", tx.read(given("c"), given("text")))

        draft = Draft()
        write(draft)
        draft.expect(given("c"), given("int"), given(0))
        draft.expect_collection(given("c"), given(8))
        node = ScriptedNode(self, first_attempt_loses)
        with Landfall(given(node.address)) as landfall:
            landfall.transact(given("b"), function, fingerprint=given("request"))
            landfall.submit(given("by-hand"), draft)
        return [(each.id, each.fingerprint, list(each.parts)) for each in node.requests("submit")]
