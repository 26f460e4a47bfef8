"""What the audit's clients do. They crowd onto few keys, and misbehave in every way that the API says is safe."""

import asyncio
import base64
import itertools
import random
import time

COLLECTIONS = 8
MOST_COLLECTIONS = 24
MOST_CLIENTS = 1500
LANES = [f"lane/{n}" for n in range(3)]
ACCOUNTS = [f"account/{n}" for n in range(4)] + ["account/é", "account/\uff5e", "account/\U0001f69a"]
QUIET_ACCOUNTS = [f"account/quiet-{n}" for n in range(200)]
DOCUMENTS = [f"document/{n}" for n in range(3)]
ODD_KEY = "odd"
CONTESTED_KEY = "contested"
# None is the default. The short ones let rivals make partials.
HOLDS = [None] * 6 + ["0s", "0s", "0.005s", "0.2s", "1s"]


def chance(probability):
    return random.random() < probability


def put(key, **value):
    return {"put": {"key": key, **value}}


def add(key, delta, **bounds):
    return {"add": {"key": key, "delta": str(delta), **{name: str(bound) for name, bound in bounds.items()}}}


def transaction(id, parts, atomic_share=0.25):
    times = {"hold": random.choice(HOLDS), "timeout": random.choice([None, None, None, "0.3s", "1s"])}
    terms = {**times, "atomic": chance(atomic_share)}
    return {"id": id, "parts": parts, **{name: value for name, value in terms.items() if value}}


def new_call():
    return {"callId": random.randrange(1, 2**32)}


def attempt_id(name, attempt):
    return name if attempt == 1 else f"{name}~{attempt}"


