"""The promises about partial outcomes."""

from collections import Counter, defaultdict

from judging.promise import expect, promise
from judging.record import DEFAULT_HOLD_SECONDS, end_of, hold_of, name_of, outcomes_in
from judging.serial import Rivals

# Faults that leave every group a majority that can talk.
MERE_CRASHES = ("kill", "restart", "lose_disks", "join_and_drain", "replace", "replace_automatically", "revoke_token")


@promise
def partials_need_a_rival(record):
    """A part that did not land was still valid when its hold ended, and a rival then made it invalid or overtook it. Or
    it was cancelled because that happened to another part."""
    rivals = Rivals(record)
    for tx in record.ended("PARTIAL"):
        hold_ended = tx.sent + hold_of(tx) * 0.999
        failed = [(sent, said) for sent, said in tx.parts()
                  if said["state"] == "NOT_LANDED" and said.get("reason") != "NO_ACTIONS"]
        yield expect(failed and hold_ended <= tx.known, f"{tx.id} was partial within its hold", tx.finals[0][0])
        taken = [was_taken(record, rivals, tx, sent, said, hold_ended) for sent, said in failed]
        for (sent, said), by_rival in zip(failed, taken):
            # A successor that finds one part dropped cancels the rest, which a COMMIT of its predecessor can overtake
            # in some collections and not in others. A part that was cancelled has no reason of its own.
            cancelled = "reason" not in said and any(taken) and met_a_fault(record, tx)
            yield expect(by_rival or cancelled, f"no rival took the keys of {tx.id} after its hold", sent, tx.finals[0][0])


def met_a_fault(record, tx):
    """Whether its coordinator can have been replaced. Nobody notes when a fault from outside is over."""
    return record.about.get("outside_faults") or any(
        fault["start"] < tx.known and tx.sent < fault["end"] for fault in record.notes("fault"))


def was_taken(record, rivals, tx, sent, said, hold_ended):
    collection = record.collections[sent["collection"]]
    valid = [not collection.obstacles(sent, revision) for revision in collection.turning_points(sent, hold_ended, tx.known)]
    return True in valid and False in valid[valid.index(True):] or rivals.overtook(tx, sent, said)


@promise
def no_partial_by_default(record):
    """At the default hold, neither contention nor a crash of one or two nodes makes a partial."""
    for tx in undisturbed(record):
        yield expect(tx.kind == "COMMITTED", f"{tx.id} is partial with no outage", tx.content, tx.finals[0][0])


def undisturbed(record):
    """What landed at the default hold, and met no outage. Nobody notes when one from outside is over."""
    outages = [fault for fault in record.notes("fault") if fault["fault"] not in MERE_CRASHES]
    for tx in [] if record.about.get("outside_faults") else record.ended("COMMITTED", "PARTIAL"):
        if hold_of(tx) >= DEFAULT_HOLD_SECONDS and not any(
                fault["start"] < min(tx.known, tx.sent + 60) and tx.sent < fault["end"] for fault in outages):
            yield tx


@promise
def partials_listed(record):
    """Each partial gives back the actions that did not land, is in the feed once, and is listed until closed."""
    def final_ids(call):
        return Counter(outcome["id"] for line in record.answered(call) if line.get("final")
                       for outcome in outcomes_in(line))

    listed, fed = final_ids("partials"), final_ids("feed")
    for tx in record.ended("PARTIAL"):
        closed = any("closure" in outcome for _, outcome in tx.finals)
        yield expect(fed[tx.id] == 1 and listed[tx.id] == (not closed),
                     f"{tx.id} (closed: {closed}) is fed {fed[tx.id]} times and listed {listed[tx.id]} times")
        for sent, said in tx.parts():
            due = sent.get("actions", []) if said["state"] == "NOT_LANDED" else []
            yield expect(said.get("actions", []) == due, f"{tx.id} gives back the wrong actions", sent, said)


@promise
def closed_once(record):
    """A partial is closed by one acknowledgement or by the one repair that landed, and that never changes."""
    repairs, notes, repaired = defaultdict(list), defaultdict(list), {}
    for tx in record.ended("COMMITTED", "PARTIAL"):
        repairs[name_of(tx.id)].append({"repair": tx.id})
        repaired[tx.id] = tx.known
    for line in record.calls["acknowledge"]:
        notes[line["request"]["id"]].append({"acknowledged": line["request"]["note"]})
        if line["status"] == 200:
            yield expect("closure" in line["answer"], "an acknowledgement closed nothing", line)
    for tx in record.ended("PARTIAL"):
        landed = repairs[tx.outcome["repairName"]]
        first = next((shown for shown in tx.finals if "closure" in shown[1]), None)
        if not first:
            yield expect(not landed, f"{tx.id} was repaired, and is still open", landed)
            continue
        closure = first[1]["closure"]
        yield expect(landed == [closure] or not landed and closure in notes[tx.id],
                     f"{tx.id} is closed by {closure}, and its repairs that landed are {landed}", first[0])
        known = min(end_of(first[0]), repaired.get(closure.get("repair"), float("inf")))
        for line, outcome in tx.finals:
            if "closure" in outcome or line.get("start", 0) > known:
                yield expect(outcome.get("closure") == closure, f"the closure of {tx.id} changed", first[0], line)
