"""The promises about what nodes do during faults and after them."""

from collections import defaultdict

from judging.promise import expect, promise
from judging.record import FINAL, is_up_to_date_read
from recording.census import at_rest


def calls_without_majority(record, why):
    for window in record.notes("no_majority"):
        for line in record.lines if window["why"] == why else []:
            if (line.get("node") in window["no_majority"] and window["start"] < line["start"]
                    and line["end"] < window["end"]):
                yield window, line


def is_new_work(record, window, line):
    """A submit whose ID no node with a majority can have heard of."""
    if line["call"] != "submit" or line.get("invalid") or line.get("forbidden"):
        return False
    tx = record.transactions[line["request"]["id"]]
    return all(other["start"] > window["start"] and other["node"] in window["no_majority"]
               for other in tx.submits + tx.questions if other["start"] < line["end"])


def keeps_silent(record, why):
    for window, line in calls_without_majority(record, why):
        if line["call"] in ("read", "scan", "changes"):
            yield expect(not is_up_to_date_read(line), "a read was answered without a majority", window, line)
        elif is_new_work(record, window, line):
            yield expect(line["answer"].get("outcome") not in FINAL,
                         "a new transaction got an outcome without a majority", window, line)


@promise
def needs_a_majority(record):
    """A node that can reach no majority answers no read, and reports no outcome for new work."""
    return keeps_silent(record, "cut off")


@promise
def old_disks_do_not_count(record):
    """Nor does a majority that rests on an old or empty disk: such a node catches up before it votes or answers."""
    return keeps_silent(record, "forgetful")


@promise
def goes_on(record):
    """With three sound members every collection goes on committing, whatever ails the other two."""
    for note in record.notes("stood_still"):
        yield expect(not note["stood_still"], f"collections stood still, with {note['despite']}", note)


def asked_with_cause(record):
    """The one help that a cluster gets is `resume`, which it may need only once three nodes are rebooted or spoiled."""
    for note in record.notes("asks_for_an_order"):
        yield expect(len(note["doubted"]) >= 3, "a cluster with an intact majority asked for an order", note)


@promise
def finishes(record):
    """When the faults end, with no operator's or client's help, all serve, nothing is open and replicas are level."""
    rests = record.notes("rested")
    yield expect(rests and all(map(at_rest, rests[0]["statuses"])), "the cluster did not come to rest", *rests)
    for note in record.notes("not_level"):
        yield expect(not note["not_level"], "replicas were not level in time", note)
    for fault in record.notes("fault"):
        yield expect(fault.get("recovered", True), "the cluster did not recover", fault)
    yield from asked_with_cause(record)
    for tx in record.transactions.values():
        asked = [line for line in tx.questions if line.get("final")]
        seen_staged = any(part["state"] == "STAGED" for _, shown in tx.shown for part in shown.get("parts", []))
        yield expect(any(line["answer"].get("outcome") in FINAL for line in asked)
                     and not (seen_staged and any(line["status"] == 404 for line in asked)),
                     f"{tx.id} did not finish by itself", *asked[-3:])
    replicas = defaultdict(lambda: defaultdict(int))
    for line in record.answered("changes"):
        if line.get("final") and line["request"].get("local"):
            replicas[line["request"]["collection"]][line["node"]] += len(line["answer"].get("changes", []))
    scanned = {line["request"]["collection"] for line in record.answered("scan")
               if line.get("final") and not line["answer"].get("nextPageToken")}
    for name, collection in record.collections.items():
        yield expect(list(replicas[name].values()) == [collection.revision] * 5 and name in scanned,
                     f"{name} is at {collection.revision}, and its replicas are at {dict(replicas[name])}")


@promise
def five_voters_again(record):
    """Draining and replacing finish under load, by command or by themselves, and no group then counts on that node."""
    for note in record.notes("command"):
        yield expect(note["code"] == 0, "an operator's command failed", note)
    for note in record.notes("voters"):
        for group, voters in note["voters"].items():
            yield expect(len(set(voters)) == 5 and note["gone"] not in voters,
                         f"{group} has the voters {voters} at {note['at']:.1f} s, when node {note['gone']} is gone")


@promise
def stays_up(record):
    """A node stops only when it is told to, and finds no damage that nobody did."""
    for note in record.notes("stopped_by_themselves"):
        yield expect(not note["stopped_by_themselves"], "a node stopped by itself, or found damage", note)


@promise
def stops_cleanly(record):
    """On SIGTERM a node exits with 0 within ten seconds. A failed write stops it with 70, and its last line says why."""
    for stop in record.notes("stopped"):
        if stop["by"] == "SIGTERM":
            yield expect(stop["code"] == 0 and stop["end"] - stop["start"] <= 10, "a node stopped badly on SIGTERM", stop)
        elif stop["by"] == "a full disk":
            yield expect(stop["code"] == 70 and "File too large" in stop["last_line"],
                         "a node did not stop for its disk, or did not say so", stop)


@promise
def honest_errors(record):
    """Errors have the documented codes and a message. Bad input is refused, and a created collection exists."""
    expected = {("lookup", 404, 5), ("submit", 409, 6), ("acknowledge", 409, 10)}
    for line in record.lines:
        if not line.get("status"):
            continue
        status, code = line["status"], line["answer"].get("code")
        if line.get("invalid"):
            fits = (status, code) == (400, 3)
        else:
            fits = status == 200 or (line["call"], status, code) in expected
        fits = fits or (status, code) in ((429, 8), (503, 14))
        fits = fits or "token" in line and (status, code) in ((401, 16), (403, 7))
        yield expect(fits and "unreadable" not in line["answer"] and (status == 200 or line["answer"].get("message")),
                     f"{line['call']} was answered {status}", line)
