"""One lie for each promise. Each is told in a copy of a real record, and that promise's check must catch it."""

from judging.atomic import KnownWrites, atomic_transactions
from judging.partials import undisturbed
from judging.record import end_of, fate_in, hold_of, is_up_to_date_read, name_of, revision_of
from judging.recovery import calls_without_majority, is_new_work
from judging.retention import closing_times, expired_at, is_pruned
from judging.transacts import indexed

LIES = {}


def lie(tell):
    LIES[tell.__name__.replace("_", "-")] = tell
    return tell


def rewrite(tx, **fields):
    """Lies consistently, in every answer about this ID."""
    for _, outcome in tx.finals:
        outcome.update(fields)


def last_lookup(record, kind):
    return next(line for tx in record.ended(kind) for line in tx.questions
                if line.get("final") and line["status"] == 200 and line["start"] > tx.known)


def final_changes(record):
    return (change for collection in record.collections.values() for change in collection.changes.values())


def nonempty_reads(record):
    return (line for line in record.calls["read"] if is_up_to_date_read(line) and revision_of(line["answer"]))


@lie
def one_outcome(record):
    """A loss is later called committed."""
    last_lookup(record, "LOST")["answer"]["outcome"] = "COMMITTED"


@lie
def outcome_kept(record):
    """A committed ID becomes unknown."""
    last_lookup(record, "COMMITTED").update(status=404, answer={"code": 5, "message": "unknown"})


@lie
def true_outcomes(record):
    """A partial is always called lost."""
    tx = record.ended("PARTIAL")[0]
    rewrite(tx, outcome="LOST", parts=[{**part, "state": "NOT_LANDED", "revision": "0"} for _, part in tx.parts()])


@lie
def atomic_whole(record):
    """An atomic commit is called partial."""
    rewrite(atomic_transactions(record, "COMMITTED")[0], outcome="PARTIAL")


@lie
def atomic_seen(record):
    """A read is answered from just before an atomic commit that had been reported."""
    known = KnownWrites(record)
    line = next(line for line in nonempty_reads(record) if known.floor_of_read(line))
    line["answer"]["revision"] = str(known.floor_of_read(line) - 1)


@lie
def true_pendings(record):
    """A part of a lost transaction had been shown as landed."""
    outcome = next(outcome for tx in record.ended("LOST") for _, outcome in tx.shown
                   if outcome["outcome"] == "PENDING" and outcome.get("parts"))
    outcome["parts"][0].update(state="LANDED", revision="1")


@lie
def applied_once(record):
    """An add counts double."""
    write = next(write for change in final_changes(record) for write in change["writes"] if write["key"] == "owed")
    write["int"] = str(2 * int(write["int"]))


@lie
def one_attempt(record):
    """A second attempt commits too."""
    landed = {name_of(tx.id) for tx in record.ended("COMMITTED")}
    rewrite(next(tx for tx in record.ended("LOST") if name_of(tx.id) in landed), outcome="COMMITTED")


@lie
def id_reuse(record):
    """Other content is given the first one's outcome as its own."""
    line = next(line for tx in record.ended("COMMITTED") for line in tx.submits
                if line["answer"].get("first", {}).get("outcome") == "COMMITTED")
    line.update(status=200, answer=line["answer"]["first"])


@lie
def name_fate(record):
    """A lookup of a lost attempt hides that another has committed."""
    answer = next(line["answer"] for line in record.calls["lookup"] if line.get("final")
                  and line["answer"].get("outcome") == "LOST" and fate_in(line)["state"] == "COMMITTED"
                  and record.transactions[fate_in(line)["attempt"]].known < line["start"])
    answer["fate"] = {"name": answer["fate"]["name"], "state": "LOST", "attempts": answer["fate"]["attempts"]}


@lie
def declined_for_good(record):
    """A declined name commits when its request is delivered again."""
    line = next(line for line in record.calls["submit"] if line["answer"].get("reason") == "DECLINED")
    next(final_changes(record))["transaction"] = line["request"]["id"]


@lie
def replays_marked(record):
    """A second delivery is told that it made the commit."""
    del next(line["answer"] for tx in record.ended("COMMITTED") for line in tx.accepted if line["answer"].get("replay")
             and any(not other["answer"].get("replay") for other in tx.accepted))["replay"]


@lie
def checks_held(record):
    """A write lands over a revision that its client had not read."""
    tx = next(tx for tx in record.ended("COMMITTED") if tx.content["parts"][0].get("checks"))
    check = tx.content["parts"][0]["checks"][0]
    check["revision"] = str(revision_of(check) + 1)


@lie
def serializable(record):
    """Two transactions that wrote the same keys in two collections land in one of them the other way round."""
    first_to_write = {}
    for tx in record.ended("COMMITTED"):
        written = sorted((sent["collection"], sent["actions"][0]["put"]["key"]) for sent, _ in tx.parts()
                         if "put" in sent.get("actions", [{}])[0])
        rival = first_to_write.setdefault(tuple(written), tx)
        if len(written) > 1 and rival is not tx:
            ours, theirs = (next(said for _, said in each.parts() if said["collection"] == written[0][0])
                            for each in (tx, rival))
            ours["revision"], theirs["revision"] = theirs["revision"], ours["revision"]
            return
    raise StopIteration


