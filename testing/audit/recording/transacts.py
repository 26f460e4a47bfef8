"""Callers of the clients' `transact`, on collections of their own. `Transacts.java` and `transacts.mjs` make the calls."""

import asyncio
import itertools
import json
import os
import random
import time
from pathlib import Path

from recording.census import PATIENCE_SECONDS
from recording.load import Load, chance

LANDFALL = os.environ.get("AUDIT_CLIENT", Path(__file__).resolve().parents[3] / "landfall")
CALLERS = {"Java": [LANDFALL, "java", "-Xmx1g", "-XX:ActiveProcessorCount=4", "-Dstdout.encoding=UTF-8",
                    Path(__file__).with_name("Transacts.java")],
           "Node.js": ["node", Path(__file__).with_name("transacts.mjs")]}
COLLECTIONS = 5
CLIENTS = ["usual"] * 4 + ["no hold", "short hold", "impatient"]
LONGEST_REPORT_BYTES = 64 << 20


class TransactLoad(Load):
    """Each behaviour is a plan: the keys that a function reads, whether it may refuse, and what it writes."""

    def __init__(self, client, prefix, rate, environment=None, with_node=False):
        """With `with_node` each delivery goes to either client, so the two also race under one name."""
        super().__init__(client, f"transact-{prefix}")
        self.rate, self.environment, self.processes = rate, environment, {}
        self.languages = ["Java", "Node.js"] if with_node else ["Java"]
        self.collections = self.busy_collections = self.busy_collections[:COLLECTIONS]
        self.names, self.waiting, self.calls = [], {}, itertools.count()
        self.behaviours = {self.transfer: 35, self.update: 10, self.copy: 10, self.take: 14, self.refill: 8,
                           self.count_stock: 4, self.update_cold_keys: 15, self.crowd_one_key: 0.1}

    async def prepare(self):
        await self.create_collections(record=False)
        for language in self.languages:
            self.processes[language] = process = await asyncio.create_subprocess_exec(
                *CALLERS[language], *(self.client.addresses[node] for node in self.client.in_use), env=self.environment,
                stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, limit=LONGEST_REPORT_BYTES)
            if await process.stdout.readline() != b"ready\n":
                raise SystemExit(f"audit: the {language} callers did not start; --transact-rate 0 does without them")
        self.listening = [asyncio.ensure_future(self.listen(process)) for process in self.processes.values()]

    async def stop(self):
        for process in self.processes.values():
            if process.returncode is None:
                process.kill()
                await process.wait()

    async def listen(self, process):
        while line := await process.stdout.readline():
            report = json.loads(line)
            self.waiting.pop(report["number"]).set_result(report)
        for reported in self.waiting.values():
            reported.cancel()

    async def call(self, plan):
        if any(listening.done() for listening in self.listening):
            raise RuntimeError("the callers of transact have stopped")
        language = random.choice(self.languages)
        plan = {**plan, "number": next(self.calls), "deadlineMillis": 300 if chance(0.1) else 8000}
        reported = self.waiting[plan["number"]] = asyncio.get_running_loop().create_future()
        self.processes[language].stdin.write(json.dumps(plan).encode() + b"\n")
        report = await asyncio.wait_for(reported, PATIENCE_SECONDS)
        for timed in (report, *report["runs"]):  # Both processes read the same monotonic clock.
            timed.update({edge: timed[edge] - self.client.recorder.zero for edge in ("start", "end") if edge in timed})
        self.client.recorder.write(transact=plan["name"], client=plan["client"], language=language, **report)
        return report

    async def request(self, reads, writes, may_refuse=False):
        """Delivers one request, at times twice at once, and again while it is in doubt."""
        plan = {"name": self.new_name(), "client": random.choice(CLIENTS),
                "refusal": random.choice(["give up", "give up", "throw"]) if may_refuse else None,
                "reads": [{"collection": c, "key": key, "byCheck": chance(0.1)} for c, key in reads],
                "writes": [{"collection": c, "key": key, "verb": verb} for c, key, verb in writes]}
        self.names.append(plan["name"])

        async def deliver():
            while is_in_doubt(await self.call(plan)) and not self.stopping and chance(0.7):
                await asyncio.sleep(random.uniform(0, 0.4))

        await asyncio.gather(*(deliver() for _ in range(2 if chance(0.07) else 1)))

    def hot_keys(self, count):
        return [(collection, f"account/{random.randrange(random.choice([1, 4, 40]))}")
                for collection in self.some_collections(count)]

    def transfer(self):
        keys = self.hot_keys(2)
        return self.request(keys, [(*key, "put text" if chance(0.1) else "put") for key in keys], may_refuse=True)

    def update(self):
        keys = self.hot_keys(1)
        return self.request(keys, [(*keys[0], "put")], may_refuse=True)

    def copy(self):
        """Reads in one collection and writes in another, so two of these could make a write skew."""
        source, target = self.hot_keys(2)
        return self.request([source], [(*target, "put")])

    def take(self):
        """The amount comes from another collection, so a sold-out answer rests on a read too."""
        source, (collection, _) = self.hot_keys(2)
        return self.request([source], [(collection, "lane", "take")])

    def refill(self):
        source, (collection, _) = self.hot_keys(2)
        return self.request([source], [(*source, "put"), (collection, "lane", "restock")])

    def count_stock(self):
        lanes = [(collection, "lane") for collection in self.some_collections(2)]
        return self.request(lanes, [(lanes[0][0], "count", "put")], may_refuse=True)

    def update_cold_keys(self):
        keys = [(collection, f"cold/{random.randrange(5000)}") for collection in self.some_collections(2)]
        return self.request(keys, [(*key, random.choice(["put", "put text"])) for key in keys])

    async def crowd_one_key(self):
        (key,) = self.hot_keys(1)
        await asyncio.gather(*(self.request([key], [(*key, "put")], may_refuse=chance(0.2)) for _ in range(200)))

    async def take_census(self):
        """Records how each name has ended, and each collection's commit order. Call once the cluster is at rest."""
        end = time.monotonic() + PATIENCE_SECONDS

        async def insist(call, request, enough):
            while not enough(reply := await self.client.call(call, request, record=False)) and time.monotonic() < end:
                await asyncio.sleep(0.2)
            return reply.body

        def has_ended(reply):
            return reply.status in (200, 404) and reply.body.get("fate", {}).get("state") != "PENDING"

        async def ask_fates():
            while self.names:
                name = self.names.pop()
                said = await insist("lookup", {"id": name}, has_ended)
                fate = said.get("fate", {})
                state = fate.get("state", "UNKNOWN" if said.get("code") == 5 else "PENDING")
                self.client.recorder.write(transact_fate=name, state=state, decided_by=fate.get("outcome", said))

        await asyncio.gather(*(ask_fates() for _ in range(48)))
        for collection in self.collections:
            changes = []
            while page := (await insist("changes", {"collection": collection, "after": len(changes)},
                                        lambda reply: reply.ok)).get("changes"):
                changes += page
            self.client.recorder.write(transact_order=collection, changes=changes)


def is_in_doubt(report):
    returned = report.get("returned", {})
    return "error" in report or returned.get("outcome") == "PENDING" or returned.get("retryable", False)
