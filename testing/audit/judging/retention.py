"""The promises about retention. They judge the record of `--retention`, which lacks the full commit order."""

import math
import uuid
from collections import Counter, defaultdict

from judging.promise import expect, promise
from judging.record import name_of, outcomes_in, revision_of
from judging.recovery import asked_with_cause
from recording.census import at_rest
from recording.retention import OUT_OF_RANGE

# The other promises that such a record can show.
ALSO = ["one-outcome", "outcome-kept", "one-attempt", "needs-a-majority", "old-disks-do-not-count", "five-voters-again",
        "stays-up", "stops-cleanly", "goes-on", "answers-in-time", "streams-never-hang"]


def is_pruned(line):
    return line["answer"].get("code") == OUT_OF_RANGE


def expiries(tx):
    return [line for line in tx.submits + tx.questions if is_pruned(line)]


def expired_at(tx):
    return min((line["end"] for line in expiries(tx)), default=math.inf)


def time_in(record, id):
    """On the record's clock, which is this machine's, as the nodes' is."""
    if id.startswith(record.about["prefix"]):
        return math.inf
    return (uuid.UUID(id.partition("~")[0]).int >> 80) / 1000 - record.about["unix_time_at_zero"]


def writers(record):
    """(collection, revision) -> the transaction that was reported to have landed there."""
    return {(part["collection"], revision_of(part)): tx for tx in record.ended("COMMITTED", "PARTIAL")
            for part in tx.outcome["parts"] if part["state"] == "LANDED"}


def repaired_by(id):
    return name_of(id).removesuffix("~repair") if name_of(id).endswith("~repair") else None


def closing_times(record):
    """By name: the earliest time at which its partial can have been closed."""
    closers = [(name_of(line["request"]["id"]), line["start"]) for line in record.calls["acknowledge"]]
    landed = {entry["transaction"] for line in record.answered("scan") for entry in line["answer"].get("entries", [])}
    closers += [(repaired_by(id), record.transactions[id].sent) for id in landed]
    return defaultdict(lambda: math.inf, sorted(closers, key=lambda closer: -closer[1]))


@promise
def expired_never_runs(record):
    """A name runs at most once however late it is sent again, exactly where it was reported, and never once expired."""
    runs, attempts = defaultdict(dict), defaultdict(list)
    for line in record.answered("scan"):
        for entry in line["answer"].get("entries", []):
            runs[entry["key"].removeprefix("runs/")][line["request"]["collection"]] = (entry["int"], entry["transaction"])
    for tx in record.transactions.values():
        attempts[name_of(tx.id)].append(tx)
    for name, rivals in attempts.items():
        found = runs[name]
        yield expect(len(set(found.values())) <= 1 and all(count == "1" for count, _ in found.values()),
                     f"{name} ran more than once", found)
        for tx in rivals:
            ran_in = {collection for collection, (_, id) in found.items() if id == tx.id}
            if tx.kind or expired_at(tx) < tx.sent:
                due = {part["collection"] for part in tx.outcome.get("parts", []) if part["state"] == "LANDED"}
                yield expect(ran_in == due, f"{tx.id} ran in {ran_in}", tx.outcome, *expiries(tx)[:1])


@promise
def expired_for_good(record):
    """An ID that has expired stays so to every request at every node: never new, unknown or lost."""
    for tx in record.transactions.values():
        since = expired_at(tx)
        for line in tx.submits + tx.questions:
            if line["start"] > since and line["status"] not in (None, 429, 503):
                # A node that cannot reach the ledger in time knows nothing, and says so.
                unanswered = line["answer"].get("outcome") == "PENDING"
                yield expect(is_pruned(line) or unanswered, f"{tx.id} came back", expiries(tx)[0], line)


@promise
def kept_long_enough(record):
    """Nothing is pruned before its time, nor a name that has no time, nor an open partial, a repair or the feed."""
    seconds, wrote = record.about["retention"], writers(record)
    closing = closing_times(record)
    partials = {name_of(tx.id) for tx in record.ended("PARTIAL")}
    for tx in record.transactions.values():
        needed_by = [name for name in [name_of(tx.id)] * (tx.kind == "PARTIAL") + [repaired_by(tx.id)]
                     if name in partials]
        for line in expiries(tx):
            yield expect(time_in(record, tx.id) + seconds <= line["end"]
                         and not (tx.kind and repaired_by(tx.id))
                         and all(closing[name] < line["end"] for name in needed_by),
                         f"{tx.id} expired too soon", line, tx.outcome)
    fed = Counter(outcome["id"] for line in record.answered("feed") for outcome in outcomes_in(line))
    for tx in record.ended("PARTIAL"):
        yield expect(fed[tx.id] == 1, f"{tx.id} is in the feed {fed[tx.id]} times")
    for line in filter(is_pruned, record.calls["changes"]):
        if tx := wrote.get((line["request"]["collection"], int(line["answer"].get("prunedThrough", 0)))):
            yield expect(tx.sent + seconds <= line["end"], f"a change from {tx.sent:.2f} s was pruned too soon", line)


@promise
def reader_behind_is_told(record):
    """A list or a stream of changes goes on from exactly its position, or says how far they are pruned."""
    wrote = writers(record)

    def follows(request, changes):
        def fits(revision, change):
            tx = wrote.get((request["collection"], revision))
            return revision_of(change) == revision and (not tx or tx.id == change["transaction"])

        return all(fits(revision, change) for revision, change in enumerate(changes, request["after"] + 1))

    for line in record.calls["changes"]:
        request, answer = line["request"], line["answer"]
        if line["status"] == 200:
            yield expect(follows(request, answer.get("changes", []))
                         and (answer.get("changes") or revision_of(answer) <= request["after"]),
                         "a list of changes skipped some", line)
        elif line["status"] not in (None, 429, 503):
            yield expect(is_pruned(line) and int(answer.get("prunedThrough", 0)) > request["after"],
                         "a reader was refused changes that are kept", line)
    for note in record.notes("followed"):
        yield expect(follows(note["followed"], note["changes"]), "a stream skipped some changes", note)


@promise
def finishes_while_pruning(record):
    """When the faults end, all serve, nothing is open, and no ID is pending."""
    rests = record.notes("rested")
    yield expect(rests and all(map(at_rest, rests[0]["statuses"])), "the cluster did not come to rest", *rests)
    for fault in record.notes("fault"):
        yield expect(fault["recovered"], "the cluster did not recover", fault)
    yield from asked_with_cause(record)
    for tx in record.transactions.values():
        last = [line for line in tx.questions if line.get("final")][-1]
        yield expect(last["status"] in (200, 400, 404) and last["answer"].get("outcome") != "PENDING",
                     f"{tx.id} did not finish", last)
