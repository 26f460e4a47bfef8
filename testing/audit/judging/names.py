"""The promises about a name as a whole: its fate, its decline, and whose call it was."""

from collections import defaultdict

from judging.promise import expect, promise
from judging.record import FINAL, fate_in, name_of, outcomes_in

DECIDED = ("COMMITTED", "PARTIAL", "DECLINED")


def calls_by_name(record):
    names = defaultdict(list)
    for call in ("submit", "lookup", "resolve", "decline"):
        for line in record.calls[call]:
            names[name_of(line["request"].get("id") or line["request"]["name"])].append(line)
    return names


def state_of(outcome):
    return "DECLINED" if outcome.get("reason") == "DECLINED" else outcome["outcome"]


def shown(lines, *states):
    return [(line, outcome) for line in lines for outcome in outcomes_in(line) if state_of(outcome) in states]


def makers(lines, outcome, by):
    """The calls that may have brought an outcome about by that time."""
    if "declined" in outcome:
        return [line for line in lines if line["start"] < by and line["request"].get("why") == outcome["declined"]]
    return [line for line in lines
            if line["start"] < by and line["call"] == "submit" and line["request"]["id"] == outcome["id"]]


@promise
def name_fate(record):
    """Once a name has landed or was declined, every answer about any ID of it says so, and none advises a retry. A fate
    lists the attempts that had lost before, as they ended."""
    for name, lines in calls_by_name(record).items():
        first, decided = min(shown(lines, *DECIDED), key=lambda each: each[0]["end"], default=(None, None))
        attempts = [record.transactions[id] for id in {line["request"].get("id") for line in lines}
                    if id in record.transactions]
        for line in lines:
            fate, own = fate_in(line), line["answer"].get("first", line["answer"])
            if fate.get("state") == "WITHHELD":
                yield expect("token" in line and not own.get("retryable"), f"{name} was wrongly withheld", line)
                continue
            if first and first["end"] < line["start"] and (fate or own.get("outcome") == "LOST" or line["status"] == 404):
                yield expect(fate.get("state") == state_of(decided) and not own.get("retryable")
                             and ("declined" in decided or fate["attempt"] == decided["id"]),
                             f"{name} had been decided, but this does not say so", first, line)
            if fate:
                yield from true_attempts(record, lines, attempts, line, fate)


def true_attempts(record, lines, attempts, line, fate):
    listed = {each["id"]: each for each in fate.get("attempts", [])}
    for tx in (tx for tx in attempts if tx.id in listed and tx.kind):
        fields = ("time",) if listed[tx.id]["outcome"] == "PENDING" else ("time", "outcome", "reason")
        yield expect(all(listed[tx.id].get(field) == tx.outcome.get(field) for field in fields),
                     f"{tx.id} is listed as it did not end", line, tx.outcome)
    # Attempts that lose after the name is decided need not be listed.
    deciding = [other["start"] for other in lines if fate["state"] in DECIDED and (
        other["call"] == "decline" or other["request"]["id"] == fate["attempt"])]
    missing = [tx.id for tx in attempts if tx.known < min([line["start"], *deciding]) and tx.id not in listed]
    yield expect(len(missing) <= fate.get("unlisted", 0), f"{missing} are left out of the attempts", line)


@promise
def declined_for_good(record):
    """A name that was declined never lands, and keeps one reason, which someone gave."""
    landed = {name_of(change["transaction"]) for collection in record.collections.values()
              for change in collection.changes.values()}
    for name, lines in calls_by_name(record).items():
        declined = shown(lines, "DECLINED")
        for line, outcome in declined:
            same = all(outcome.get(field) == declined[0][1].get(field) for field in ("declined", "time"))
            yield expect(same and makers(lines, outcome, line["end"]), f"{name} has a reason that is not its own",
                         declined[0][0], line)
            yield expect(name not in landed and not shown(lines, "COMMITTED", "PARTIAL"), f"{name} landed", line)
        for line in (line for line in lines if line["call"] == "decline" and line["status"] == 200):
            yield expect(state_of(line["answer"]) != "LOST", f"a decline left {name} open", line)


def caller(line):
    """A submit or a decline that gives no number is a call of its own."""
    return line["request"].get("callId") or (line["call"] in ("submit", "decline") and ("line", id(line)))


def differ(line, other):
    mine, theirs = line["request"].get("fingerprint"), other["request"].get("fingerprint")
    return bool(mine and theirs and mine != theirs)


@promise
def replays_marked(record):
    """An outcome is a replay to every call but the one that made it, and an error to another fingerprint."""
    for name, lines in calls_by_name(record).items():
        owners = defaultdict(set)
        for line, outcome in shown(lines, *FINAL, "DECLINED"):
            if not outcome.get("parts") and "declined" not in outcome:
                continue  # It was resolved, or an orphan reported it, so it belongs to no call.
            replay, possible = outcome.get("replay", False), makers(lines, outcome, line["end"])
            yield expect(any((caller(maker) != caller(line)) == replay for maker in possible) if caller(line)
                         else not replay, f"{outcome['id']} is {'' if replay else 'not '}called a replay", line)
            if caller(line) and not replay:
                owners["declined" in outcome or outcome["id"]].add(caller(line))
            if line["status"] == 200 and state_of(outcome) in DECIDED and possible:
                yield expect(not all(differ(line, maker) for maker in possible), f"{name} served another request", line)
        for calls in owners.values():
            yield expect(len(calls) == 1, f"two calls were each told that they made an outcome of {name}", *lines)
        for line in (line for line in lines if line["answer"].get("otherRequest")):
            yield expect(any(differ(line, other) and other["start"] < line["end"] for other in lines),
                         f"{name} had no other fingerprint", line)
