"""The promise that transactions are serializable, across collections."""

from bisect import bisect_right
from collections import defaultdict
from graphlib import CycleError, TopologicalSorter

from judging.promise import expect, promise
from judging.record import WHOLE, hold_of, revision_of, uses


@promise
def serializable(record):
    """No cycle of ww, wr, rw and real-time dependencies joins what landed. Adds without a check commute."""
    before = defaultdict(list)  # step -> the steps that must come before it
    writes, views = defaultdict(list), defaultdict(list)  # by (collection, key)
    landed = [tx for tx in record.ended("COMMITTED", "PARTIAL") if tx.content]
    for tx in landed:
        for sent, said in tx.parts():
            if said["state"] == "LANDED" or said.get("reason") == "NO_ACTIONS":
                collection, revision = record.collections[sent["collection"]], revision_of(said)
                for key, use in uses(sent).items():
                    if use != "check":
                        writes[collection.name, key].append((revision, tx.id))
                    seen = [revision - 1, revision] if revision else revisions_seen(tx, sent, key, collection)
                    if use != "add" and seen:
                        views[collection.name, key].append((seen[0], seen[-1], tx.id))
    for place, viewers in views.items():
        order_around(before, place, sorted(writes[place]), viewers)
    order_around(before, ("real time",), sorted((tx.known, tx.id) for tx in landed),
                 [(tx.sent - 1e-9, float("inf"), tx.id) for tx in landed])

    cycle = find_cycle(before)
    yield from (None for _ in landed[1:])
    if landed:
        ids = list(dict.fromkeys(step for step in cycle if isinstance(step, str)))
        yield expect(not cycle, f"each of {ids[:10]} must come before the next, and the last before the first",
                     *({"sent": record.transactions[id].content, "said": record.transactions[id].outcome}
                       for id in ids[:10]))


def revisions_seen(tx, part, key, collection):
    """What a part without actions can have seen of a key. "Absent" may have been true more than once in its life."""
    checked = part if key == WHOLE else next(check for check in part["checks"] if check["key"] == key)
    if key == WHOLE or revision_of(checked):
        return [collection.revision_meant(checked)]
    return [at for at in collection.turning_points(part, tx.sent, tx.known) if not collection.obstacles(part, at)]


def order_around(before, place, events, viewers):
    """Puts each viewer after the events up to its first position, and before those beyond its last.

    Two chains of steps stand for "all events up to this one" and "all from this one on", so edges are not quadratic.
    """
    positions = [position for position, _ in events]
    for index, (_, id) in enumerate(events):
        before[place, "up to", index].append(id)
        before[id].append((place, "from", index))
        if index:
            before[place, "up to", index].append((place, "up to", index - 1))
            before[place, "from", index].append((place, "from", index - 1))
    for first, last, id in viewers:
        earlier, later = bisect_right(positions, first) - 1, bisect_right(positions, last)
        if earlier >= 0:
            before[id].append((place, "up to", earlier))
        if later < len(events):
            before[place, "from", later].append(id)


def find_cycle(before):
    try:
        TopologicalSorter(before).prepare()
    except CycleError as error:
        return error.args[1]
    return []


class Rivals:
    """Who may have committed a part that uses each key."""

    def __init__(self, record):
        self.record, self.users = record, defaultdict(list)
        for tx in record.transactions.values():
            landed = {said["collection"]: revision_of(said) for said in tx.outcome.get("parts", [])}
            # A part without actions commits without a trace, even in a loss, and a loss may not show its content.
            for part in (part for line in tx.accepted[:1] or tx.submits for part in line["request"]["parts"]):
                revision = landed.get(part["collection"], 0)
                for key, use in uses(part).items() if revision or not part.get("actions") else []:
                    self.users[part["collection"], key].append((tx, use, revision))

    def overtook(self, victim, sent, said):
        """Whether the part is said to be overtaken, and a rival for that key can have committed after its hold.
        The rival of a partial must not have been lost."""
        collection, key = self.record.collections[sent["collection"]], said.get("key", WHOLE)
        own, since = uses(sent).get(key), victim.sent + hold_of(victim) * 0.999
        if said.get("reason") != "OVERTAKEN" or not own or victim.known < since:
            return False
        # Adds to a key conflict if there is no room for all that are staged, which a record does not show.
        harmless = own if own == "check" or (own, key) == ("add", WHOLE) else None
        return any(collection.at_least(since) < revision <= collection.at_most(victim.known) if revision
                   else since <= tx.known and tx.sent <= victim.known
                   for tx, use, revision in self.users[collection.name, key]
                   if tx is not victim and use != harmless and (victim.kind, tx.kind) != ("PARTIAL", "LOST"))
