"""The promises to callers of `transact`, whose functions read tentatively and may run many times."""

import math
from collections import defaultdict
from functools import lru_cache

from judging.outcomes import effect, lasting
from judging.promise import expect, promise
from judging.reads import may_write
from judging.record import Collection, name_of, revision_of
from judging.serial import find_cycle, order_around

LANDED = ("COMMITTED", "PARTIAL")
ERRORS = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED")


class Transacts:
    """The calls, the runs of their functions, and what each name left in the commit orders."""

    def __init__(self, record):
        self.calls = record.notes("transact")
        self.fates = {line["transact_fate"]: line for line in record.notes("transact_fate")}
        self.runs = {run["id"]: (call, run) for call in self.calls for run in call["runs"]}
        self.calls_of = defaultdict(list)
        self.collections = {}
        self.changes_of = defaultdict(list)  # name -> (collection, change)
        for line in record.notes("transact_order"):
            collection = self.collections[line["transact_order"]] = Collection(line["transact_order"])
            for change in line["changes"]:
                collection.changes[revision_of(change)] = change
                self.changes_of[name_of(change["transaction"])].append((collection, change))
        for call in self.calls:
            self.calls_of[call["transact"]].append(call)
            for part in call.get("returned", {}).get("parts", []):
                if part["state"] == "LANDED":
                    self.collections[part["collection"]].sightings.append((0, call["end"], revision_of(part)))
        self.landed = {}  # name -> the run whose mark its first change holds
        for name, ((_, change), *_) in self.changes_of.items():
            mark = next((write.get("text") for write in change["writes"] if write["key"] == f"run/{name}"), None)
            if mark in self.runs:
                self.landed[name] = self.runs[mark][1]
        for collection in self.collections.values():
            collection.conclude({change["transaction"]: Sent(self.landed[name])
                                 for change in collection.changes.values()
                                 if (name := name_of(change["transaction"])) in self.landed})

    def committed_at(self, read):
        """The revision of the committed write that a function was shown: 0 for none, as no key is deleted, or None."""
        return self.collections[read["collection"]].committed_at(read["entry"])

    def first_told(self, name, is_it):
        return min((call["end"] for call in self.calls_of[name] if is_it(call.get("returned", {}))), default=math.inf)

    def refusals(self):
        """Each run whose giving up or throwing was passed on, and when that was first known."""
        for call in self.calls:
            if "rethrew" in call:
                yield self.runs[call["rethrew"]][1], call["end"]
        for name, fate in self.fates.items():
            note = fate["decided_by"].get("declined", {}).get("note")
            if fate["state"] == "DECLINED" and note in self.runs:
                yield self.runs[note][1], self.first_told(name, lambda said: "declined" in said)


class Sent:
    """Stands in for a Transaction: a run's parts are sent after it has begun."""

    def __init__(self, run):
        self.sent = run["start"]


indexed = lru_cache(maxsize=1)(Transacts)


@promise
def transact_outcomes(record):
    """What `transact` returns is how its name ends, whichever delivery asks. Every name ends, with nobody's help."""
    index = indexed(record)
    for call in index.calls:
        name, said = call["transact"], call.get("returned", {})
        fate = index.fates.get(name, {"state": "PENDING"})
        own_run_landed = any(run is index.landed.get(name) for run in call["runs"])
        if fate["state"] == "PENDING":
            holds = False
        elif said.get("outcome") in LANDED:
            holds = lasting(said) == lasting(fate["decided_by"]) and said.get("replay", False) != own_run_landed
        elif "declined" in said:
            decider = index.runs.get(said["declined"].get("note"), ({}, {}))
            holds = (lasting(said) == lasting(fate["decided_by"]) and decider[0].get("transact") == name
                     and decider[1]["ending"] == "give up")
        elif said.get("outcome") == "LOST" or "rethrew" in call or call.get("error") == "RESOURCE_EXHAUSTED":
            holds = not own_run_landed
        else:
            holds = said.get("outcome") == "PENDING" or call.get("error") in ERRORS
        yield expect(holds, f"a call about {name} disagrees with how it ended", call, fate)


@promise
def transact_lands_once(record):
    """A name leaves exactly the writes of one run of its function, in the collections that its outcome names."""
    index = indexed(record)
    for name in index.fates.keys() | index.changes_of.keys():
        fate, stored, run = index.fates.get(name, {}), index.changes_of.get(name, []), index.landed.get(name)
        holds = bool(stored) == (fate.get("state") in LANDED) and bool(stored) == bool(run)
        if holds and stored:
            outcome = fate["decided_by"]
            claimed = [(part["collection"], revision_of(part)) for part in outcome["parts"] if revision_of(part)]
            holds = (sorted(claimed) == sorted((each.name, revision_of(change)) for each, change in stored)
                     and (fate["state"] == "PARTIAL" or len(stored) == len(run["actions"]))
                     and all(change["transaction"] == outcome["id"] and did_exactly(run, each, change)
                             for each, change in stored))
        yield expect(holds, f"{name} is stored wrongly", fate, run, [change for _, change in stored])


