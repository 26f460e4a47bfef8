"""Runs the table of cases that every client must pass, blocking and under asyncio. The table explains its fields."""

import asyncio
import contextlib
import json
import re
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scripted import PONG, ScriptedNode, eventually

from landfall import AsyncLandfall, Code, Landfall, LandfallError, Lost

CASES = json.loads((Path(__file__).parents[2] / "retry-cases.json").read_text("utf-8"))["cases"]


class OwnError(Exception):
    pass


class RetryCasesTest(unittest.TestCase):
    def test_blocking(self):
        self.check_all(transact_blocking)

    def test_asyncio(self):
        self.check_all(lambda *args: asyncio.run(transact_async(*args)))

    def check_all(self, transact):
        self.assertGreater(len(CASES), 60)
        with ThreadPoolExecutor(4) as pool:
            for case, seen in zip(CASES, pool.map(lambda case: self.play(case, transact), CASES), strict=True):
                with self.subTest(case["promise"]):
                    self.assertEqual(seen, ([call for call, _ in case["calls"]], case["result"], case["runs"]))

    def play(self, case, transact):
        calls, runs = [], []

        def answer(call):
            if call.WhichOneof("request") is None:
                return PONG
            if call.read.turn.release or call.read.collection == "silent":
                return {"failure": {"code": Code.NOT_FOUND if call.read.turn.release else Code.UNAVAILABLE}}
            calls.append(describe_call(call))
            return case["calls"][len(calls) - 1][1] if len(calls) <= len(case["calls"]) else PONG

        def steps():
            runs.append(1)
            return [[*re.split("[ /]", words), "", ""][:3] for words in case["function"]]

        times = {
            "deadline": case.get("deadlineMillis", 60_000) / 1000,
            "patience": case.get("patienceMillis", 2000) / 1000,
        }
        try:
            outcome = transact(ScriptedNode(self, answer), times, case.get("name", "b"), steps)
            reason = f" {outcome.reason.name}" if isinstance(outcome, Lost) else ""
            result = f"{type(outcome).__name__.upper()} {outcome.id}{reason}"
        except Exception as error:
            result = describe_error(error)
        return calls, result, len(runs)


def transact_blocking(node, times, name, steps):
    def forgotten(tx, collection, key):
        with contextlib.suppress(LandfallError):
            tx.read(collection, key)

    def function(tx):
        for verb, collection, key in steps():
            if verb == "forget":
                threading.Thread(target=forgotten, args=(tx, collection, key)).start()
                eventually(lambda: node.requests("read"))
            elif not write(tx, verb, collection, key):
                decide(tx, verb, collection, key, tx.read_int(collection, key))

    with Landfall(node.address, **times) as landfall:
        return landfall.transact(name, function)


async def transact_async(node, times, name, steps):
    async def function(tx):
        for verb, collection, key in steps():
            if verb == "forget":
                tx.read(collection, key).close()
            elif not write(tx, verb, collection, key):
                decide(tx, verb, collection, key, await tx.read_int(collection, key))

    async with AsyncLandfall(node.address, **times) as landfall:
        return await landfall.transact(name, function)


def write(tx, verb, collection, key):
    """False for a step that reads."""
    if verb == "give-up":
        tx.give_up("sold out")
    elif verb in ("add", "insert"):
        getattr(tx, verb)(collection, key, 1)
    elif verb == "delete":
        tx.delete(collection, key)
    else:
        return False
    return True


def decide(tx, verb, collection, key, value):
    if verb == "increment":
        tx.put(collection, key, value + 1)
    elif verb == "give-up-if-zero" and value == 0:
        tx.give_up("sold out")
    elif verb == "throw-if-zero" and value == 0:
        raise OwnError


def describe_call(call):
    kind = call.WhichOneof("request")
    if kind == "read":
        read = call.read
        return (
            f"read {read.collection}/{read.keys[0]}" + " turn" * read.HasField("turn") + " tentative" * read.tentative
        )
    if kind == "submit":
        words = [f"{part.collection}/{each.key}@{each.revision}" for part in call.submit.parts for each in part.checks]
        words += [f"{part.collection}/{describe_action(each)}" for part in call.submit.parts for each in part.actions]
        id = re.sub("(/check)-[0-9a-f]{16}$", r"\1", call.submit.id)
        id = re.sub("(-7abc)-(?!8d9e-0f1a2b3c4d5e)[89ab][0-9a-f]{3}-[0-9a-f]{12}$", r"\1", id)
        return f"submit {id} {' '.join(sorted(words))}"
    if kind == "decline":
        verb = "decline" if call.decline.unless_final else "decline even if final"
        return f"{verb} {call.decline.name}: {call.decline.why.note}"
    return f"{kind} {getattr(call, kind).id}"


def describe_action(action):
    if action.HasField("put"):
        return f"{action.put.key}={action.put.int}"
    return f"{action.add.key}+{action.add.delta}" if action.HasField("add") else f"{action.delete.key}-"


def describe_error(error):
    if isinstance(error, LandfallError):
        return f"throws {error.code.name}"
    if isinstance(error, OwnError):
        return "throws its own error"
    if "cannot insert" in str(error):
        return "throws on the insert"
    return "throws a misuse" if str(error).startswith("The function returned") else repr(error)
