"""Checks a record against every promise, and each check against a lie."""

import json
import multiprocessing
from collections import Counter

# Importing these registers their promises.
from judging import outcomes, names, partials, reads, recovery, retention, serial, times, tokens, transacts  # noqa: F401
from judging import atomic  # noqa: F401
from judging.doctor import LIES
from judging.promise import PROMISES
from judging.record import FINAL, Record, load, load_notes

MOST_SHOWN = 3
record = None


def examine(name):
    """Runs in a process of its own, whose copy of the record it may spoil."""
    findings = list(PROMISES[name](record))
    broken = [finding for finding in findings if finding]
    if broken or not findings:
        return len(findings), len(broken), broken[:MOST_SHOWN], None
    try:
        LIES[name](record)
    except (StopIteration, IndexError):
        return len(findings), 0, [], "nothing to doctor"
    return len(findings), 0, [], "rejected" if any(PROMISES[name](Record(record.lines))) else "ACCEPTED"


def judge(path, notes=()):
    """Prints the verdict, and says whether the audit passed."""
    global record
    lines = load(path)
    record = Record(lines + [note for file in notes for note in load_notes(file, lines)])
    ended = Counter(tx.kind for tx in record.ended())
    faults = Counter(note["fault"] for note in record.notes("fault"))
    if record.about.get("commit"):
        print(f"\nCommit {record.about['commit']}, seed {record.about['seed']}.", end="")
    print(f"\n{sum(map(len, record.calls.values())):,} calls, of which "
          f"{sum(not line['status'] for calls in record.calls.values() for line in calls):,} got no answer. "
          + ", ".join(f"{ended[kind]:,} {kind.lower()}" for kind in FINAL) + ".")
    if calls := record.notes("transact"):
        shown = [read["entry"] for call in calls for run in call["runs"] for read in run["reads"]]
        print(f"{len(calls):,} calls of transact, whose functions ran {sum(len(call['runs']) for call in calls):,} "
              f"times and were shown {sum('provisional' in entry for entry in shown):,} staged values.")
    print(f"{sum(faults.values())} faults, of {len(faults)} kinds." if faults else "Any faults came from outside.")

    about_retention = [name for name, check in PROMISES.items() if check.__module__ == retention.__name__]
    checked = (about_retention + retention.ALSO if record.about.get("retention")
               else [name for name in PROMISES if name not in about_retention])
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        results = dict(zip(checked, pool.map(examine, checked, chunksize=1)))
        pool.close()
        pool.join()
    problems = [f"The record holds no {kind.lower()} outcome." for kind in FINAL if not ended[kind]]
    print(f"\n{'Promise':26}{'Cases':>10}  {'Verdict':16}Doctored record")
    for name, (cases, broken, examples, doctored) in results.items():
        verdict = f"BROKEN {broken} times" if broken else "kept" if cases else "not exercised"
        print(f"{name:26}{cases:>10,}  {verdict:16}{doctored or ''}")
        for complaint, evidence in examples:
            problems.append("\n    ".join([f"{name}: {complaint}", *(json.dumps(item)[:2000] for item in evidence)]))
        if doctored == "ACCEPTED":
            problems.append(f"{name} accepted a doctored record: {LIES[name].__doc__}")
    print("", *problems, "The audit FAILED." if problems else "The audit passed.", sep="\n")
    return not problems