def did_exactly(run, collection, change):
    actions, before = run["actions"].get(collection.name, []), revision_of(change) - 1
    due = [effect(action, collection, before) for action in actions]
    return (len(due) == len(change["writes"]) and all(write in change["writes"] for write in due)
            and not collection.obstacles({"actions": actions}, before))


@promise
def transact_shown(record):
    """A function is shown committed writes, or staged ones that are marked. `check` never shows a staged one."""
    index = indexed(record)
    for _, run in index.runs.values():
        for read in run["reads"]:
            entry, collection = read["entry"], index.collections[read["collection"]]
            if entry.get("provisional"):
                holds = not read["byCheck"] and any(
                    may_write(action, entry) for call in index.calls_of[name_of(entry["transaction"])]
                    for each in call["runs"] for action in each["actions"].get(collection.name, []))
            else:
                holds = index.committed_at(read) is not None
            yield expect(holds, "a function was shown what nobody wrote", run, read)


@promise
def transact_reads_held(record):
    """A run lands only on reads that committed, and that were still the latest where its writes landed."""
    index = indexed(record)
    for name, run in index.landed.items():
        landed_at = {collection.name: revision_of(change) for collection, change in index.changes_of[name]}
        for read in run["reads"]:
            collection, seen = index.collections[read["collection"]], index.committed_at(read)
            holds = seen is not None and (collection.name not in landed_at or seen == revision_of(
                collection.entry(read["entry"]["key"], landed_at[collection.name] - 1)))
            yield expect(holds, f"{name} landed on a read that was wrong", run, read)


@promise
def transact_refusals(record):
    """Giving up, throwing and being sold out all rest on reads that committed, and were not already out of date."""
    index = indexed(record)
    for run, _ in index.refusals():
        yield expect(run["ending"] != "submit" and read_truly(index, run), "a refusal rests on a wrong read", run)
    for call in index.calls:
        said = call.get("returned", {})
        if said.get("outcome") == "LOST" and said.get("reason") == "OUT_OF_BOUNDS":
            # The loss may be a replay of another delivery's.
            runs = [run for each in index.calls_of[call["transact"]] for run in each["runs"]]
            yield expect(any(read_truly(index, run) and was_sold_out(index, run, call["end"]) for run in runs),
                         f"{said['id']} was not sold out", call)


def read_truly(index, run):
    return all(index.committed_at(read) is not None and not was_stale(index, run, read) for read in run["reads"])


def was_stale(index, run, read):
    """Whether someone had been told of a later write to the key before the run began."""
    collection = index.collections[read["collection"]]
    known = collection.entry(read["entry"]["key"], collection.at_least(run["start"]))
    return index.committed_at(read) < revision_of(known)


def was_sold_out(index, run, until):
    for name, actions in run["actions"].items():
        collection, part = index.collections[name], {"actions": actions}
        if any(collection.obstacles(part, at) for at in collection.turning_points(part, run["start"], until)):
            return True
    return False


@promise
def transact_serializable(record):
    """The runs that landed, gave up or threw have one serial order, which agrees with real time."""
    index = indexed(record)
    before, changes, views, lives = defaultdict(list), defaultdict(list), defaultdict(list), []

    def note_reads(run, where):
        for read in run["reads"]:
            if read["collection"] in where and (seen := index.committed_at(read)) is not None:
                views[read["collection"], read["entry"]["key"]].append((seen, seen, run["id"]))

    for name, run in index.landed.items():
        lives.append((run, index.first_told(name, lambda said: said.get("outcome") in LANDED)))
        for collection, change in index.changes_of[name]:
            revision = revision_of(change)
            checked = {read["entry"]["key"] for read in run["reads"] if read["collection"] == collection.name}
            added = {action["add"]["key"] for action in run["actions"].get(collection.name, []) if "add" in action}
            for key in checked | {write["key"] for write in change["writes"]} - {f"run/{name}"}:
                if any(write["key"] == key for write in change["writes"]):
                    changes[collection.name, key].append((revision, run["id"]))
                if key in checked or key not in added:  # Adds without a check commute.
                    views[collection.name, key].append((revision - 1, revision, run["id"]))
        note_reads(run, {part["collection"] for part in index.fates.get(name, {}).get("decided_by", {}).get("parts", [])
                         if part["state"] == "LANDED" and not revision_of(part)})
    for run, known in index.refusals():
        lives.append((run, known))
        note_reads(run, index.collections)
    for place, viewers in views.items():
        order_around(before, place, sorted(changes[place]), viewers)
    order_around(before, ("real time",), sorted((known, run["id"]) for run, known in lives),
                 [(run["start"], math.inf, run["id"]) for run, _ in lives])

    cycle = [step for step in find_cycle(before) if isinstance(step, str)]
    yield from (None for _ in lives[1:])
    if lives:
        yield expect(not cycle, f"each of {cycle[:10]} must come before the next, and the last before the first",
                     *(index.runs[id][0] for id in cycle[:10]))
