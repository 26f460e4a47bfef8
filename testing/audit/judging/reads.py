"""The promises about reads and the commit order."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, islice

from judging.promise import expect, promise
from judging.record import NO_REVISION, is_up_to_date_read, revision_of, value_of


@promise
def right_reads(record):
    """A read shows its keys as they were at one revision, with their last writers, and nothing staged."""
    for line in filter(is_up_to_date_read, record.calls["read"]):
        collection, revision = record.collections[line["request"]["collection"]], revision_of(line["answer"])
        due = [collection.entry(key, revision) for key in line["request"]["keys"]]
        yield expect(line["answer"].get("entries") == due, "a read differs from the commit order", line, due)


@promise
def tentative_reads(record):
    """A read is tentative only if it asked to be. It shows committed writes, or marks ones that were sent."""
    for line in record.answered("read"):
        request, answer = line["request"], line["answer"]
        if answer.get("tentative") and not line.get("forbidden"):
            collection = record.collections[request["collection"]]
            yield expect(request.get("tentative") and revision_of(answer) == NO_REVISION
                         and [entry["key"] for entry in answer["entries"]] == request["keys"]
                         and all("turn" in request and was_sent(record, line, entry) if entry.get("provisional")
                                 else collection.committed_at(entry) is not None
                                 and revision_of(entry) <= collection.at_most(line["end"])
                                 for entry in answer["entries"]), "a tentative read shows what nobody wrote", line)


def was_sent(record, read, entry):
    """Any content under the writer's ID counts, because one that never got the ID may still have been staged."""
    writer = record.transactions.get(entry["transaction"])
    return writer and revision_of(entry) > NO_REVISION and any(
        may_write(action, entry) for line in writer.submits if line["start"] < read["end"]
        for part in line["request"]["parts"] if part["collection"] == read["request"]["collection"]
        for action in part.get("actions", []))


def may_write(action, entry):
    return (action.get("add", {}).get("key") == entry["key"]
            or action.get("put") == {"key": entry["key"], **value_of(entry)})


@promise
def right_scans(record):
    """A page is at one revision, in the order of UTF-8 bytes, within its bounds, and leaves nothing out."""
    for line in record.answered("scan"):
        request, entries, previous = line["request"], line["answer"].get("entries", []), line["previous"]
        due = entries_in_range(record.collections[request["collection"]], request, revision_of(line["answer"]),
                               previous, entries[0]["key"] if entries else None)
        more = bool(line["answer"].get("nextPageToken"))
        due = list(islice(due, len(entries) + (not more)))
        yield expect(entries == due and len(entries) <= request.get("limit", 1000),
                     "a scan differs from the commit order", line, due)


def entries_in_range(collection, request, revision, previous, first_key):
    prefix = request.get("prefix", "")
    start = max(prefix, request.get("start", ""), previous["key"] + "\0" if previous else "")
    for index in range(bisect_left(collection.keys, start), len(collection.keys)):
        key = collection.keys[index]
        if not key.startswith(prefix) or "end" in request and key >= request["end"]:
            return
        entry = collection.entry(key, revision)
        # The API lets a key that was added between two pages be on neither.
        between_pages = previous and (first_key is None or key < first_key) \
            and not revision_of(collection.entry(key, revision_of(previous)))
        if revision_of(entry) and not between_pages:
            yield entry


@promise
def fresh_reads(record):
    """A read sees all that was reported committed, or read, before it began, and nothing that was yet to be sent."""
    all_sent_by = {}
    for collection in record.collections.values():
        writers = [record.transactions.get(change["transaction"]) for _, change in sorted(collection.changes.items())]
        all_sent_by[collection.name] = [0, *accumulate((tx.sent if tx else math.inf for tx in writers), max)]
        for revision, tx in enumerate(writers, 1):
            yield expect(tx and collection.at_least(tx.sent) < revision,
                         f"revision {revision} of {collection.name} was seen before its writer was sent")
    for line in filter(is_up_to_date_read, record.lines):
        collection, revision = record.collections[line["request"]["collection"]], revision_of(line["answer"])
        floor, sent = collection.at_least(line["start"]), all_sent_by[collection.name]
        yield expect(floor <= revision < len(sent) and sent[revision] < line["end"],
                     f"a read shows revision {revision}, when {floor} had been seen", line)


@promise
def one_order(record):
    """Every replica lists the same changes, numbered from 1 without gaps, at all times."""
    for collection in record.collections.values():
        yield expect(len(collection.changes) == collection.revision, f"the revisions of {collection.name} have a gap")
    for line in record.answered("changes"):
        collection, changes = record.collections[line["request"]["collection"]], line["answer"].get("changes", [])
        after = line["request"]["after"]
        due = [collection.changes.get(after + 1 + index) for index in range(len(changes))]
        yield expect(changes == due and (changes or revision_of(line["answer"]) <= after),
                     f"node {line['node']} lists other changes of {collection.name}", line["request"],
                     next((pair for pair in zip(changes, due) if pair[0] != pair[1]), line["answer"]))


@promise
def whole_streams(record):
    """The streams of changes and of partials have no gap and no repeat, whichever nodes fail."""
    changes, partials = defaultdict(list), Counter()
    for line in record.notes("streamed"):
        if line["streamed"] == "change":
            changes[line["collection"]].append(line["change"])
        else:
            partials[line["partial"]["id"]] += 1
    for name, streamed in changes.items():
        collection = record.collections[name]
        yield expect(len(streamed) == collection.revision, f"{name} streamed {len(streamed)} of {collection.revision}")
        for revision, change in enumerate(streamed, 1):
            yield expect(change == collection.changes.get(revision), f"{name} streamed this as {revision}", change)
    for tx in record.ended("PARTIAL"):
        yield expect(partials[tx.id] == 1, f"{tx.id} was streamed {partials[tx.id]} times")
