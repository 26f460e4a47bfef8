"""Clients whose tokens allow only some of what they try, or nothing."""

import asyncio
import contextlib
import random

from recording.load import Load, add, chance, put

INVALID = ("missing", "forged", "expired")
REVOKED = "revoked"


def grants_for(prefix):
    """By token: its grants, and the prefix of its IDs. A grant for collection 1 also covers 10 to 19."""
    def grants(level, *numbers):
        return [f"{level}:{prefix}-{number}" for number in numbers]

    return {"shop": {"grants": grants("write", 0, 1, 2, 3) + grants("read", 4, 5), "ids": f"{prefix}-shop"},
            "clerk": {"grants": grants("write", 1, 3, 5, 7) + grants("read", 0, 2, 4)},
            "viewer": {"grants": grants("read", 0, 1, 2, 3, 4)},
            REVOKED: {"grants": ["read"]}}


def may(token, level, *collections):
    levels = ["read", "write", "admin"]
    grants = [grant.partition(":")[::2] for grant in token["grants"]]
    return all(any(levels.index(held) >= levels.index(level) and collection.startswith(prefix)
                   for held, prefix in grants) for collection in collections)


def collections_of(message):
    return [part["collection"] for part in message.get("parts", [])]


class LoadWithTokens(Load):
    """Calls that no grant allows are marked `forbidden`. The other checks then take them for never sent."""

    def __init__(self, client, prefix):
        super().__init__(client, prefix)
        self.tokens = grants_for(prefix)
        self.behaviours.update({self.look: 6, self.ask_about_outcome: 8, self.list_outcomes: 0.5, self.try_booking: 4,
                                self.try_reused_id: 2, self.try_resolve: 2, self.try_admin: 0.5,
                                self.overhear: 0.2})

    def some_token(self):
        return random.choice(INVALID if chance(0.15) else list(self.tokens))

    def allows(self, name, level, collections, id=None):
        token = self.tokens.get(name)
        return bool(token) and may(token, level, *collections) and (not id or id.startswith(token.get("ids", "")))

    async def look(self):
        (collection,), token = self.some_collections(1), self.some_token()
        call, request = random.choice([("read", {"keys": ["owed"]}), ("scan", {"prefix": "lane/"}),
                                       ("changes", {"after": 0, "limit": 1}),
                                       ("changes", {"after": 0, "limit": 1, "local": True})])
        if call == "read" and chance(0.5) and not self.allows(token, "write", [collection]):
            turn = {"name": f"{self.prefix}-shop-turn", "sinceMicros": "1"}
            await self.trespass(call, {"collection": collection, **request, "turn": turn}, token)
        else:
            await self.client.call(call, {"collection": collection, **request}, token=token, previous=None)

    async def ask_about_outcome(self):
        if self.ids:
            await self.client.call("lookup", {"id": random.choice(self.ids[-300:])}, token=self.some_token())

    async def list_outcomes(self):
        await self.client.call(random.choice(["partials", "feed", "overview"]), {}, token=self.some_token())

    async def overhear(self):
        """Stays on a stream for a few seconds, which may be while its token is revoked."""
        (collection,), token = self.some_collections(1), self.some_token()
        await self.stay_on_stream(collection if chance(0.5) else None, token, seconds=3)

    async def stay_on_stream(self, collection, token, seconds):
        call, request, heard = "follow-partials", {}, []
        if collection:
            after = (await self.read_keys(collection, ["owed"], None)).body.get("revision", 0)
            call, request = "follow-changes", {"collection": collection, "after": after}

        async def listen():
            async for _, event in self.client.follow(call, request, token=token):
                heard.append(event.get("transaction") or event["id"])

        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(listen(), seconds)
        self.client.recorder.write(overheard=heard, by=token, collection=collection, at=self.client.recorder.now())

    async def prepare(self):
        await super().prepare()
        for collection in self.busy_collections:
            self.spawn(self.stay_on_stream(collection, REVOKED, seconds=20))

    async def try_booking(self):
        token = self.some_token()
        id = f"{self.prefix}-shop-{next(self.numbers)}" if chance(0.7) else self.new_name()
        written, checked = self.some_collections(2)
        tx = {"id": id, "parts": [{"collection": written, "actions": [add("owed", 1)]},
                                  {"collection": checked, "checks": [{"key": "never", "revision": "0"}]}]}
        if self.allows(token, "write", [written, checked], id):
            await self.submit(tx, token=token)
        else:
            await self.trespass("submit", tx, token)

    async def try_reused_id(self):
        """The error for other content carries the first outcome, which must not become a way to read it."""
        if self.ids:
            parts = [{"collection": self.busy_collections[1], "actions": [put("reused", text=self.new_name())]}]
            await self.submit({"id": random.choice(self.ids[-300:]), "parts": parts}, token="clerk")

    async def try_resolve(self):
        """Tries to make a loss of an ID that someone else is about to use."""
        tx = self.booking(self.new_name())
        await self.trespass("resolve", {"id": tx["id"]}, random.choice(["viewer", "shop", *INVALID]))
        await self.settle(tx)

    async def try_admin(self):
        call, request = random.choice([("create", {"collection": f"{self.prefix}-1-{next(self.numbers)}"}),
                                       ("faults", {"stepDown": True}), ("revoke", {"tokenId": "0" * 16})])
        await self.trespass(call, request, self.some_token())

    async def close_partial(self, partial):
        for token in ("clerk", "viewer"):
            if not self.allows(token, "write", collections_of(partial)):
                parts = [{"collection": self.busy_collections[1], "actions": [put("trespassed", text="yes")]}]
                await self.trespass("acknowledge", {"id": partial["id"], "note": "trespassed"}, token)
                await self.trespass("submit", {"id": partial["repairName"] + "~9", "parts": parts}, token)
        await super().close_partial(partial)

    def trespass(self, call, request, token):
        return self.client.call(call, request, token=token, forbidden=True)
