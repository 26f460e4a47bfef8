"""A record, indexed: what was said about each ID, and what each collection held at every revision."""

import gzip
import json
import math
import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate

FINAL = ("COMMITTED", "LOST", "PARTIAL")
DEFAULT_HOLD_SECONDS = 10
WHOLE = ""  # Stands for a collection's own revision, as if that were a key to which every writer adds.
NO_REVISION = 2**62  # The revision of a tentative answer. Provisional revisions are above it.
INT64 = range(-2**63, 2**63)


def load(path):
    with (gzip.open if str(path).endswith(".gz") else open)(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def load_notes(path, lines):
    """Notes from whoever broke the cluster, with their Unix times put on the clock of the record in `lines`."""
    zero = lines[0]["about"]["unix_time_at_zero"]
    return [{**note, **{time: note[time] - zero for time in ("start", "end") if time in note}} for note in load(path)]


def revision_of(message):
    return int(message.get("revision", 0))


def value_of(message):
    return {kind: message[kind] for kind in ("text", "bytes", "int") if kind in message}


def name_of(id):
    return re.sub(r"~\d+$", "", id)


def hold_of(tx):
    return float(tx.content.get("hold", f"{DEFAULT_HOLD_SECONDS}s")[:-1])


def uses(part):
    """Key -> "check", "add" (with no check) or "write"."""
    checked = [check["key"] for check in part.get("checks", [])] + [WHOLE] * ("revision" in part)
    changed = [(body["key"], verb) for action in part.get("actions", []) for verb, body in action.items()]
    changed += [(WHOLE, "add")] * bool(changed)
    return {**dict.fromkeys(checked, "check"),
            **{key: "add" if verb == "add" and key not in checked else "write" for key, verb in changed}}


def content_of(line):
    """What a submit asks for, without who asks."""
    request = line["request"]
    if "callId" not in request and "fingerprint" not in request:
        return request
    return {field: value for field, value in request.items() if field not in ("callId", "fingerprint")}


def fate_in(line):
    answer = line.get("answer", {})
    return answer.get("first", answer).get("fate", {})


def is_withheld(outcome):
    return outcome.get("fate", {}).get("state") == "WITHHELD"


def outcomes_in(line):
    """Every outcome that a line shows, through whichever call."""
    if line.get("streamed") == "partial":
        return [line["partial"]]
    answer = line.get("answer", {})
    if "outcome" in answer or "first" in answer or "fate" in answer:
        own = answer if "outcome" in answer else answer.get("first")
        return [outcome for outcome in (own, fate_in(line).get("outcome")) if outcome]
    return answer.get("partials", []) + [event["partial"] for event in answer.get("events", [])]


def end_of(line):
    return line.get("end", line.get("at"))


class Transaction:
    """All that was sent and said under one ID."""

    def __init__(self, id):
        self.id = id
        self.submits, self.questions = [], []
        self.shown = []  # (line, outcome)

    def conclude(self):
        self.finals = sorted(((line, outcome) for line, outcome in self.shown if outcome["outcome"] in FINAL),
                             key=lambda shown: end_of(shown[0]))
        # An atomic commit's first answer lacks the revisions that a later one has. A withheld fate hides `otherAttempt`.
        self.outcome = min((outcome for _, outcome in self.finals), default={},
                           key=lambda outcome: ("withoutRevisions" in outcome, is_withheld(outcome)))
        self.kind = self.outcome.get("outcome")
        self.sent = min((line["start"] for line in self.submits), default=math.inf)
        self.known = end_of(self.finals[0][0]) if self.finals else math.inf
        # An outcome with parts belongs to one content, and only that content may be given it as an answer.
        self.accepted = [line for line in self.submits
                         if line["answer"].get("outcome") in FINAL and line["answer"].get("parts")]
        self.content = next((content_of(line) for line in self.accepted + self.submits), None)

    def parts(self):
        """Each part as it was sent, beside what the outcome says of it."""
        return list(zip(self.content["parts"], self.outcome.get("parts", []))) if self.content else []


class Collection:
    def __init__(self, name):
        self.name = name
        self.changes = {}  # revision -> change, from the final listing
        self.sightings = []  # (start, end, revision): it was reached by the end
        self.up_to_date_reads = []  # the same, and it had not been passed at the start
        self.provisional = defaultdict(list)  # revision -> the entries that were shown with it

    def conclude(self, transactions):
        self.revision_of_id = {change["transaction"]: revision for revision, change in self.changes.items()}
        self.revision = max(self.changes, default=0)
        self.written_at, self.written = defaultdict(list), defaultdict(list)
        for revision, change in sorted(self.changes.items()):
            for write in change.get("writes", []):
                self.written_at[write["key"]].append(revision)
                self.written[write["key"]].append(None if write.get("deleted") else {
                    **write, "revision": str(revision), "transaction": change["transaction"]})
        self.keys = sorted(self.written)  # Code points sort as their UTF-8 bytes do.

        floors = sorted((end, revision) for _, end, revision in self.sightings + self.up_to_date_reads)
        self.floor_times = [time for time, _ in floors]
        self.floors = [0, *accumulate((revision for _, revision in floors), max)]
        ceilings = [(start, revision) for start, _, revision in self.up_to_date_reads]
        ceilings += [(transactions[change["transaction"]].sent, revision - 1)
                     for revision, change in self.changes.items() if change["transaction"] in transactions]
        ceilings.sort()
        self.ceiling_times = [time for time, _ in ceilings]
        self.ceilings = list(accumulate([self.revision] + [revision for _, revision in reversed(ceilings)], min))[::-1]

    def at_least(self, time):
        """The highest revision that some client had been shown before this time."""
        return self.floors[bisect_left(self.floor_times, time)]

    def at_most(self, time):
        """It cannot have been past this revision yet: a later read shows less, or the next writer was not yet sent."""
        return self.ceilings[bisect_right(self.ceiling_times, time)]

    def entry(self, key, revision):
        index = bisect_right(self.written_at.get(key, []), revision)
        return (self.written[key][index - 1] if index else None) or {"key": key}

    def committed_at(self, shown):
        """The revision at which the write that a read showed was committed, with that value, or None."""
        if not shown.get("provisional"):
            return revision_of(shown) if shown == self.entry(shown["key"], revision_of(shown)) else None
        committed = self.entry(shown["key"], self.revision_of_id.get(shown["transaction"], 0))
        is_same = shown == {**committed, "revision": shown["revision"], "provisional": True}
        return revision_of(committed) if is_same else None

    def revision_meant(self, check):
        """A provisional revision means the one at which its write committed. If that never did, no key has it."""
        if revision_of(check) <= NO_REVISION:
            return revision_of(check)
        meant = {self.committed_at(shown) for shown in self.provisional[revision_of(check)]}
        return meant.pop() if len(meant) == 1 and None not in meant else -1

    def obstacles(self, part, revision):
        """The (reason, key) pairs that would bar this part at this revision."""
        found = set()
        if "revision" in part and revision_of(part) != revision:
            found.add(("STALE", ""))
        for check in part.get("checks", []):
            if revision_of(self.entry(check["key"], revision)) != self.revision_meant(check):
                found.add(("STALE" if revision_of(check) else "EXISTS", check["key"]))
        for add in (action["add"] for action in part.get("actions", []) if "add" in action):
            value = value_of(self.entry(add["key"], revision)) or {"int": 0}
            if "int" not in value:
                found.add(("NOT_AN_INTEGER", add["key"]))
                continue
            total = int(value["int"]) + int(add["delta"])
            if total not in INT64:
                found.add(("OVERFLOW", add["key"]))
            if not int(add.get("min", total)) <= total <= int(add.get("max", total)):
                found.add(("OUT_OF_BOUNDS", add["key"]))
        return found

    def turning_points(self, part, since, until):
        """Of the revisions that it can have had between two times, one for each state of the part's keys."""
        low, high = self.at_least(since), self.at_most(until)
        keys = [check["key"] for check in part.get("checks", [])]
        keys += [body["key"] for action in part.get("actions", []) for body in action.values()]
        points = {low, high}
        if "revision" in part:
            points.add(revision_of(part))
        for key in keys:
            revisions = self.written_at.get(key, [])
            points.update(revisions[bisect_left(revisions, low):bisect_right(revisions, high)])
        return sorted(point for point in points if low <= point <= high)


class Record:
    def __init__(self, lines):
        self.lines = lines
        self.about = self.notes("about")[0]["about"]
        self.transactions, self.collections = {}, {}
        self.calls = defaultdict(list)
        for line in lines:
            if line.get("forbidden"):
                continue
            if "call" in line:
                self.calls[line["call"]].append(line)
                self.index_call(line)
            elif line.get("streamed") == "change":
                self.collection(line["collection"]).sightings.append((0, line["at"], revision_of(line["change"])))
            for outcome in filter(self.is_ours, outcomes_in(line)):
                self.index_outcome(line, outcome)
        for transaction in self.transactions.values():
            transaction.conclude()
        for collection in self.collections.values():
            collection.conclude(self.transactions)

    def is_ours(self, outcome):
        """Other programs may use the cluster meanwhile, though not the audit's collections."""
        return outcome["id"].startswith(self.about["prefix"]) or bool(self.about.get("retention"))

    def notes(self, kind):
        return [line for line in self.lines if kind in line]

    def answered(self, *calls):
        return [line for call in calls for line in self.calls[call] if line["status"] == 200]

    def ended(self, *kinds):
        return [tx for tx in self.transactions.values() if tx.kind in (kinds or FINAL)]

    def transaction(self, id):
        return self.transactions.get(id) or self.transactions.setdefault(id, Transaction(id))

    def collection(self, name):
        return self.collections.get(name) or self.collections.setdefault(name, Collection(name))

    def index_call(self, line):
        call, request, answer = line["call"], line["request"], line["answer"]
        if call == "submit" and not line.get("invalid"):
            submits = self.transaction(request["id"]).submits
            if not answer.get("otherRequest"):
                submits.append(line)
        elif call in ("lookup", "resolve"):
            self.transaction(request["id"]).questions.append(line)
        elif call == "create":
            self.collection(request["collection"])
        elif answer.get("tentative"):
            for entry in answer.get("entries", []):
                if entry.get("provisional"):
                    self.collection(request["collection"]).provisional[revision_of(entry)].append(entry)
        elif is_up_to_date_read(line):
            collection = self.collection(request["collection"])
            collection.up_to_date_reads.append((line["start"], line["end"], revision_of(answer)))
            if call == "changes" and line.get("final"):
                collection.changes.update((revision_of(change), change) for change in answer.get("changes", []))

    def index_outcome(self, line, outcome):
        if outcome.get("reason") == "DECLINED" and outcome["id"] != line["request"].get("id"):
            return  # It has the next free ID, which nobody need have sent. The promises about names judge it.
        self.transaction(outcome["id"]).shown.append((line, outcome))
        for part in outcome.get("parts", []):
            if part["state"] == "LANDED":
                self.collection(part["collection"]).sightings.append((0, end_of(line), revision_of(part)))


def is_up_to_date_read(line):
    request = line.get("request", {})
    return (line.get("call") in ("read", "scan", "changes") and line["status"] == 200 and not request.get("local")
            and not request.get("turn", {}).get("release") and not line["answer"].get("tentative"))
