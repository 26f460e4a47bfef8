"""The promises about atomic transactions."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from judging.promise import expect, promise
from judging.record import WHOLE, Record, Transaction, is_up_to_date_read, revision_of, uses

ABOUT_A_VALUE = ("EXISTS", "OUT_OF_BOUNDS", "NOT_AN_INTEGER", "OVERFLOW")


def atomic_transactions(record: Record, *kinds: str) -> list[Transaction]:
    return [tx for tx in record.ended(*kinds) if tx.accepted and tx.content.get("atomic")]


@promise
def atomic_whole(record: Record) -> Iterator[object]:
    """An atomic transaction is never partial or overtaken, and no other is answered without its revisions."""
    for tx in atomic_transactions(record):
        yield expect(tx.kind != "PARTIAL" and tx.outcome.get("reason") != "OVERTAKEN",
                     f"a rival took the keys of {tx.id}", tx.outcome)
    for tx in record.ended():
        if any("withoutRevisions" in outcome for _, outcome in tx.finals):
            yield expect(any(line["request"].get("atomic") for line in tx.submits), f"{tx.id} lacks its revisions")


class KnownWrites:
    """For each key, the highest revision that the atomic commits which had been reported by each time wrote it at."""

    def __init__(self, record: Record) -> None:
        self.by_key: dict[str, dict[str, list[tuple[float, int]]]] = defaultdict(dict)
        for tx in sorted(atomic_transactions(record, "COMMITTED"), key=lambda tx: tx.known):
            for sent, said in tx.parts():
                for key in (key for key, use in uses(sent).items() if use != "check"):
                    floors = self.by_key[sent["collection"]].setdefault(key, [(-math.inf, 0)])
                    floors.append((tx.known, max(floors[-1][1], revision_of(said))))

    def floor(self, collection: str, keys: list[str], time: float) -> int:
        by_key = self.by_key[collection]
        return max((by_key[key][bisect_left(by_key[key], (time, 0)) - 1][1] for key in keys if key in by_key),
                   default=0)

    def floor_of_read(self, line: dict[str, Any]) -> int:
        """For a scan, 0 also if it has seen every write of its collection."""
        request, time = line["request"], line["start"]
        collection = request["collection"]
        if line["call"] == "read":
            return self.floor(collection, request["keys"], time)
        of_any_key = self.floor(collection, [WHOLE], time)
        if line["call"] == "changes":
            return 0 if request.get("following") else of_any_key
        if revision_of(line["answer"]) >= of_any_key:
            return 0
        return self.floor(collection, [key for key in self.by_key[collection] if key and covers(line, key)], time)


def covers(line: dict[str, Any], key: str) -> bool:
    """Whether a page of a scan speaks for this key. Towards another page, it ends with its entries."""
    request, answer = line["request"], line["answer"]
    if request.get("pageToken") or answer.get("nextPageToken"):
        shown = [entry["key"] for entry in answer.get("entries", [])]
        return bool(shown) and min(shown) <= key <= max(shown)
    return bool(key.startswith(request.get("prefix", "")) and request.get("start", "") <= key
                and (not request.get("end") or key < request["end"]))


@promise
def atomic_seen(record: Record) -> Iterator[object]:
    """Every read, scan, page of changes and refusal that starts after an atomic commit was reported sees it."""
    known = KnownWrites(record)
    for line in filter(is_up_to_date_read, record.lines):
        if floor := known.floor_of_read(line):
            yield expect(revision_of(line["answer"]) >= floor, f"a read misses the atomic commit at {floor}", line)
    for tx in (tx for tx in record.ended("LOST") if tx.accepted):
        for sent, said in tx.parts():
            collection, claim = record.collections[sent["collection"]], (said.get("reason"), said.get("key"))
            if claim[0] in ABOUT_A_VALUE and (floor := known.floor(collection.name, [said["key"]], tx.sent)):
                when = {max(floor, point) for point in collection.turning_points(sent, tx.sent, tx.known)}
                yield expect(any(claim in collection.obstacles(sent, revision) for revision in when),
                             f"{tx.id} was refused without the atomic commit at {floor}", tx.outcome)
