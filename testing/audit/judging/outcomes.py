"""The promises about transactions and their outcomes."""

from collections import Counter, defaultdict
from typing import Any

from judging.promise import expect, promise
from judging.record import NO_REVISION, Record, Transaction, content_of, end_of, is_withheld, name_of, revision_of, value_of
from judging.serial import Rivals

RETRYABLE = {"STALE", "EXISTS", "BUSY", "OVERTAKEN", "TIMED_OUT", "INTERRUPTED", "RESOLVED"}
ABOUT_DATA = {"STALE", "EXISTS", "OUT_OF_BOUNDS", "NOT_AN_INTEGER", "OVERFLOW"}


def lasting(outcome):
    return {field: value for field, value in outcome.items()
            if field not in ("closure", "message", "retryable", "replay", "fate", "locked")}


def landings(record):
    """ID -> the (collection, revision) pairs at which the commit orders hold it."""
    found = defaultdict(list)
    for collection in record.collections.values():
        for revision, change in collection.changes.items():
            found[change["transaction"]].append((collection.name, revision))
    return found


@promise
def one_outcome(record):
    """Every call that shows an ID's final outcome shows the same one, with the same time."""
    for tx in record.ended():
        for line, outcome in tx.finals:
            due = without_revisions(tx.outcome) if outcome.get("withoutRevisions") else tx.outcome
            if is_withheld(outcome):
                due = {field: value for field, value in due.items() if field != "otherAttempt"}
            yield expect("time" in outcome and lasting(outcome) == lasting(due), f"{tx.id} has two outcomes",
                         tx.finals[0][0], line)


def without_revisions(outcome):
    parts = [{field: part[field] for field in part if field != "revision"} for part in outcome.get("parts", [])]
    return {**outcome, "parts": parts, "withoutRevisions": True}


@promise
def outcome_kept(record):
    """An ID whose outcome was reported is never unknown again, whatever crashed."""
    for tx in record.ended():
        for line in tx.questions:
            if line["start"] > tx.known and line["status"]:
                yield expect(line["status"] != 404, f"{tx.id} was forgotten", tx.finals[0][0], line)


@promise
def true_outcomes(record):
    """Committed is in every collection, lost in none, and partial in exactly those named, at those revisions."""
    stored = landings(record)
    for tx in record.ended():
        parts = tx.parts()
        claimed = [(said["collection"], revision_of(said)) for sent, said in parts
                   if said["state"] == "LANDED" and sent.get("actions")]
        states = {said["state"] for _, said in parts}
        fits = {"COMMITTED": states == {"LANDED"}, "LOST": states <= {"NOT_LANDED"},
                "PARTIAL": states == {"LANDED", "NOT_LANDED"} and claimed}[tx.kind]
        fits = fits and all(sent.get("actions") or not revision_of(said) for sent, said in parts)
        in_order = not parts or ([part["collection"] for part in tx.content["parts"]]
                                 == [part["collection"] for part in tx.outcome["parts"]])
        yield expect(fits and in_order and sorted(claimed) == sorted(stored.get(tx.id, [])),
                     f"{tx.id} is reported {tx.kind}, and stored at {stored.get(tx.id)}", tx.content, tx.outcome)
    for id, places in stored.items():
        yield expect(id in record.transactions, f"nobody sent {id}, which is at {places}")


@promise
def true_pendings(record):
    """What a pending answer says has landed, or has not, stays so."""
    for tx in record.ended():
        final = {part["collection"]: part for part in tx.outcome.get("parts", [])}
        for line, outcome in tx.shown:
            for part in outcome.get("parts", []) if outcome["outcome"] == "PENDING" else []:
                about_other_content = line.get("call") == "submit" and line["status"] == 200 \
                    and outcome is line["answer"] and content_of(line) != tx.content
                end = {} if about_other_content else final.get(part["collection"], {})
                if part["state"] == "LANDED":
                    holds = revision_of(part) == revision_of(end) and (
                        end.get("state") == "LANDED" or end and not revision_of(part))
                else:
                    holds = part["state"] != "NOT_LANDED" or end.get("state") != "LANDED"
                yield expect(holds, f"{tx.id} went back on {part}", line, tx.outcome)


