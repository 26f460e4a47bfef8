"""The conformance driver for plain HTTP. It runs the code that docs/transact.md prints, and makes no other call."""

import json
import re
import sys
import threading
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

PAGE = (Path(__file__).parents[1] / "docs" / "transact.md").read_text("utf-8")
SOURCE, _, WORKERS = re.findall("```python\n(.*?)```", PAGE, re.DOTALL)
assert len(SOURCE.splitlines()) < 60
MANUAL: dict[str, Any] = {}
exec(SOURCE + WORKERS, MANUAL)
CLOSED: defaultdict[str, threading.Event] = defaultdict(threading.Event)

CODES = {3: "INVALID_ARGUMENT", 5: "NOT_FOUND", 6: "ALREADY_EXISTS", 9: "FAILED_PRECONDITION", 11: "OUT_OF_RANGE"}
PRINTING = threading.Lock()

Read = Callable[[str, str], dict[str, Any]]
Actions = dict[str, list[dict[str, Any]]]


class RaisedError(Exception):
    pass


def run_steps(steps: list[str], read: Read, said: dict[str, str]) -> Actions:
    actions: Actions = {}
    for step in steps:
        match step.split(" "):
            case ["put" | "insert" as verb, collection, key, value]:
                if verb == "insert" and int(read(collection, key).get("revision", 0)):
                    raise MANUAL["GiveUp"](f"{key} exists")
                kind, text = value.split(":", 1)
                action = {"put": {"key": key, kind: text}}
            case ["add", collection, key, delta, least]:
                action = {"add": {"key": key, "delta": delta, "min": least}}
            case ["take", collection, key, wanted]:
                left = int(read(collection, key).get("int", 0)) - int(wanted)
                if left < 0:
                    raise MANUAL["GiveUp"]("sold out")
                action = {"put": {"key": key, "int": left}}
            case ["label" | "context" | "result" | "actor" as what, text]:
                said[what] = text
                continue
            case _:
                raise RaisedError
        actions.setdefault(collection, []).append(action)
    return actions


def transact(client: dict[str, Any], name: str, fingerprint: str, *steps: str) -> dict[str, Any]:
    nodes, seconds = client["nodes"].split(","), client["deadlineMillis"] / 1000
    try:
        function = partial(run_steps, list(steps))
        outcome = MANUAL["transact"](nodes, name, function, fingerprint, seconds)
    except TimeoutError:
        outcome = {"outcome": "PENDING", "id": name}
    return {
        "kind": outcome["outcome"],
        "id": outcome["id"],
        "reason": outcome.get("reason", "") if outcome["outcome"] == "LOST" else "",
        "replay": outcome.get("replay", False),
        "message": outcome.get("declined", {}).get("note") or outcome.get("message", ""),
        "said": [outcome.get(what, "") for what in ("label", "context", "result", "actor")],
    }


def handle(read: Read, change: dict[str, Any]) -> Actions:
    texts = [write["text"] for write in change["writes"] if "text" in write]
    return run_steps([step for text in texts for step in text.split(";")], read, {})


def perform(client: dict[str, Any], call: str, args: list[str]) -> object:
    nodes, closed = client["nodes"].split(","), CLOSED[json.dumps(client, sort_keys=True)]
    match call:
        case "transact":
            return transact(client, *args)
        case "repairs":
            by_label = dict.fromkeys(args, lambda read, found: run_steps(found["context"].split(";"), read, {}))
            MANUAL["repairs"](nodes, by_label, closed)
        case "consume":
            MANUAL["consume"](nodes, *args, handle, closed)
        case _:
            closed.set()
            return "closed"
    return "ended"


def serve(request: dict[str, Any]) -> None:
    answer: dict[str, Any]
    try:
        answer = {"result": perform(request["client"], request["call"], request["args"])}
    except MANUAL["Refused"] as refusal:
        answer = {"error": f"{CODES.get(refusal.args[0]['code'])}: {refusal.args[0]['message']}"}
    except RaisedError:
        answer = {"error": "RAISED"}
    except Exception as error:
        answer = {"error": repr(error)}
    with PRINTING:
        print(json.dumps({"tag": request["tag"], **answer}), flush=True)


for line in sys.stdin.buffer:
    threading.Thread(target=serve, args=(json.loads(line),), daemon=True).start()
