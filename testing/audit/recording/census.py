"""After the faults: waits for the cluster to recover by itself, and records everything that it holds."""

import asyncio
import time

from recording.followers import Followers
from recording.load import scan_pages

# How long recovery may take, and then for how long the census asks again. Past this, what is missing breaks `finishes`.
# A long record takes longer than that to ask about, so the census still reads on while each first try is answered.
PATIENCE_SECONDS = 120


def at_rest(status):
    return (status.get("state") == "SERVING" and not int(status.get("openTransactions", 0))
            and not int(status.get("openParts", 0)))


async def wait_until(condition, seconds):
    end = time.monotonic() + seconds
    while not await condition():
        if time.monotonic() > end:
            return False
        await asyncio.sleep(0.2)
    return True


async def statuses(client, nodes, record=False):
    replies = await asyncio.gather(*(client.call("status", {}, node, 2, record) for node in nodes))
    return [reply.body for reply in replies]


class Census:
    followed = 3  # So many collections' streams are followed from the start.

    def __init__(self, load):
        self.client, self.load = load.client, load
        self.followers = Followers(load.client, load.busy_collections[:self.followed])
        self.partials = set()
        self.revisions = {}

    async def take(self):
        await self.wait_for_rest()
        self.end = time.monotonic() + PATIENCE_SECONDS
        await self.record_everything()

    async def record_everything(self):
        behind = await asyncio.gather(*(self.replicas_behind(collection) for collection in self.load.collections))
        self.client.recorder.write(not_level=[replica for each in behind for replica in each])
        ids = list(self.load.sent)
        await asyncio.gather(*(self.ask_outcomes(ids) for _ in range(48)))
        await asyncio.gather(*(self.copy_collection(collection) for collection in self.load.collections))
        await self.list_partials()

        async def streams_caught_up():
            return self.followers.have_seen(self.revisions, self.partials)

        await wait_until(streams_caught_up, 30)

    async def wait_for_rest(self):
        """Asks about no ID, so that whatever finishes does so without a client's help."""
        began, calm = time.monotonic(), 0

        async def rested():
            nonlocal calm
            self.seen = await statuses(self.client, self.client.in_use)
            calm = calm + 1 if all(map(at_rest, self.seen)) else 0
            return calm == 3

        await wait_until(rested, PATIENCE_SECONDS)
        self.client.recorder.finished = True
        self.client.recorder.write(rested=time.monotonic() - began, statuses=self.seen)

    async def insist(self, call, request, enough=lambda reply: reply.ok, **options):
        while True:
            reply = await self.client.call(call, request, **options)
            if enough(reply) or time.monotonic() > self.end:
                return reply
            await asyncio.sleep(0.2)

    def members(self, created):
        return [node for node, status in zip(self.client.in_use, self.seen)
                if status and status["self"].get("id", 0) in created.body.get("members", [])]

    async def replicas_behind(self, collection):
        """Asked first, so that a long record gives a replica no more time to catch up."""
        created = await self.insist("create", {"collection": collection}, record=False)
        scanned = await self.insist("scan", {"collection": collection, "limit": 1}, record=False)
        if not (created.ok and scanned.ok):
            return [{"collection": collection}]
        revision, behind = int(scanned.body.get("revision", 0)), []
        last = {"collection": collection, "local": True, "after": revision - 1}
        for node in self.members(created) if revision else []:
            reply = await self.insist("changes", last, lambda reply: reply.body.get("changes"), node=node, record=False)
            if not reply.body.get("changes"):
                behind.append({"collection": collection, "node": node})
        return behind

    async def ask_outcomes(self, ids):
        while ids:
            id = ids.pop()
            reply = await self.insist("lookup", {"id": id}, lambda reply: reply.final or reply.status == 404)
            unknown = reply.status == 404
            if unknown:
                reply = await self.insist("resolve", {"id": id}, lambda reply: reply.final)
            if reply.outcome == "PARTIAL":
                self.partials.add(id)
            # Shows which content the ID belongs to, and that a late request cannot undo a resolve.
            if unknown or len(self.load.sent[id]) > 1:
                for tx in self.load.sent[id]:
                    await self.insist("submit", tx, lambda reply: reply.final or reply.status == 409)

    async def copy_collection(self, collection):
        created = await self.insist("create", {"collection": collection})
        self.revisions[collection] = await self.copy_changes({"collection": collection})
        await scan_pages(self.insist, {"collection": collection}, most_pages=10**6)
        for node in self.members(created):
            await self.copy_changes({"collection": collection, "local": True}, self.revisions[collection], node)

    async def copy_changes(self, request, at_least=0, node=None):
        after = 0
        while True:
            page = (await self.insist("changes", {**request, "after": after}, node=node)).body
            if page.get("changes") and int(page["changes"][-1]["revision"]) > after:
                after = int(page["changes"][-1]["revision"])
            elif after >= at_least or time.monotonic() > self.end:
                return after
            else:
                await asyncio.sleep(0.2)

    async def list_partials(self):
        request = {"limit": 50}
        while token := (await self.insist("partials", request)).body.get("nextPageToken"):
            request = {**request, "pageToken": token}
        page = (await self.insist("feed", {"limit": 50})).body
        moved = page.get("events")
        while not page.get("caughtUp") and (moved or time.monotonic() < self.end):
            cursor = page["cursor"]
            page = (await self.insist("feed", {"limit": 50, "cursor": cursor})).body
            moved = page.get("events") and page["cursor"] != cursor