@lie
def true_reasons(record):
    """A booking that met a rival is called sold out, in a lane that had room all along."""
    for tx in record.ended("LOST"):
        for sent, said in tx.parts() if tx.outcome["reason"] == "BUSY" else []:
            collection = record.collections[sent["collection"]]
            if "min" in sent.get("actions", [{}])[0].get("add", {}) and not any(
                    collection.obstacles(sent, at) for at in collection.turning_points(sent, tx.sent, tx.known)):
                said.update(reason="OUT_OF_BOUNDS", key=sent["actions"][0]["add"]["key"])
                return rewrite(tx, reason="OUT_OF_BOUNDS", retryable=False, parts=tx.outcome["parts"])
    raise StopIteration


@lie
def partials_need_a_rival(record):
    """A part that nothing could have made invalid does not land."""
    tx = next(tx for tx in record.ended("COMMITTED") if hold_of(tx) == 0
              and tx.content["parts"][-1].get("actions", [{}])[0].get("add", {}).get("key") == "owed")
    *landed, last = tx.outcome["parts"]
    rewrite(tx, outcome="PARTIAL", parts=[*landed, {"collection": last["collection"], "state": "NOT_LANDED"}])


@lie
def no_partial_by_default(record):
    """A transaction with the default hold is partial with no outage."""
    rewrite(next(undisturbed(record)), outcome="PARTIAL")


@lie
def partials_listed(record):
    """The feed leaves a partial out."""
    events = next(line["answer"]["events"] for line in record.answered("feed") if line.get("final")
                  and any(record.is_ours(event["partial"]) for event in line["answer"].get("events", [])))
    events.remove(next(event for event in events if record.is_ours(event["partial"])))


@lie
def closed_once(record):
    """The error for a reused ID shows a closed partial as open."""
    del next(outcome for tx in record.ended("PARTIAL") for line, outcome in tx.finals if line.get("status") == 409
             and any("closure" in shown and end_of(earlier) < line["start"] for earlier, shown in tx.finals))["closure"]


@lie
def right_reads(record):
    """A read shows a value that nobody committed."""
    entry = next(entry for line in nonempty_reads(record) for entry in line["answer"]["entries"] if "int" in entry)
    entry["int"] = str(int(entry["int"]) + 1)


@lie
def right_scans(record):
    """A page leaves out a key."""
    next(line for line in record.answered("scan") if len(line["answer"].get("entries", [])) > 2)["answer"][
        "entries"].pop(1)


@lie
def fresh_reads(record):
    """A read is true to an earlier moment: one revision before what had been reported."""
    line = list(nonempty_reads(record))[-1]
    collection = record.collections[line["request"]["collection"]]
    stale = collection.at_least(line["start"]) - 1
    line["answer"] = {"revision": str(stale), "entries": [collection.entry(k, stale) for k in line["request"]["keys"]]}


@lie
def one_order(record):
    """One replica has two commits the other way round."""
    first, second, *_ = next(line["answer"]["changes"] for line in record.answered("changes")
                             if line["request"].get("local") and len(line["answer"].get("changes", [])) > 1)
    for field in ("transaction", "writes"):
        first[field], second[field] = second[field], first[field]


@lie
def whole_streams(record):
    """A stream repeats a partial."""
    record.lines.append(next(line for line in record.notes("partial") if record.is_ours(line["partial"])))


@lie
def needs_a_majority(record):
    """A node that is cut off reports a commit."""
    line = next(line for window, line in calls_without_majority(record, "cut off")
                if is_new_work(record, window, line))
    line.update(status=200, answer={"id": line["request"]["id"], "outcome": "COMMITTED"})


@lie
def old_disks_do_not_count(record):
    """A majority that needs a forgetful node answers a read."""
    next(line for _, line in calls_without_majority(record, "forgetful")
         if line["call"] in ("read", "changes") and not {"turn", "local"} & set(line["request"])).update(status=200, answer={})


@lie
def goes_on(record):
    """A collection commits nothing."""
    record.notes("stood_still")[0]["stood_still"].append("orders")


@lie
def finishes(record):
    """A transaction stays pending."""
    last_lookup(record, "COMMITTED")["answer"]["outcome"] = "PENDING"


@lie
def five_voters_again(record):
    """A group still counts on a node that was said to be safe to remove."""
    note = record.notes("voters")[0]
    note["voters"]["directory/0"][0] = note["gone"]


@lie
def shown_only_to_readers(record):
    """The error for a reused ID carries an outcome that its token may not read."""
    line = next(line for line in record.calls["submit"] if line.get("token") == "clerk" and line["status"] == 403
                and any(part["collection"].endswith("-6")
                        for part in record.transactions[line["request"]["id"]].outcome.get("parts", [])))
    line.update(status=409, answer={"code": 6, "first": record.transactions[line["request"]["id"]].outcome})


