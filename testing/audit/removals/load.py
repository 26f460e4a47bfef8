"""Writers whose keys can be worked out from their outcomes, beside drops, deletes of ranges and erasures."""

import itertools
import json
import random
import secrets
import threading
import time
import urllib.error
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import quote

from local.direct import NODES, address, call

Json = dict[str, Any]

STAYING, PASSING = ("left", "right"), "passing"
WRITERS = 8
PATIENCE_SECONDS = 180
# Values are random, so that compression leaves this much of their start as it is.
SOUGHT = 16


def insist(method: str, path: str, body: Json | None = None) -> Json:
    """Asks any node until one gives a final answer. A 404 is `{}`."""
    deadline, last = time.time() + PATIENCE_SECONDS, ""
    while time.time() < deadline:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://{address(random.choice(NODES))}{path}", data, method=method)
        try:
            with urllib.request.urlopen(request, timeout=8) as reply:
                answer: Json = json.load(reply)
            if answer.get("outcome") != "PENDING":
                return answer
        except urllib.error.HTTPError as refusal:
            last = refusal.read().decode()
            if refusal.code == 404:
                return {}
            if refusal.code in (400, 412):
                break
        except (OSError, ValueError) as failure:
            last = repr(failure)
        time.sleep(0.1)
    raise RuntimeError(f"{method} {path} was not served: {last}")


def pages(path: str, field: str) -> Iterator[Json]:
    page = insist("GET", path)
    yield from page.get(field, [])
    while page.get("nextPageToken"):
        page = insist("GET", f"{path}?pageToken={quote(page['nextPageToken'])}")
        yield from page.get(field, [])


def keys_of(collection: str) -> dict[str, str]:
    keys, token = {}, ""
    while True:
        page = insist("POST", f"/v1/collections/{collection}/scan", {"pageToken": token})
        keys.update({entry["key"]: entry["text"] for entry in page.get("entries", [])})
        if not (token := page.get("nextPageToken", "")):
            return keys


def value() -> str:
    return secrets.token_urlsafe(random.choice((12, 12, 30, 30, 300, 6000)))


class Load:
    """Each writer has keys of its own, and brings one transaction to its outcome before it begins the next."""

    def __init__(self) -> None:
        self.keys: dict[str, dict[str, str]] = {collection: {} for collection in (*STAYING, PASSING)}
        self.outcomes: dict[str, str] = {}
        self.counts = Counter[str]()
        # Everyone writes under `person/N/` for the present N. Values count whether they landed or not.
        self.person = 0
        self.personal: dict[int, set[str]] = defaultdict(set)
        self.writing = [0] * WRITERS
        self.lock, self.making_partial = threading.Lock(), threading.Lock()
        self.upgraded, self.ended = threading.Event(), threading.Event()

    def submit(self, parts: list[Json], **more: object) -> Json:
        name = secrets.token_hex(8)
        outcome = insist("POST", "/v1/transactions", {"id": name, "parts": parts, **more})
        landed = {part["collection"] for part in outcome.get("parts", []) if part["state"] == "LANDED"}
        with self.lock:
            self.outcomes[name] = outcome["outcome"]
            self.counts[outcome["outcome"]] += 1
            for part in (part for part in parts if part["collection"] in landed):
                for deleted in part.get("deleteRanges", []):
                    self.counts["ranges"] += 1
                    self.forget(part["collection"], deleted["prefix"])
                for action in part["actions"]:
                    self.keys[part["collection"]][action["put"]["key"]] = action["put"]["text"]
        return outcome

    def forget(self, collection: str, prefix: str) -> None:
        self.keys[collection] = {key: text for key, text in self.keys[collection].items() if not key.startswith(prefix)}

    def write(self, writer: int) -> None:
        while not self.ended.wait(random.uniform(0, 0.05)):
            with self.lock:
                person = self.writing[writer] = self.person
            parts: list[Json] = []
            for collection in STAYING:
                shelf, secret = f"kept/{writer}/{random.randrange(10)}/", value()
                self.personal[person].add(secret[:SOUGHT])
                puts = {
                    f"{shelf}{random.randrange(50)}": value(),
                    f"person/{person}/{writer}/{random.randrange(9)}": secret,
                }
                parts.append(
                    {"collection": collection, "actions": [{"put": {"key": k, "text": t}} for k, t in puts.items()]}
                )
                if self.upgraded.is_set() and random.random() < 0.03:
                    parts[-1]["deleteRanges"] = [{"prefix": f"kept/{writer}/{random.randrange(10)}/"}]
            self.submit(parts, atomic=random.random() < 0.3)

    def make_partial(self) -> None:
        """A rival overtakes a part with a personal value, while commits are stalled."""
        with self.making_partial, ThreadPoolExecutor() as pool:
            contested, secret = f"contested/{secrets.token_hex(4)}", value()
            self.personal[self.person].add(secret[:SOUGHT])
            rival = [{"put": {"key": contested, "text": value()}}]
            personal = [{"put": {"key": f"person/{self.person}/partial", "text": secret}}]
            parts: list[Json] = [
                {"collection": STAYING[0], "actions": rival},
                {"collection": STAYING[1], "checks": [{"key": contested}], "actions": personal},
            ]
            for node in NODES:
                call(node, "/v1/admin/faults", {"stalls": [{"collection": STAYING[1], "step": "COMMIT"}]})
            both = [pool.submit(self.submit, parts, hold="0s")]
            time.sleep(2)
            both.append(pool.submit(self.submit, [{"collection": STAYING[1], "actions": rival}]))
            time.sleep(2)
            for node in NODES:
                call(node, "/v1/admin/faults", {})
            for each in both:
                each.result()

    def drop_and_create(self) -> None:
        """Leaves the last collection of that name standing."""
        for life in itertools.count():
            insist("PUT", f"/v1/collections/{PASSING}")
            for number in itertools.count(1):
                actions = [{"put": {"key": f"life/{life}/{number}", "text": value()}}]
                self.submit([{"collection": collection, "actions": actions} for collection in (PASSING, STAYING[0])])
                if self.ended.wait(0.1):
                    return
                if self.upgraded.is_set() and random.random() < 0.04:
                    break
            created = insist("PUT", f"/v1/collections/{PASSING}")  # An earlier build gave no ID.
            insist("DELETE", f"/v1/collections/{PASSING}?id={created['id']}")
            with self.lock:
                self.keys[PASSING] = {}
                self.counts["drops"] += 1

    def leave_person(self) -> int:
        """Returns a person whose keys nobody writes any more, and whom no open partial names."""
        with self.making_partial, self.lock:
            self.person += 1
        while min(self.writing) < self.person and not self.ended.is_set():
            time.sleep(0.1)
        for partial in list(pages("/v1/partials", "partials")):
            insist("POST", f"/v1/transactions/{partial['id']}/acknowledge", {})
        return self.person - 1