@promise
def applied_once(record):
    """A collection holds a transaction at most once, and that change is exactly its part's actions."""
    for collection in record.collections.values():
        times = Counter(change["transaction"] for change in collection.changes.values())
        for revision, change in collection.changes.items():
            tx = record.transactions.get(change["transaction"])
            actions = [action for part in (tx.content["parts"] if tx and tx.content else [])
                       if part["collection"] == collection.name for action in part.get("actions", [])]
            due = {write["key"]: write for write in (effect(action, collection, revision - 1) for action in actions)}
            writes = change.get("writes", [])
            yield expect(times[change["transaction"]] == 1 and len(writes) == len(due) > 0
                         and due == {write["key"]: write for write in writes},
                         f"{collection.name} applied {change['transaction']} twice, or wrongly", change, due)


def effect(action, collection, revision):
    if "put" in action:
        return action["put"]
    if "delete" in action:
        return {**action["delete"], "deleted": True}
    key = action["add"]["key"]
    before = int(value_of(collection.entry(key, revision)).get("int", 0))
    return {"key": key, "int": str(before + int(action["add"]["delta"]))}


@promise
def one_attempt(record):
    """Of the attempts of one name, at most one lands."""
    attempts = defaultdict(list)
    for tx in record.transactions.values():
        attempts[name_of(tx.id)].append(tx)
    for name, rivals in attempts.items():
        if len(rivals) > 1:
            landed = [tx.outcome for tx in rivals if tx.kind in ("COMMITTED", "PARTIAL")]
            yield expect(len(landed) <= 1, f"{name} landed more than once", *landed)


@promise
def id_reuse(record):
    """An ID belongs to one content. A resend gets its outcome, and other content an error that carries it."""
    for tx in record.transactions.values():
        for line in tx.accepted:
            yield expect(content_of(line) == tx.content, f"{tx.id} was accepted with two contents", tx.accepted[0], line)
        for line in (line for line in tx.submits if line["status"] == 409):
            rival = any(content_of(other) != content_of(line) and other["start"] < line["end"] for other in tx.submits)
            yield expect(rival and (not tx.accepted or content_of(line) != tx.content)
                         and line["answer"].get("first", {}).get("id") == tx.id, f"{tx.id} was wrongly refused", line)


@promise
def checks_held(record):
    """A part lands only while its checks and bounds hold, and only if every other part's held at some time too."""
    for tx in record.ended("COMMITTED", "PARTIAL"):
        for sent, said in tx.parts():
            collection = record.collections[sent["collection"]]
            when = [revision_of(said) - 1] if revision_of(said) else collection.turning_points(sent, tx.sent, tx.known)
            yield expect(any(not collection.obstacles(sent, revision) for revision in when),
                         f"{tx.id} was not valid in {collection.name} at {when}", sent, tx.outcome)