@lie
def written_only_by_writers(record):
    """A token that may only read resolves an ID."""
    line = next(line for line in record.notes("forbidden") if (line["call"], line["token"]) == ("resolve", "viewer"))
    line.update(status=200, answer={"id": line["request"]["id"], "outcome": "LOST"})


@lie
def invalid_tokens_refused(record):
    """The revoked token works again, after the last fault."""
    line = [line for line in record.notes("token") if line["token"] == "revoked"][-1]
    end = record.notes("fault")[-1]["end"]
    line.update(status=200, answer={}, call="overview", start=end + 1, end=end + 2)


@lie
def stays_up(record):
    """A node exits."""
    record.notes("stopped_by_themselves")[0]["stopped_by_themselves"].append({"node": 0, "code": 70})


@lie
def stops_cleanly(record):
    """A node that was asked to stop, or had to, exits with 1."""
    next(stop for stop in record.notes("stopped") if stop["by"] != "SIGKILL")["code"] = 1


@lie
def answers_in_time(record):
    """The first call is answered only when the faults are over."""
    record.notes("timed")[0]["end"] = record.notes("pulse")[-1]["end"]


@lie
def streams_never_hang(record):
    """A stream says nothing from the first pulse to the last."""
    pulses = record.notes("pulse")
    record.notes("watched")[0].update(heard=[], start=pulses[0]["start"], end=pulses[-1]["end"], ending="closed")
    record.lines[:] = [line for line in record.lines if "stopped" not in line]


@lie
def honest_errors(record):
    """A created collection is not found."""
    next(nonempty_reads(record)).update(status=404, answer={"code": 5, "message": "no such collection"})


@lie
def expired_never_runs(record):
    """A committed transaction runs again, after its outcome is pruned."""
    next(entry for line in record.answered("scan") for entry in line["answer"].get("entries", [])
         if any(map(is_pruned, record.transactions[entry["transaction"]].submits)))["int"] = "2"


@lie
def expired_for_good(record):
    """An expired ID is later unknown, as if it were new."""
    next(line for tx in record.transactions.values() for line in tx.questions
         if line["start"] > expired_at(tx)).update(status=404, answer={"code": 5})


@lie
def kept_long_enough(record):
    """A partial that nobody has closed expires."""
    closed = closing_times(record)
    next(tx for tx in record.ended("PARTIAL") if name_of(tx.id) not in closed).questions[-1].update(
        status=400, answer={"code": 11})


@lie
def reader_behind_is_told(record):
    """A reader that is behind is given the first change that is kept."""
    line = next(filter(is_pruned, record.calls["changes"]))
    first = str(int(line["answer"]["prunedThrough"]) + 1)
    line.update(status=200, answer={"revision": first, "changes": [{"revision": first, "transaction": "?"}]})


@lie
def finishes_while_pruning(record):
    """A transaction stays pending."""
    last_lookup(record, "COMMITTED")["answer"]["outcome"] = "PENDING"


@lie
def tentative_reads(record):
    """A staged write is shown as if it had committed."""
    next(entry for collection in record.collections.values() for shown in collection.provisional.values()
         for entry in shown).pop("provisional")


@lie
def transact_outcomes(record):
    """The call whose run has landed is told that it is lost."""
    next(call["returned"] for call in record.notes("transact")
         if call.get("returned", {}).get("outcome") == "COMMITTED" and not call["returned"].get("replay")
         ).update(outcome="LOST", reason="BUSY")


@lie
def transact_lands_once(record):
    """One collection holds the writes of another run of the function."""
    _, change = next(stored[1] for stored in indexed(record).changes_of.values() if len(stored) > 1)
    next(write for write in change["writes"] if write["key"].startswith("run/"))["text"] += "1"


def staged_reads(runs):
    return (read for run in runs for read in run["reads"] if read["entry"].get("provisional"))


@lie
def transact_shown(record):
    """A function is shown a staged write as if it had committed."""
    next(staged_reads(run for _, run in indexed(record).runs.values()))["entry"].pop("provisional")


@lie
def transact_reads_held(record):
    """A run lands although the staged write that it read never committed."""
    next(staged_reads(indexed(record).landed.values()))["entry"]["transaction"] += "~99"


@lie
def transact_refusals(record):
    """A function gives up or throws on a staged write that never committed."""
    read = next(read for run, _ in indexed(record).refusals() for read in run["reads"] if revision_of(read["entry"]))
    read["entry"].update(provisional=True, transaction="nobody")


@lie
def transact_serializable(record):
    """A refusal saw one half of a transfer, and the key from before its other half."""
    index = indexed(record)
    run = next(run for run, _ in index.refusals() if len(run["reads"]) == 2)
    transfer = next(stored for name, stored in index.changes_of.items()
                    if len(stored) == 2 and index.landed[name]["reads"][1:])
    for read, (collection, change), back in zip(run["reads"], transfer, (0, 1)):
        key = next(write["key"] for write in change["writes"] if not write["key"].startswith("run/"))
        read.update(collection=collection.name, entry=collection.entry(key, revision_of(change) - back))