class Load:
    def __init__(self, client, prefix):
        self.client, self.prefix = client, prefix
        self.busy_collections = [f"{prefix}-{n}" for n in range(COLLECTIONS)]
        self.collections = list(self.busy_collections)
        self.numbers = itertools.count()
        self.sent = {}  # ID -> each different transaction that was sent under it
        self.ids = []
        self.clients = set()
        self.crashes = []
        self.stopping = False
        self.outcomes_seen = set()
        self.behaviours = {
            self.book: 20, self.restock: 8, self.read_then_write: 22, self.write_long_value: 2, self.write_oddly: 3,
            self.race_resends: 4, self.race_other_content: 3, self.race_attempts: 4, self.race_resolve: 4,
            self.race_decline: 4, self.deliver_twice: 4,
            self.read: 14, self.scan: 4, self.list_changes: 4, self.ask_again: 8, self.send_bad_input: 0.5,
            self.create_collection: 0.1, self.race_for_an_order: 3,
        }

    async def prepare(self):
        await self.create_collections()

    async def create_collections(self, record=True):
        for collection in self.collections:
            for _ in range(20):
                if (await self.client.call("create", {"collection": collection}, record=record)).ok:
                    break
                await asyncio.sleep(1)
            else:
                raise SystemExit(f"audit: could not create {collection}")

    async def run(self, rate):
        """Starts `rate` clients a second, however many are still waiting, until `stopping` is set."""
        due = time.monotonic()
        while not self.stopping:
            await asyncio.sleep(0.004)
            while due < time.monotonic():
                due += random.expovariate(rate)
                if len(self.clients) < MOST_CLIENTS:
                    self.spawn(random.choices(list(self.behaviours), list(self.behaviours.values()))[0]())
        while self.clients:
            await asyncio.wait(self.clients)
        if self.crashes:
            raise self.crashes[0]

    async def has_met_every_case(self):
        return self.outcomes_seen >= {"COMMITTED", "LOST", "PARTIAL"}

    def spawn(self, behaviour):
        def ended(task):
            self.clients.discard(task)
            if not task.cancelled() and task.exception():
                self.crashes.append(task.exception())

        task = asyncio.ensure_future(behaviour)
        self.clients.add(task)
        task.add_done_callback(ended)

    def new_name(self):
        return f"{self.prefix}-t{next(self.numbers)}"

    def some_collections(self, count):
        return random.sample(self.busy_collections, count)

    # Sending

    async def submit(self, tx, after=0.0, **context):
        await asyncio.sleep(after)
        if tx["id"] not in self.sent:
            self.ids.append(tx["id"])
        contents = self.sent.setdefault(tx["id"], [])
        if tx not in contents:
            contents.append(tx)
        reply = await self.client.call("submit", tx, deadline=random.choice([6, 6, 6, 6, 1, 0.02]), **context)
        self.outcomes_seen.add(reply.outcome)
        if reply.outcome == "PARTIAL" and chance(0.6) and not self.stopping:
            self.spawn(self.close_partial(reply.body))
        if reply.final and chance(1 if reply.body.get("withoutRevisions") else 0.25):
            self.spawn(self.confirm_by_reading(tx))
        return reply

    async def settle(self, tx):
        """Submits, and without an outcome resends, looks up, resolves or walks away."""
        reply = await self.submit(tx)
        while not reply.final and not self.stopping and chance(0.75):
            await asyncio.sleep(random.uniform(0, 0.4))
            way = random.choice(["submit", "submit", "lookup", "resolve"])
            if way == "submit":
                reply = await self.submit(tx)
            else:
                reply = await self.client.call(way, {"id": tx["id"], "wait": "2s"})
        return reply

    async def confirm_by_reading(self, tx):
        part = random.choice(tx["parts"])
        keys = [body["key"] for action in part.get("actions", []) for body in action.values()]
        if keys:
            await self.client.call("read", {"collection": part["collection"], "keys": keys})

    async def close_partial(self, partial):
        """Races repairs and acknowledgements, of which one at most may win."""
        parts = [{"collection": part["collection"], "actions": [put(f"repaired/{partial['id']}", text="yes")]}
                 for part in partial["parts"]]

        async def acknowledge():
            await asyncio.sleep(random.uniform(0, 0.03))
            await self.client.call("acknowledge", {"id": partial["id"], "note": self.new_name()})

        def repair(attempt):
            return self.settle({"id": attempt_id(partial["repairName"], attempt), "parts": parts})

        racers = [acknowledge, acknowledge, lambda: repair(1), lambda: repair(2)]
        await asyncio.gather(*(racer() for racer in random.sample(racers, random.randint(1, 4))))
        await self.submit(self.booking(partial["id"]))  # Other content: its error must carry the closure too.

    # Writers

    def booking(self, id):
        orders, *others = self.some_collections(random.randint(2, 4))
        order = f"order/{id}"
        parts = [{"collection": orders, "checks": [{"key": order, "revision": "0"}],
                  "actions": [put(order, text=self.new_name())]},
                 {"collection": others[0], "actions": [add(random.choice(LANES), -random.randint(1, 3), min=0)]}]
        parts += [{"collection": other, "actions": [add("owed", random.randint(1, 999))]} for other in others[1:]]
        return transaction(id, parts)

    async def book(self):
        await self.settle(self.booking(self.new_name()))

    async def restock(self):
        parts = [{"collection": collection, "actions": [add(random.choice(LANES), random.randint(2, 9), max=20)]}
                 for collection in self.some_collections(2)]
        await self.settle(transaction(self.new_name(), parts))

    async def read_then_write(self):
        name, age = self.new_name(), {"sinceMicros": str(time.time_ns() // 1000), "datedByPing": True}
        keys = ACCOUNTS + LANES[:1] if chance(0.6) else QUIET_ACCOUNTS
        wanted = {collection: random.sample(keys, random.choice([1, 1, 2]))
                  for collection in self.some_collections(random.randint(1, 3))}
        whole, takes_turns = chance(0.06), chance(0.6)
        tentative = not whole and chance(0.5)
        for attempt in range(1, 5):
            turn = {"name": name, **age, "whole": whole} if takes_turns else None
            replies = await asyncio.gather(*(self.read_keys(c, keys, turn, tentative) for c, keys in wanted.items()))
            if self.stopping or not all(reply.ok for reply in replies) or chance(0.02):
                if turn and chance(0.8):
                    await asyncio.gather(*(self.read_keys(c, keys, {**turn, "release": True})
                                           for c, keys in wanted.items()))
                return
            parts = [self.part_from(collection, reply.body, whole, checks_alone=index > 0 and chance(0.2))
                     for index, (collection, reply) in enumerate(zip(wanted, replies))]
            reply = await self.settle({**transaction(attempt_id(name, attempt), parts), **age})
            # With no outcome it tries again too, as an application that crashed would.
            if reply.final and not reply.body.get("retryable"):
                return

    def read_keys(self, collection, keys, turn, tentative=False):
        request = {"collection": collection, "keys": keys, **({"turn": turn} if turn else {}),
                   **({"tentative": True} if tentative else {})}
        return self.client.call("read", request, deadline=3)

    def part_from(self, collection, read, whole, checks_alone):
        part = {"collection": collection}
        if whole:
            part["revision"] = read.get("revision", "0")
        else:
            part["checks"] = [{"key": e["key"], "revision": e.get("revision", "0")} for e in read["entries"]]
        if not checks_alone:
            part["actions"] = [{"delete": {"key": e["key"]}} if chance(0.08)
                               else put(e["key"], int=str(int(e.get("int", 0)) + 1)) for e in read["entries"]]
        return part

    async def write_long_value(self):
        def value():
            data = random.randbytes(random.choice([200, 1000, 4000, 20_000, 100_000]))
            return {"bytes": base64.b64encode(data).decode()} if chance(0.5) else {"text": data.hex() + "é"}

        parts = [{"collection": collection, "actions": [put(random.choice(DOCUMENTS), **value())]}
                 for collection in self.some_collections(2)]
        await self.settle(transaction(self.new_name(), parts))

    async def write_oddly(self):
        """One key changes type, comes and goes, and nears the end of 64 bits."""
        actions = [put(ODD_KEY, text=""), put(ODD_KEY, int=str(2**63 - 5)), {"delete": {"key": ODD_KEY}},
                   add(ODD_KEY, 3), add(ODD_KEY, 9), add(ODD_KEY, -4)]
        parts = [{"collection": collection, "actions": [random.choice(actions)]}
                 for collection in self.some_collections(2)]
        if chance(0.2):
            parts[0]["checks"] = [{"key": ODD_KEY, "revision": "0"}]
        await self.settle(transaction(self.new_name(), parts))

    def race(self, transactions):
        return asyncio.gather(*(self.submit(tx, after=random.choice([0, 0, 0.003, 0.03])) for tx in transactions))

    async def race_resends(self):
        await self.race([self.booking(self.new_name())] * 3)

    async def race_other_content(self):
        id = self.new_name()
        await self.race([self.booking(id), self.booking(id)])

    async def race_attempts(self):
        name = self.new_name()
        await self.race([self.booking(attempt_id(name, attempt)) for attempt in (1, 2, 3)])

    async def race_for_an_order(self):
        """Rivals with no hold, which only check or blindly write. Their own checks cannot keep them in one order."""
        collections = self.some_collections(2)
        replies = await asyncio.gather(*(self.read_keys(each, [CONTESTED_KEY], None) for each in collections))
        if not all(reply.ok for reply in replies):
            return

        def rival(checked):
            id, whole = self.new_name(), chance(0.1)
            return {"id": id, "hold": "0s", "parts": [
                self.part_from(collection, reply.body, whole, checks_alone=True) if collection == checked
                else {"collection": collection, "actions": [put(CONTESTED_KEY, text=id)]}
                for collection, reply in zip(collections, replies)]}

        await self.race([rival(checked) for checked in random.choice([collections, [None] * 3])])

    async def race_resolve(self):
        tx = self.booking(self.new_name())
        await asyncio.gather(self.race([tx]), self.client.call("resolve", {"id": tx["id"]}))

    async def race_decline(self):
        """Two deliveries of a request give up while a third books, and a fourth comes when all is over."""
        name = self.new_name()

        async def decline():
            await asyncio.sleep(random.choice([0, 0.003, 0.03]))
            await self.client.call("decline", {"name": name, "why": {"note": self.new_name()}, **new_call()})

        await asyncio.gather(self.race([{**self.booking(name), **new_call()}]), decline(), decline())
        await self.settle({**self.booking(attempt_id(name, 2)), **new_call()})
        await self.client.call("lookup", {"id": name})

    async def deliver_twice(self):
        """One call and its resend race a second delivery of the request, and another request under its name."""
        tx = {**self.booking(self.new_name()), "fingerprint": "one request", **new_call()}
        other = {**self.booking(attempt_id(tx["id"], 2)), "fingerprint": "another", **new_call()}
        await self.race([tx, tx, {**tx, **new_call()}, other])

    async def send_bad_input(self):
        tx = self.booking(self.new_name())
        await self.client.call("submit", {**tx, "parts": tx["parts"] + tx["parts"][:1]}, invalid=True)
        await self.settle(tx)

    async def create_collection(self):
        if len(self.collections) == MOST_COLLECTIONS:
            return
        collection = f"{self.prefix}-{len(self.collections)}"
        self.collections.append(collection)
        if (await self.client.call("create", {"collection": collection})).ok:
            tx = self.booking(self.new_name())
            tx["parts"][0]["collection"] = collection
            await asyncio.gather(self.settle(tx), self.read_keys(collection, LANES, None))

    # Readers

    async def read(self):
        keys = random.sample(ACCOUNTS + LANES + DOCUMENTS[:1] + [ODD_KEY, "owed", "never"], 4)
        await self.read_keys(*self.some_collections(1), keys, None)

    async def scan(self):
        bounds = random.choice([{"prefix": "account/"}, {"prefix": "lane/"}, {"start": "l", "end": "order/"},
                                {"prefix": "order/", "start": f"order/{random.choice(self.ids or [''])}"}])
        request = {"collection": random.choice(self.busy_collections), "limit": random.randint(2, 9), **bounds}
        await scan_pages(self.client.call, request, most_pages=3)

    async def list_changes(self):
        """Asks for the last few changes, at times from one replica's own copy."""
        collection = random.choice(self.busy_collections)
        revision = int((await self.read_keys(collection, ["owed"], None)).body.get("revision", 0))
        request = {"collection": collection, "after": max(0, revision - 5), "limit": 10}
        await self.client.call("changes", {**request, **({"local": True} if chance(0.5) else {})})

    async def ask_again(self):
        if self.ids:
            id = random.choice(self.ids[-200:] if chance(0.6) else self.ids)
            if chance(0.3):
                await self.submit(self.sent[id][0])
            else:
                await self.client.call("lookup", {"id": id})


async def scan_pages(call, request, most_pages):
    previous = None
    for _ in range(most_pages):
        page = (await call("scan", request, previous=previous)).body
        if not page.get("nextPageToken"):
            return
        previous = {"key": page["entries"][-1]["key"], "revision": page["revision"]}
        request = {**request, "pageToken": page["nextPageToken"]}
