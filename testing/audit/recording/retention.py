"""Clients that keep asking about what a short retention is pruning.

With no full list of changes at the end, the data must tell: each part adds 1 to a key that is named for its transaction.
"""

import asyncio
import random
import time
import uuid

from judging.record import name_of
from recording.census import Census
from recording.load import LANES, Load, add, attempt_id, chance, scan_pages, transaction

OUT_OF_RANGE = 11


def uuid7(unix_time):
    return str(uuid.UUID(int=int(unix_time * 1000) << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62
                         | random.getrandbits(62)))


class AgeingLoad(Load):
    def __init__(self, client, prefix, seconds):
        super().__init__(client, prefix)
        self.seconds = seconds
        self.committed, self.pruned, self.closed = set(), set(), []
        self.revisions = dict.fromkeys(self.collections, 0)
        self.behaviours = {self.book: 30, self.race_resolve: 3, self.race_attempts: 3, self.ask_again: 40,
                           self.list_changes: 8, self.follow_changes: 1}

    async def prepare(self):
        await super().prepare()
        reply = await self.client.call("retention", {"outcomes": f"{self.seconds}s", "changes": f"{self.seconds}s"})
        if not reply.ok:
            raise SystemExit(f"audit: could not set the retention: {reply.body}")

    async def has_met_every_case(self):
        return self.pruned == {"outcome", "change"} and await super().has_met_every_case()

    def new_name(self):
        """Some have no time, and some are about to expire, or have."""
        if chance(0.1):
            return super().new_name()
        return uuid7(time.time() - (random.uniform(0, 4 * self.seconds) if chance(0.3) else 0))

    def booking(self, id):
        parts = [{"collection": collection, "actions": [add(f"runs/{name_of(id)}", 1)]}
                 for collection in self.some_collections(random.randint(2, 3))]
        parts[-1]["actions"].append(add(LANES[0], random.choice([-2, 2]), min=0, max=4))
        return transaction(id, parts, atomic_share=0)  # An atomic one could expire before it showed its revisions.

    async def submit(self, tx, after=0.0):
        reply = await super().submit(tx, after)
        if reply.outcome == "COMMITTED":
            self.committed.add(tx["id"])
            for part in reply.body["parts"]:
                self.revisions[part["collection"]] = int(part["revision"])
        elif reply.body.get("code") == OUT_OF_RANGE and tx["id"] in self.committed:
            self.pruned.add("outcome")
        return reply

    async def close_partial(self, partial):
        """Often only when the partial would have expired, had it not been open."""
        await asyncio.sleep(random.uniform(0, 3 * self.seconds))
        if chance(0.3):
            await self.client.call("acknowledge", {"id": partial["id"], "note": "seen"})
        elif chance(0.7):
            await self.race([self.booking(attempt_id(partial["repairName"], attempt)) for attempt in (1, 2)])
            self.closed.append(partial["repairName"])
        self.closed.append(partial["id"])

    async def ask_again(self):
        if self.ids:
            id = random.choice(random.choice([self.ids[-3000:]] * 6 + [self.ids] * 3 + [self.closed or self.ids]))
            way = random.choice(["submit", "submit", "lookup", "resolve", "retry"])
            if way in ("lookup", "resolve"):
                await self.client.call(way, {"id": id})
            else:
                retry = attempt_id(name_of(id), random.randint(4, 9))
                await self.submit({**self.sent[id][0], **({"id": retry} if way == "retry" and retry not in self.sent
                                                          else {})})

    def some_position(self):
        (collection,) = self.some_collections(1)
        last = self.revisions[collection]
        return {"collection": collection, "after": random.randint(max(0, last - 300) if chance(0.7) else 0, last)}

    async def list_changes(self):
        request = {**self.some_position(), "limit": 5, **({"local": True} if chance(0.3) else {})}
        if (await self.client.call("changes", request)).body.get("code") == OUT_OF_RANGE:
            self.pruned.add("change")

    async def follow_changes(self):
        request, changes = self.some_position(), []
        async for _, change in self.client.follow("follow-changes", request, patience=1):
            changes.append(change)
            if len(changes) == 20 or self.stopping:
                break
        self.client.recorder.write(followed=request, changes=changes)


class AgedCensus(Census):
    followed = 0

    async def record_everything(self):
        ids = list(self.load.sent)

        async def ask():
            while ids:
                await self.insist("lookup", {"id": ids.pop()}, lambda reply: reply.final or reply.status in (400, 404))

        await asyncio.gather(*(ask() for _ in range(48)))
        for collection in self.load.collections:
            await scan_pages(self.insist, {"collection": collection, "prefix": "runs/"}, most_pages=10**6)
        await self.list_partials()
