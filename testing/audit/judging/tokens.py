"""The promises about tokens. A forbidden write that took effect all the same breaks the promises about outcomes."""

from judging.promise import expect, promise
from judging.record import fate_in, outcomes_in
from recording.tokens import INVALID, REVOKED, collections_of, may

# After these a node may lack the revocation, until it has heard from the directory.
NEW_OR_OLD_DISKS = ("lose_disks", "kill_while_catching_up", "forgetful_majority", "power_cut", "join_and_drain",
                    "drain_amid_faults", "replace", "replace_automatically")
NOT_NOW = (None, 429, 503)


def calls_with_grants(record):
    for line in record.notes("token"):
        if line["token"] not in INVALID and line["status"] not in NOT_NOW and (
                line["token"], line["status"]) != (REVOKED, 401):
            yield line, record.about["tokens"][line["token"]]


def collections_shown(line):
    answer = line["answer"]
    if line["call"] == "overview":
        return [collection["name"] for collection in answer.get("collections", [])] + [
            name for pending in answer.get("longPending", []) for name in pending["collections"]]
    if "collection" in line["request"] and line["status"] == 200:
        return [line["request"]["collection"]]
    return [name for outcome in outcomes_in(line) for name in collections_of(outcome)] + [
        name for attempt in fate_in(line).get("attempts", []) for name in attempt.get("collections", [])]


def overheard_outcome(record, id):
    """A token that reads every collection also hears of the partials of `transact`, which are recorded apart."""
    if id in record.transactions:
        return record.transactions[id].outcome
    return {note["decided_by"]["id"]: note["decided_by"]
            for note in record.notes("transact_fate") if note["state"] == "PARTIAL"}[id]


def overheard_sent(record, id):
    if id in record.transactions:
        return record.transactions[id].sent
    return min(call["start"] for call in record.notes("transact") if call["transact"] == id.partition("~")[0])


@promise
def shown_only_to_readers(record):
    """Data and outcomes reach only a token that may read all their collections. Another gets 403, never 404."""
    for line, token in calls_with_grants(record):
        yield expect(may(token, "read", *collections_shown(line)), f"{line['token']} was shown this", line)
        tx = record.transactions.get(line["request"]["id"]) if line["call"] == "lookup" else None
        if tx and tx.known < line["start"] and tx.outcome.get("parts"):
            due = 200 if may(token, "read", *collections_of(tx.outcome)) else 403
            yield expect(line["status"] == due, f"{line['token']} should have got {due}", line, tx.outcome)
        elif "collection" in line["request"] and not line.get("forbidden"):
            due = 200 if may(token, "read", line["request"]["collection"]) else 403
            yield expect(line["status"] == due, f"{line['token']} should have got {due}", line)
    for note in record.notes("overheard"):
        token = record.about["tokens"].get(note["by"], {"grants": []})
        for id in note["overheard"]:
            shown = [note["collection"]] if note["collection"] else collections_of(overheard_outcome(record, id))
            yield expect(may(token, "read", *shown), f"{id} was streamed to {note['by']}", note)


@promise
def written_only_by_writers(record):
    """Submitting, taking a turn, resolving, closing a partial and operating need their grants, which suffice."""
    for line, _ in calls_with_grants(record):
        if line.get("forbidden"):
            yield expect(line["status"] == 403, f"{line['token']} was not refused", line)
        elif line["call"] == "submit" and len(record.transactions[line["request"]["id"]].submits) == 1:
            yield expect(line["status"] == 200, f"{line['token']} was refused", line)


@promise
def invalid_tokens_refused(record):
    """A missing, forged or expired token gets 401. So does a revoked one at every node, also after a restart, and its
    streams end."""
    revocations = [note for note in record.notes("command") if "revoke" in note["command"] and note["code"] == 0]
    excused = [fault for fault in record.notes("fault") if fault["fault"] in NEW_OR_OLD_DISKS]

    def is_revoked(start, end):
        return any(note["end"] < start for note in revocations) and not any(
            fault["start"] < end and start < fault["end"] for fault in excused)

    for note in record.notes("overheard"):
        for id in note["overheard"] if note["by"] == REVOKED else []:
            yield expect(not is_revoked(overheard_sent(record, id), note["at"]),
                         f"{id} was streamed to the revoked token", note)
    for line in record.notes("token"):
        revoked = line["token"] == REVOKED and is_revoked(line["start"], line["end"])
        if (revoked or line["token"] in INVALID) and line["status"] not in NOT_NOW:
            yield expect(line["status"] == 401, f"the {line['token']} token was not refused", line)