@promise
def true_reasons(record):
    """A loss's reason was true while it was open, so busy is never called sold out. It says if a retry can help."""
    rivals = Rivals(record)
    for tx in record.ended("LOST", "PARTIAL"):
        for sent, said in tx.parts():
            if said.get("reason") == "STALE" and checks_provisionally(sent, said.get("key")):
                continue  # Only the leader that gave the stand-in accepts it, and only while it remembers it.
            if said.get("reason") in ABOUT_DATA:
                collection = record.collections[sent["collection"]]
                when = collection.turning_points(sent, tx.sent, tx.known)
                yield expect(any(reason == said["reason"] and said.get("key", key) == key
                                 for revision in when for reason, key in collection.obstacles(sent, revision)),
                             f"{tx.id} was never {said['reason']} at {when}", sent, tx.finals[0][0])
            elif said.get("reason") == "OVERTAKEN":
                yield expect(rivals.overtook(tx, sent, said), f"no rival overtook {tx.id}", sent, tx.finals[0][0])
        if tx.kind == "LOST":
            reason = tx.outcome.get("reason")
            yield expect(has_cause(record, tx, reason), f"{tx.id} had no cause to be lost as {reason}", tx.finals[0][0])
            if reason in ABOUT_DATA - RETRYABLE:
                yield expect(all(checks_passed(record, tx, sent) for sent, _ in tx.parts()),
                             f"{tx.id} was lost for good, on a check that never held", tx.finals[0][0])
            for line, loss in tx.finals:
                is_curable = latest_reason(loss) in RETRYABLE | {"OTHER_ATTEMPT"}
                if loss.get("retryable") and not is_curable:
                    is_curable = is_superseded_out_of_sight(record, loss, line)
                helps = is_curable and loss.get("fate", {}).get("state") == "LOST"
                yield expect(loss.get("retryable", False) == helps, f"{tx.id} got wrong advice about a retry", line)


def checks_passed(record, tx, part):
    """Whatever became of its adds. Their amounts may have come from what it checks."""
    collection, checks = record.collections[part["collection"]], {**part, "actions": []}
    return any(not collection.obstacles(checks, at) for at in collection.turning_points(checks, tx.sent, tx.known))


def checks_provisionally(part, key):
    return any(check["key"] == key and revision_of(check) > NO_REVISION for check in part.get("checks", []))


def latest_reason(loss):
    """That of the highest attempt that ran. A repair goes by its own, unless that attempt found the partial closed."""
    ran = [attempt.get("reason") for attempt in loss.get("fate", {}).get("attempts", [])
           if attempt.get("reason") not in ("RESOLVED", "OTHER_ATTEMPT")]
    return ran[-1] if ran and ("~repair" not in loss["id"] or ran[-1] == "PARTIAL_CLOSED") else loss.get("reason")


def is_superseded_out_of_sight(record: Record, loss: dict[str, Any], line: dict[str, Any]) -> bool:
    """A token is not shown an attempt in collections that it may not read, though that may be the highest that ran."""
    fate = loss.get("fate", {})
    if not fate.get("unlisted") or "~repair" in loss["id"]:
        return False
    shown = max((attempt_of(attempt["id"]) for attempt in fate.get("attempts", [])
                 if attempt.get("reason") not in ("RESOLVED", "OTHER_ATTEMPT")), default=0)
    return any(name_of(other.id) == fate["name"] and attempt_of(other.id) > shown and other.sent < end_of(line)
               and other.outcome.get("reason") in RETRYABLE - {"RESOLVED", "OTHER_ATTEMPT"}
               for other in record.ended("LOST"))


def attempt_of(id: str) -> int:
    return int(id.partition("~")[2] or 1)


def is_later_failed_add(other: Transaction, tx: Transaction) -> bool:
    return ("~repair" not in tx.id and other.outcome.get("reason") in ABOUT_DATA - RETRYABLE
            and attempt_of(other.id) > attempt_of(tx.id))


def has_cause(record, tx, reason):
    if reason in ABOUT_DATA or reason == "OVERTAKEN":
        return any(part.get("reason") == reason for part in tx.outcome.get("parts", []))
    if reason == "RESOLVED":
        return any(line["call"] == "resolve" and line["start"] < tx.known for line in tx.questions)
    if reason == "OTHER_ATTEMPT":
        other = record.transactions.get(tx.outcome.get("otherAttempt"))
        return (other and other is not tx and name_of(other.id) == name_of(tx.id) and other.sent < tx.known
                and (not (other.kind == "LOST" and other.known < tx.sent) or is_later_failed_add(other, tx)))
    if reason == "PARTIAL_CLOSED":
        return any(line["start"] < tx.known and f"{name_of(line['request']['id'])}~repair" == name_of(tx.id)
                   for line in record.calls["acknowledge"])
    return reason in RETRYABLE or reason == "DECLINED"  # The promise declined-for-good asks who declined it.
